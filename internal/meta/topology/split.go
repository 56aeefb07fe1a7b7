package topology

import (
	"context"
	"fmt"
	"strconv"

	"github.com/sluicedb/sluice/internal/meta/store"
)

// MaxShards bounds a cluster, splits included.
const MaxShards = 4096

// Stage is how far a split has come.
type Stage string

// The stages. Only Done is final: the next split takes an abandoned shard's number.
const (
	// Copying members are standbys of the parent, whose acknowledgements do not count.
	Copying Stage = "copying"
	// Forked members hold elections. Only the parent's primary can tell whether the split has committed.
	Forked    Stage = "forked"
	Done      Stage = "done"
	Abandoned Stage = "abandoned"
)

// Origin is in the record of a shard that is split off another. The zero value is that of a shard that the cluster began with.
type Origin struct {
	Parent int   `json:"parent"`
	Stage  Stage `json:"stage"`
	// Attempt rises whenever the members' copies become worthless.
	Attempt uint64 `json:"attempt"`
	// Reported says that a run of the command has seen the split through. Until then another run only finishes it.
	Reported bool `json:"reported,omitempty"`
}

// Forming reports whether the shard is not yet known to own any rows.
func (o Origin) Forming() bool { return o.Stage == Copying || o.Stage == Forked }

// Settled returns how many shards are known to own rows. They come first, and at most one other follows.
func (m *Map) Settled() int {
	if n := len(m.Shards); n > 0 && m.Shards[n-1].Origin.Forming() {
		return n - 1
	}
	return len(m.Shards)
}

// checkShard refuses a shard that neither exists nor is the next that a split would make.
func (s *Server) checkShard(ctx context.Context, shard int) error {
	if shard < 0 || shard >= MaxShards {
		return noShard(shard)
	}
	if shard <= s.layout.Shards || s.mirror.origin(shard-1).Stage == Done {
		return nil
	}
	origin, err := s.readOrigin(ctx, shard-1)
	if err == nil && origin.Stage != Done {
		return noShard(shard)
	}
	return err
}

// exists reports whether a shard with this origin takes members.
func (s *Server) exists(shard int, o Origin) bool {
	return shard < s.layout.Shards || o.Forming() || o.Stage == Done
}

// count returns how many shards exist now. The mirror may not have heard of the last.
func (s *Server) count(ctx context.Context) (int, error) {
	for n := s.layout.Shards; ; n++ {
		if s.mirror.origin(n).Stage == Done {
			continue
		}
		if origin, err := s.readOrigin(ctx, n); err != nil || !s.exists(n, origin) {
			return n, err
		}
	}
}

func (s *Server) readOrigin(ctx context.Context, shard int) (Origin, error) {
	record, err := s.store.Get(ctx, keyShard+strconv.Itoa(shard))
	if err != nil {
		return Origin{}, err
	}
	stored, err := store.Decode[Shard](record)
	return stored.Origin, err
}

func noShard(shard int) Refusal { return Refusal(fmt.Sprintf("there is no shard %d", shard)) }
