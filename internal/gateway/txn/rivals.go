package txn

import (
	"hash/maphash"

	"github.com/sluicedb/sluice/internal/gateway/admit"
)

const (
	// starving is how many runs a transaction must lose before it guesses outside a crowd.
	starving = 3
	// deadlockWeight is what a failure counts for at READ COMMITTED, where most rivals wait long before any fails.
	deadlockWeight = 8
)

// rivalry is an interactive transaction's standing among those that it may conflict with.
type rivalry struct {
	// kind stands for the text of its first statement. It is zero between transactions, and for other sorts.
	kind  uint64
	rival *admit.Rival
	// crowded says that it had to wait for others of its kind.
	crowded bool
	// opening stands for that statement with its keys. A transaction that repeats it after a conflict is taken for a rerun.
	opening uint64
	// losses counts the runs before this one, and fought has the hot turns that they asked for.
	losses int
	fought []turn
}

var kindSeed = maphash.MakeSeed()

func (t *Txn) rivals() *admit.Rivals {
	return &t.manager.rivals[t.rivalry.kind%uint64(len(t.manager.rivals))]
}

// meetRivals waits, if need be, until few enough transactions like this one are running.
func (t *Txn) meetRivals(b *Batch) error {
	v, first := &t.rivalry, &b.Statements[0]
	if v.kind != 0 || b.Commit || t.options.Level == Autocommit || t.options.ReadOnly {
		return nil
	}
	v.kind = maphash.String(kindSeed, first.SQL) | 1<<63
	opening := v.kind + first.Turn
	for _, key := range first.Keys.Hashes {
		opening += key
	}
	if opening != v.opening {
		v.opening, v.losses, v.fought = opening, 0, nil
	}
	v.rival = t.rivals().Enter(v.kind, t.age)
	if v.crowded = v.rival != nil && v.rival.Verdict != nil; !v.crowded {
		return nil
	}
	t.place.Leave() // the limit on its kind is the tighter one
	return t.awaitVerdict(v.rival.Verdict)
}

func (t *Txn) leaveRivals() {
	v := &t.rivalry
	if v.kind == 0 {
		return
	}
	conflicts := 0
	if t.collided && t.options.Level == ReadCommitted {
		conflicts = deadlockWeight
	} else if t.collided {
		conflicts = 1
	}
	t.rivals().Leave(v.kind, v.rival, conflicts)
	if v.kind, v.rival, v.crowded = 0, nil, false; !t.collided {
		v.losses, v.fought = 0, nil
		return
	}
	v.losses, v.fought = v.losses+1, inOrder(append(v.fought, t.hotTurns()...))
	v.fought = v.fought[:min(len(v.fought), maxTurns)]
}

// hurried reports whether the transaction should fail in place of waiting for a turn. With its snapshot
// taken it is doomed unless the holder rolls back, and meanwhile it would keep a crowd waiting.
func (t *Txn) hurried() bool {
	v := &t.rivalry
	return t.options.Level == RepeatableRead && v.kind != 0 && (v.crowded || t.rivals().Crowded(v.kind))
}

// guesses reports whether a rerun should first take the turns that it fought over. That upsets the
// application's own order of locking, so it makes deadlocks unless its rivals are hurried.
func (t *Txn) guesses() bool {
	v := &t.rivalry
	return v.kind != 0 && len(v.fought) > 0 && (t.hurried() || v.losses >= starving && t.options.Level == RepeatableRead)
}
