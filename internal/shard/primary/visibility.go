package primary

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

const (
	// commitPatience bounds the wait for one commit, whose home may be down.
	commitPatience = 5 * time.Second
	// stuckAfter is the age beyond which a commit holds up only the statements on its keys.
	stuckAfter = 25 * time.Millisecond

	beginImported         = "BEGIN ISOLATION LEVEL REPEATABLE READ READ WRITE"
	beginImportedReadOnly = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"
	beginNative           = "BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE"
	beginNativeReadOnly   = "BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY"
)

// awaitCommits waits for the commits that r's statements must see, and
// chooses the snapshot of a branch that has not begun. It needs t.mu.
func (b *branch) awaitCommits(r *shardwire.Request) *failure {
	ledger, keys := b.t.ledger, keysOf(r)
	if b.hold.state != notHolding {
		return b.awaitHeld(r, keys)
	}
	native := !b.imported &&
		(b.backend != nil || r.Isolation == shardwire.Latest || r.Isolation == shardwire.Bare || r.Isolation == shardwire.Postponed)
	if native || slices.ContainsFunc(r.Statements, meetsLocks) {
		if f := b.followAll(func() *commit.Entry { return ledger.Earlier(b.arrival, keys) }); f != nil {
			return f
		}
	}
	switch {
	case b.imported:
		return b.awaitSkipped(keys)
	case native:
		if b.backend != nil || r.Isolation == shardwire.Bare || r.Then != shardwire.Release || !readsOnly(r) {
			return b.awaitDecided(r)
		}
		// PostgreSQL's own snapshot could show commits out of their order.
		b.snapshot = ledger.Clock()
	case r.Snapshot.IsZero():
		return protocolError("a snapshot is missing")
	default:
		b.chooseSnapshot(r)
	}
	if f := b.followAll(func() *commit.Entry { return ledger.Blocker(b.snapshot, keys) }); f != nil {
		return f
	}
	if r.Then == shardwire.Keep && r.Flags&shardwire.Whole == 0 {
		return b.awaitUnstuck()
	}
	return nil
}

// awaitDecided waits for the commits that have their timestamps, on the keys that r searches with
// PostgreSQL's own snapshot. The session may already have seen later ones.
func (b *branch) awaitDecided(r *shardwire.Request) *failure {
	var keys shardwire.Keys
	for _, s := range r.Statements {
		if s.Effect == shardwire.Reads || meetsLocks(s) {
			keys.Add(s.Keys)
		}
	}
	if !keys.All && keys.Hashes == nil {
		return nil
	}
	ledger := b.t.ledger
	now := ledger.Clock()
	return b.followAll(func() *commit.Entry { return ledger.Blocker(now, keys) })
}

// meetsLocks reports whether s may have NOWAIT or SKIP LOCKED. Whatever its snapshot, it must
// not meet the locks of a transaction whose client has been told of the commit.
func meetsLocks(s shardwire.Statement) bool {
	return s.Effect != shardwire.Reads && s.Turn == 0 && (s.Locks != 0 || s.Keys.All)
}

func (b *branch) chooseSnapshot(r *shardwire.Request) {
	if b.snapshot = r.Snapshot; r.Isolation == shardwire.FromSnapshot {
		b.snapshot = timestamp.Max(b.snapshot, b.t.ledger.Clock())
	}
}

// awaitUnstuck waits briefly for commits on other keys too. A later statement
// of this branch may touch them, and by then the snapshot cannot change.
func (b *branch) awaitUnstuck() *failure {
	t := b.t
	for {
		pending := t.ledger.Pending()
		i := slices.IndexFunc(pending, func(e *commit.Entry) bool {
			return e.Blocks(b.snapshot) && time.Since(t.committing[e].entered) < stuckAfter
		})
		if i < 0 {
			return nil
		}
		owner := t.committing[pending[i]]
		if f := b.followUntil(owner, owner.entered.Add(stuckAfter)); f != nil {
			return f
		}
	}
}

// awaitSkipped fails if the snapshot lacks a commit that belongs in it, on the given keys.
func (b *branch) awaitSkipped(keys shardwire.Keys) *failure {
	for _, e := range b.skipped {
		if !keys.Overlaps(e.Keys) {
			continue
		}
		for e.Blocks(b.snapshot) {
			if f := b.follow(e); f != nil {
				return f
			}
		}
		if e.State == commit.Landed && !b.snapshot.Less(e.At) {
			return fail(shardwire.Conflict, "a slow commit landed after this transaction's snapshot was built")
		}
	}
	return nil
}

func (b *branch) followAll(blocker func() *commit.Entry) *failure {
	for e := blocker(); e != nil; e = blocker() {
		if f := b.follow(e); f != nil {
			return f
		}
	}
	return nil
}

// follow waits for a change in a pending entry.
func (b *branch) follow(e *commit.Entry) *failure {
	deadline := b.waits.since.Add(commitPatience)
	if time.Now().After(deadline) {
		return fail(shardwire.Unavailable, "a commit on the same keys is still in doubt")
	}
	return b.followUntil(b.t.committing[e], deadline)
}

func (b *branch) followUntil(owner *branch, deadline time.Time) *failure {
	if f := b.stopped(); f != nil {
		return f
	}
	commitWaits.Inc()
	owner.followers, b.deadline = append(owner.followers, b), deadline
	b.pause()
	// The home is asked on behalf of followers, so one that no longer waits must not count.
	owner.followers, b.deadline = slices.DeleteFunc(owner.followers, func(f *branch) bool { return f == b }), time.Time{}
	return nil
}

// queueBegin starts the backend's transaction, and returns the number of statements queued.
func (b *branch) queueBegin(r *shardwire.Request) (int, *failure) {
	readOnly := b.flags&shardwire.ReadOnly != 0 || r.Then == shardwire.Release && readsOnly(r)
	if r.Isolation == shardwire.Postponed {
		b.backend.QueueOwn(pick(readOnly, beginImportedReadOnly, beginImported))
		return 1, nil
	}
	if b.snapshot.IsZero() {
		b.backend.QueueOwn(pick(readOnly, beginNativeReadOnly, beginNative))
		return 1, nil
	}
	t := b.t
	t.mu.Lock()
	view, skipped, ok := t.ledger.Snapshot(b.snapshot)
	if ok && view.Size() <= t.maxView {
		b.holder = t.holderFor(&view)
	}
	if b.holder == nil {
		t.mu.Unlock()
		return 0, fail(shardwire.SnapshotGone, "the transaction's snapshot has expired")
	}
	b.holder.users++
	b.holder.importing++
	b.imported, b.importing, b.skipped = true, true, skipped
	t.mu.Unlock()

	imports.Inc()
	b.backend.QueueOwn(pick(readOnly, beginImportedReadOnly, beginImported))
	if err := b.backend.QueueImport(view.AppendFile(make([]byte, 0, 512), b.holder.source)); err != nil {
		b.backend.Close()
		return 0, fail(shardwire.Unavailable, "the shard cannot write a snapshot file: "+err.Error())
	}
	return 2, nil
}

// endImport needs t.mu.
func (b *branch) endImport() {
	if b.importing {
		b.importing = false
		b.holder.importing--
	}
}

func pick(condition bool, yes, no string) string {
	if condition {
		return yes
	}
	return no
}
