package topology

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/store"
)

// The level rises only while every node's record has the new version. A node writes its record and then reads the level.
// A raise writes the level and then reads the records. So one of the two sees the other. See journal/rolling-upgrades.md.
const (
	callLevel      = "topology.level"
	callBeginRaise = "topology.begin-raise"
	callEndRaise   = "topology.end-raise"
)

// Level is the link.Version whose catalog and stored forms a cluster has.
type Level struct {
	// Current is what all nodes may use.
	Current int `json:"current"`
	// Next is zero unless the level is being raised. No earlier program starts meanwhile.
	Next int `json:"next,omitempty"`
	// Committed means that all nodes have been seen to support Next, so there is no way back.
	Committed bool `json:"committed,omitempty"`
}

// Admit returns a Refusal if this program must not take part.
func (l Level) Admit() error {
	switch newest := max(l.Current, l.Next); {
	case newest > link.Version:
		return Refusal(fmt.Sprintf("`sluice upgrade` has taken the cluster to level %d, and this program ends at level %d; run the later release", newest, link.Version))
	case l.Current < link.OldestVersion:
		return Refusal(fmt.Sprintf("the cluster is at level %d, and this program begins at level %d; first finish an upgrade to that", l.Current, link.OldestVersion))
	}
	return nil
}

// Installs reports whether this program may put its own catalog on a shard.
func (l Level) Installs() bool {
	return l.Current == link.Version || l.Committed && l.Next == link.Version
}

// Admit returns the level as it was at some moment during the call, unless that rules this program out.
// A node must ask after it has registered, and before it takes part.
func (c *Client) Admit(ctx context.Context) (Level, error) {
	level, err := call[Level](ctx, c, callLevel, struct{}{})
	if err != nil {
		return level, err
	}
	return level, level.Admit()
}

// BeginRaise commits the cluster to a level. The error is a Refusal if some node has last run an earlier program.
func (c *Client) BeginRaise(ctx context.Context, to int) error {
	_, err := call[struct{}](ctx, c, callBeginRaise, to)
	return err
}

// EndRaise makes that level the current one. Every shard must have its catalog.
func (c *Client) EndRaise(ctx context.Context, to int) error {
	_, err := call[struct{}](ctx, c, callEndRaise, to)
	return err
}

// enter registers this meta node's program. A cluster without a level is new, or has been stopped for an upgrade from before levels.
func (s *Server) enter(ctx context.Context, addr string) error {
	admit := func() error {
		_, err := store.Update(ctx, s.store, keyLevel, func(level *Level, revision int64) (bool, error) {
			if revision == 0 {
				level.Current = link.Version
			} else if level.Current < link.OldestVersion {
				return false, nil
			}
			return revision == 0, level.Admit()
		})
		return err
	}
	if err := admit(); err != nil {
		return err
	}
	_, err := store.Update(ctx, s.store, keyMeta+addr, func(version *int, _ int64) (differs bool, _ error) {
		differs, *version = *version != link.Version, link.Version
		return differs, nil
	})
	if err == nil {
		err = s.leap(ctx)
	}
	if err != nil {
		return err
	}
	return admit()
}

// leap raises a level that this program cannot work at. It waits until every meta node has been started
// with this program, so that one which is restarted too early leaves the cluster as it was.
func (s *Server) leap(ctx context.Context) error {
	_, err := store.Update(ctx, s.store, keyLevel, func(level *Level, _ int64) (bool, error) {
		if level.Current >= link.OldestVersion {
			return false, nil
		}
		for _, addr := range s.metas() {
			record, err := s.store.Get(ctx, keyMeta+addr)
			if err != nil {
				return false, err
			}
			if version, err := store.Decode[int](record); err != nil || version < link.Version {
				return false, cmp.Or(err, fmt.Errorf("meta node %s has yet to be started with the new program", addr))
			}
		}
		*level = Level{Current: link.Version}
		return true, nil
	})
	return err
}

func (s *Server) readLevel(ctx context.Context, _ struct{}) (Level, error) {
	record, err := s.store.Get(ctx, keyLevel)
	if err != nil {
		return Level{}, err
	}
	return store.Decode[Level](record)
}

func (s *Server) beginRaise(ctx context.Context, to int) (none struct{}, err error) {
	for {
		var next Level
		var behind []string
		_, err := store.Update(ctx, s.store, keyLevel, func(level *Level, revision int64) (differs bool, _ error) {
			s.mirror.await(ctx, revision-1) // and so it has every record that was written before
			behind = before(to, s.versions())
			next = level.towards(to, behind == nil)
			differs, *level = *level != next, next
			return differs, ctx.Err()
		})
		switch {
		case err != nil || next.Current >= to || next.Committed && next.Next == to:
			return none, err
		case next.Committed:
			return none, Refusal(fmt.Sprintf("the upgrade to level %d must be finished first", next.Next))
		case behind != nil:
			return none, Refusal("these nodes have yet to be started with the new program: " + strings.Join(behind, ", "))
		}
	}
}

// towards takes one step of a raise. Supported says that all records, read after l was, allow that level.
func (l Level) towards(to int, supported bool) Level {
	switch {
	case l.Committed || l.Current >= to:
		return l
	case !supported:
		return Level{Current: l.Current}
	}
	return Level{Current: l.Current, Next: to, Committed: l.Next == to}
}

func (s *Server) endRaise(ctx context.Context, to int) (none struct{}, err error) {
	_, err = store.Update(ctx, s.store, keyLevel, func(level *Level, _ int64) (bool, error) {
		switch {
		case level.Current >= to:
			return false, nil
		case !level.Committed || level.Next != to:
			return false, Refusal(fmt.Sprintf("no upgrade to level %d has begun", to))
		}
		*level = Level{Current: to}
		return true, nil
	})
	return none, err
}

// Rollout is how far an upgrade has come.
type Rollout struct {
	Level Level `json:"level"`
	// Newest is the highest level that any node's program supports. Behind names the nodes whose programs do not.
	Newest int      `json:"newest"`
	Behind []string `json:"behind,omitempty"`
}

// Rollout goes by this meta node's copy of the records.
func (s *Server) Rollout() Rollout {
	versions := s.versions()
	newest := slices.Max(slices.AppendSeq([]int{0}, maps.Values(versions)))
	s.mirror.mu.RLock()
	defer s.mirror.mu.RUnlock()
	return Rollout{Level: s.mirror.level, Newest: newest, Behind: before(newest, versions)}
}

// versions returns the version that each node last started with.
func (s *Server) versions() map[string]int {
	versions, metas, m := map[string]int{}, s.metas(), s.mirror
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, addr := range metas {
		versions["meta node "+addr] = m.metaVersions[addr]
	}
	for _, gateway := range m.gateways {
		versions["gateway "+gateway.Name] = gateway.Version
	}
	for i, shard := range m.shards {
		for _, member := range shard.Members {
			if shard.Origin.Stage != Abandoned {
				versions["member "+LinkName(i, member.Name)] = member.Version
			}
		}
	}
	return versions
}

// before returns, in order, the nodes that do not support a level.
func before(level int, versions map[string]int) (names []string) {
	for name, version := range versions {
		if version < level {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
