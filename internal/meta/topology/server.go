package topology

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/store"
	"github.com/sluicedb/sluice/internal/txid"
)

const (
	keyPrefix    = "topology/"
	keyLayout    = keyPrefix + "layout"
	keyLevel     = keyPrefix + "level"
	keyMeta      = keyPrefix + "meta/"
	keyShard     = keyPrefix + "shard/"
	keyGateway   = keyPrefix + "gateway/"
	keyWatermark = keyPrefix + "watermark/"
)

// proofInterval is the time between two proofs that a node is current.
const proofInterval = 250 * time.Millisecond

var (
	errUnavailable = errors.New("this meta node has no quorum")
	errBehind      = errors.New("this meta node does not keep up with the others")
)

// storedShard is a shard's record in the store.
type storedShard struct {
	Shard
	Writer string `json:"writer,omitempty"`
}

// Server answers the calls of Clients on a meta node.
type Server struct {
	layout Layout
	store  store.Store
	metas  func() []string
	mirror *mirror
	// cluster is set before the mirror is loaded.
	cluster atomic.Pointer[txid.Cluster]
	// currentUntil is on the clock of alarm.Now.
	currentUntil atomic.Int64
}

// NewServer returns a Server and adds its calls to mux. metas returns the addresses of all meta nodes.
func NewServer(layout Layout, records store.Store, metas func() []string, mux *link.Mux) *Server {
	s := &Server{layout: layout, store: records, metas: metas, mirror: newMirror()}
	handle(s, mux, callWatch, s.watch)
	handle(s, mux, callRead, s.read)
	handle(s, mux, callSwap, s.swap)
	handle(s, mux, callRegister, s.register)
	handle(s, mux, callGateway, s.putGateway)
	handle(s, mux, callRun, s.drawRun)
	handle(s, mux, callWatermark, s.publishWatermark)
	handle(s, mux, callLevel, s.readLevel)
	handle(s, mux, callBeginRaise, s.beginRaise)
	handle(s, mux, callEndRaise, s.endRaise)
	return s
}

func handle[Request, Value any](s *Server, mux *link.Mux, method string, f func(context.Context, Request) (Value, error)) {
	link.HandleCall(mux, method, func(ctx context.Context, request Request) (r reply[Value], err error) {
		if !s.Ready() {
			return r, errUnavailable
		}
		if r.Value, err = f(ctx, request); errors.As(err, &r.Refusal) {
			err = nil
		}
		return r, err
	})
}

// Ready reports whether the Server answers calls.
func (s *Server) Ready() bool { return s.store.Available() && s.mirror.loaded() }

// Current reports whether the Server is Ready, and has lately been shown to lack no change.
// A node whose disk hangs goes on believing in its quorum, while it applies nothing.
func (s *Server) Current() bool { return s.Ready() && int64(alarm.Now()) < s.currentUntil.Load() }

// prove reads from the store again and again. A read returns only once this node has applied all earlier changes.
func (s *Server) prove(ctx context.Context) {
	for ctx.Err() == nil {
		pause := retryDelay
		if _, err := s.store.Get(ctx, keyLayout); err == nil {
			s.currentUntil.Store(int64(alarm.Now() + proofInterval + watchLimit))
			pause = proofInterval
		}
		alarm.Sleep(ctx, pause)
	}
}

// Run follows the store until ctx ends. It fails if the cluster was made with another layout,
// or its level rules this program out. The node is at addr.
func (s *Server) Run(ctx context.Context, addr string) error {
	go s.prove(ctx)
	for ; ctx.Err() == nil; time.Sleep(retryDelay) {
		if s.name(ctx) != nil {
			continue
		}
		_, err := store.Update(ctx, s.store, keyLayout, func(stored *Layout, revision int64) (bool, error) {
			if revision != 0 && *stored != s.layout {
				return false, Refusal(fmt.Sprintf("the cluster began with %d shards of %d members, and cannot start with %d of %d",
					stored.Shards, stored.Replicas, s.layout.Shards, s.layout.Replicas))
			}
			*stored = s.layout
			return revision == 0, nil
		})
		if err == nil {
			err = s.enter(ctx, addr)
		}
		if errors.As(err, new(Refusal)) {
			return err
		}
		if err == nil {
			_ = s.store.Follow(ctx, keyPrefix, s.mirror.apply) // ends whenever etcd restarts
		}
	}
	return nil
}

func (s *Server) watch(ctx context.Context, since int64) (changes, error) {
	if !s.Current() {
		return changes{}, errBehind
	}
	ctx, cancel := context.WithTimeout(ctx, watchLimit)
	defer cancel()
	news := s.mirror.await(ctx, since)
	news.Layout, news.Metas, news.Cluster = s.layout, s.metas(), *s.cluster.Load()
	return news, nil
}

func (s *Server) read(ctx context.Context, shard int) (Shard, error) {
	return s.updateShard(ctx, shard, func(*storedShard, int64) (bool, error) { return false, nil })
}

func (s *Server) swap(ctx context.Context, r swapRequest) (answer swapReply, err error) {
	answer.Current, err = s.updateShard(ctx, r.Shard, func(stored *storedShard, revision int64) (bool, error) {
		matches := revision == r.Next.Revision
		answer.Swapped = matches || stored.Writer == r.Writer
		if matches && r.Next.Term < stored.Term {
			return false, Refusal("a shard's term cannot go back")
		}
		if r.Shard >= s.layout.Shards && r.Next.Origin.Stage == "" {
			return false, noShard(r.Shard)
		}
		*stored = storedShard{r.Next, r.Writer}
		stored.Revision = 0
		return matches, nil
	})
	return answer, err
}

func (s *Server) register(ctx context.Context, r registerRequest) (Shard, error) {
	return s.updateShard(ctx, r.Shard, func(stored *storedShard, _ int64) (bool, error) {
		_, known := stored.Member(r.Member.Name)
		switch {
		case !s.exists(r.Shard, stored.Origin):
			return false, noShard(r.Shard)
		case r.Member.Name == "" || r.Member.Addr == "":
			return false, Refusal("a member needs a name and an address")
		case known:
			return false, nil
		case len(stored.Members) >= s.layout.Replicas:
			return false, Refusal(fmt.Sprintf("shard %d already has its %d members; to replace one, start this node under its name",
				r.Shard, s.layout.Replicas))
		}
		stored.Members = append(stored.Members, r.Member)
		slices.SortFunc(stored.Members, func(a, b Member) int { return strings.Compare(a.Name, b.Name) })
		return true, nil
	})
}

func (s *Server) updateShard(ctx context.Context, shard int, change func(*storedShard, int64) (bool, error)) (Shard, error) {
	if err := s.checkShard(ctx, shard); err != nil {
		return Shard{}, err
	}
	record, err := store.Update(ctx, s.store, keyShard+strconv.Itoa(shard), change)
	if err != nil {
		return Shard{}, err
	}
	return decodeShard(record)
}

func decodeShard(r store.Record) (Shard, error) {
	shard, err := store.Decode[Shard](r)
	shard.Revision = r.Revision
	return shard, err
}

// putGateway keeps a gateway without an address to mean that it was forgotten.
func (s *Server) putGateway(ctx context.Context, gateway Gateway) (struct{}, error) {
	_, err := store.Update(ctx, s.store, keyGateway+gateway.Name, func(stored *Gateway, revision int64) (bool, error) {
		differs := *stored != gateway && (revision != 0 || gateway.Addr != "")
		*stored = gateway
		return differs, nil
	})
	return struct{}{}, err
}

// publishWatermark may answer from the mirror: watermarks only rise, so a stale one is merely low.
func (s *Server) publishWatermark(ctx context.Context, r watermarkRequest) (uint32, error) {
	count, err := s.count(ctx)
	if err != nil {
		return 0, err
	}
	if r.Shard < 0 || r.Shard >= count {
		return 0, noShard(r.Shard)
	}
	if s.mirror.watermark(r.Shard) < r.Issued {
		_, err := store.Update(ctx, s.store, keyWatermark+strconv.Itoa(r.Shard), func(stored *uint32, _ int64) (bool, error) {
			rises := *stored < r.Issued
			*stored = r.Issued
			return rises, nil
		})
		if err != nil {
			return 0, err
		}
	}
	lowest := r.Issued
	for shard := range count {
		if shard != r.Shard {
			lowest = min(lowest, s.mirror.watermark(shard))
		}
	}
	return lowest, nil
}
