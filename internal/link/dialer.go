package link

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/sluicedb/sluice/internal/secret"
)

// idleLimit keeps nodes that seldom talk, as two shards do, from all being linked to each other in the end.
const idleLimit = 30 * time.Second

// Dialer keeps one link to each address. It opens that on demand, and closes it when it has long been idle.
type Dialer struct {
	key       secret.Secret
	idleLimit time.Duration
	dialing   singleflight.Group

	mu    sync.Mutex
	links map[string]*kept
}

type kept struct {
	*Conn
	// used says that the link has been handed out since the last look at it.
	used bool
}

// NewDialer returns a Dialer with no links.
func NewDialer(key secret.Secret) *Dialer {
	return &Dialer{key: key, idleLimit: idleLimit, links: map[string]*kept{}}
}

// Conn returns the link to addr.
func (d *Dialer) Conn(ctx context.Context, addr string) (*Conn, error) {
	if c := d.open(addr); c != nil {
		return c, nil
	}
	result := d.dialing.DoChan(addr, func() (any, error) {
		if c := d.open(addr); c != nil {
			return c, nil
		}
		c, err := Dial(context.WithoutCancel(ctx), addr, d.key)
		if err == nil {
			d.keep(addr, c)
		}
		return c, err
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case r := <-result:
		return r.Val.(*Conn), r.Err
	}
}

// Through opens a link to addr that passes through relay. It is not kept, so the caller closes it.
func (d *Dialer) Through(ctx context.Context, relay, addr string) (*Conn, error) {
	return DialThrough(ctx, relay, addr, d.key)
}

func (d *Dialer) open(addr string) *Conn {
	d.mu.Lock()
	defer d.mu.Unlock()
	k := d.links[addr]
	if k == nil || k.Err() != nil {
		return nil
	}
	k.used = true
	return k.Conn
}

func (d *Dialer) keep(addr string, c *Conn) {
	d.mu.Lock()
	defer d.mu.Unlock()
	k := &kept{Conn: c, used: true}
	d.links[addr] = k
	time.AfterFunc(d.idleLimit, func() { d.expire(addr, k) })
}

// expire closes and forgets a link, unless it is in use.
func (d *Dialer) expire(addr string, k *kept) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if k.used || k.hasStreams() {
		k.used = false
		time.AfterFunc(d.idleLimit, func() { d.expire(addr, k) })
		return
	}
	k.Close()
	if d.links[addr] == k {
		delete(d.links, addr)
	}
}

func (c *Conn) hasStreams() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.streams) > 0
}

// Call makes a Call on the link to addr.
func (d *Dialer) Call(ctx context.Context, addr, method string, request, response any) error {
	c, err := d.Conn(ctx, addr)
	if err != nil {
		return err
	}
	return c.Call(ctx, method, request, response)
}

// Close breaks all links.
func (d *Dialer) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, k := range d.links {
		k.Close()
	}
}
