package topology

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/link"
)

const (
	// hedgeDelay is how long a call waits for one meta node before it asks the next as well.
	hedgeDelay = 250 * time.Millisecond
	retryDelay = 50 * time.Millisecond
	// A pause gathers a burst of changes into one answer. Both the watchers and the bursts grow with
	// the cluster, so the pause does too, or the meta nodes' answers would grow with its square.
	watchPause         = 10 * time.Millisecond
	watchPausePerShard = 400 * time.Microsecond
	// patientPausePerShard is long enough that most of a shard's changes in one election come as one.
	patientPausePerShard = 10 * time.Millisecond
)

// Client reads and changes the topology. Its calls try all meta nodes until
// one answers or the context ends. Only the watched copy needs Run.
type Client struct {
	addrs     atomic.Pointer[[]string]
	dialer    *link.Dialer
	preferred atomic.Int64 // the meta node that answered last
	watched   atomic.Pointer[version]
	patient   atomic.Bool
	// hurried ends a pause when patient has changed.
	hurried chan struct{}
}

type version struct {
	*Map
	replaced chan struct{}
}

// NewClient returns a client of the meta nodes at the given link addresses.
func NewClient(metaAddrs []string, dialer *link.Dialer) *Client {
	c := &Client{dialer: dialer, hurried: make(chan struct{}, 1)}
	c.addrs.Store(&metaAddrs)
	c.preferred.Store(int64(mathrand.Int32()))
	c.watched.Store(&version{&Map{}, make(chan struct{})})
	return c
}

// ErrForgotten means that the meta nodes have begun anew. Terms, ticks and ids then count from zero, so all that a node knows is void.
var ErrForgotten = errors.New("the meta nodes have lost their records")

// Run keeps the watched copy current until ctx ends, and returns nil. It fails only with ErrForgotten.
func (c *Client) Run(ctx context.Context) error {
	for at := int(c.preferred.Load()); ctx.Err() == nil; {
		before := c.Current()
		addrs := c.Metas()
		if err := c.watch(ctx, addrs[at%len(addrs)]); errors.Is(err, ErrForgotten) {
			return err
		} else if err != nil {
			at++
			time.Sleep(retryDelay)
		} else if now := c.Current(); now != before {
			c.pause(ctx, len(now.Shards))
		}
	}
	return nil
}

// SetPatient lets the watched copy lag further in a burst of changes. It is for a node that routes nothing by it.
func (c *Client) SetPatient(patient bool) {
	c.patient.Store(patient)
	select {
	case c.hurried <- struct{}{}:
	default:
	}
}

func (c *Client) pause(ctx context.Context, shards int) {
	perShard := watchPausePerShard
	if c.patient.Load() {
		perShard = patientPausePerShard
	}
	select {
	case <-time.After(max(watchPause, time.Duration(shards)*perShard)):
	case <-c.hurried:
	case <-ctx.Done():
	}
}

func (c *Client) watch(ctx context.Context, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, watchLimit+2*hedgeDelay)
	defer cancel()
	old := c.watched.Load()
	var news reply[changes]
	if err := c.dialer.Call(ctx, addr, callWatch, old.Revision, &news); err != nil {
		return err
	}
	if old.Revision != 0 && news.Value.Cluster.Tag != old.Cluster.Tag {
		return ErrForgotten
	}
	c.addrs.Store(&news.Value.Metas)
	if news.Value.Revision > old.Revision {
		c.watched.Store(&version{old.with(news.Value), make(chan struct{})})
		close(old.replaced)
	}
	return nil
}

// Metas returns the link addresses of the meta nodes, as last heard.
func (c *Client) Metas() []string { return *c.addrs.Load() }

// Current returns the watched copy, never nil. It costs one atomic load.
func (c *Client) Current() *Map { return c.watched.Load().Map }

// Changed returns a channel that is closed at the next change. To miss none, call it before Current.
func (c *Client) Changed() <-chan struct{} { return c.watched.Load().replaced }

// Await returns the watched copy once a meta node has answered.
func (c *Client) Await(ctx context.Context) (*Map, error) {
	if v := c.watched.Load(); v.Revision == 0 {
		select {
		case <-v.replaced:
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for the meta nodes: %w", ctx.Err())
		}
	}
	return c.Current(), nil
}

// Primary is Current().Primary.
func (c *Client) Primary(shard int) (addr string, term uint64, ok bool) {
	return c.Current().Primary(shard)
}

// CallPrimary makes a call on a shard's primary.
func (c *Client) CallPrimary(ctx context.Context, shard int, method string, request, response any) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tenure, err := c.Tenure(ctx, shard)
	if err != nil {
		return err
	}
	return c.dialer.Call(tenure, tenure.Addr, method, request, response)
}

// CallMember makes a call on one of a shard's members.
func (c *Client) CallMember(ctx context.Context, shard int, member Member, method string, request, response any) error {
	return c.dialer.Call(ctx, member.Named(shard).Addr, method, request, response)
}

// Tenure is a context for what is asked of a primary. A paused one never answers, so it ends with that one's term.
type Tenure struct {
	context.Context
	Addr string
}

// Tenure returns that of a shard's present primary. It also ends with ctx.
func (c *Client) Tenure(ctx context.Context, shard int) (*Tenure, error) {
	seen := c.watched.Load()
	addr, term, ok := seen.Primary(shard)
	if !ok {
		return nil, errors.New("it has no primary")
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for {
			select {
			case <-seen.replaced:
			case <-ctx.Done():
				return
			}
			seen = c.watched.Load()
			if _, now, serves := seen.Primary(shard); !serves || now != term {
				return
			}
		}
	}()
	return &Tenure{ctx, addr}, nil
}

// Fetch returns one meta node's copy of the topology, without Run.
func (c *Client) Fetch(ctx context.Context) (*Map, error) {
	all, err := call[changes](ctx, c, callWatch, 0)
	if err != nil {
		return nil, err
	}
	c.addrs.Store(&all.Metas)
	return new(Map).with(all), nil
}

// Read returns a shard's record as it was at some moment during the call. The shard that the next split would make has one too.
func (c *Client) Read(ctx context.Context, shard int) (Shard, error) {
	return call[Shard](ctx, c, callRead, shard)
}

// Swap stores next as the shard's record if that is still at next.Revision,
// and returns the record as it now stands. Swapped is never true for another
// caller's write. It may be false for a write that was made and already
// overwritten, and after an error the write may yet happen.
func (c *Client) Swap(ctx context.Context, shard int, next Shard) (current Shard, swapped bool, err error) {
	r, err := call[swapReply](ctx, c, callSwap, swapRequest{shard, next, rand.Text()})
	return r.Current, r.Swapped, err
}

// Register adds a member to a shard, unless it has one of that name, and returns
// the record. The error is a Refusal if the shard does not exist or is full.
func (c *Client) Register(ctx context.Context, shard int, member Member) (Shard, error) {
	return call[Shard](ctx, c, callRegister, registerRequest{shard, member})
}

// RegisterGateway lists a gateway, in place of any with the same name.
func (c *Client) RegisterGateway(ctx context.Context, gateway Gateway) error {
	_, err := call[struct{}](ctx, c, callGateway, gateway)
	return err
}

// ForgetGateway takes a gateway off the list.
func (c *Client) ForgetGateway(ctx context.Context, name string) error {
	return c.RegisterGateway(ctx, Gateway{Name: name})
}

// PublishWatermark raises a shard's watermark to issued, and returns a value
// no higher than any shard's: zero while one has never published. A call that
// raises the watermark is a durable write on the meta nodes.
func (c *Client) PublishWatermark(ctx context.Context, shard int, issued uint32) (lowest uint32, err error) {
	return call[uint32](ctx, c, callWatermark, watermarkRequest{shard, issued})
}

// call asks the preferred meta node, and the others too if it fails or is slow.
func call[T any](ctx context.Context, c *Client, method string, request any) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		reply[T]
		node int
		err  error
	}
	addrs := c.Metas()
	outcomes := make(chan outcome, len(addrs))
	asking := make([]bool, len(addrs))
	next := time.NewTimer(0)
	defer next.Stop()
	lastErr := fmt.Errorf("no answer from %v", addrs)
	for turn := int(c.preferred.Load()); ; {
		select {
		case <-next.C:
			if node := turn % len(addrs); !asking[node] {
				asking[node] = true
				go func() {
					o := outcome{node: node}
					o.err = c.dialer.Call(ctx, addrs[node], method, request, &o.reply)
					outcomes <- o
				}()
			}
			turn++
			next.Reset(hedgeDelay)
		case o := <-outcomes:
			switch {
			case o.err != nil:
				asking[o.node], lastErr = false, o.err
				next.Reset(retryDelay)
			case o.Refusal != "":
				return o.Value, o.Refusal
			default:
				c.preferred.Store(int64(o.node))
				return o.Value, nil
			}
		case <-ctx.Done():
			var none T
			return none, fmt.Errorf("the meta nodes are unavailable (%w): %w", lastErr, ctx.Err())
		}
	}
}
