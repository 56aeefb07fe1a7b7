// Package debt keeps account of the additions that an attempt has answered and not yet applied. It does no I/O.
//
// An addition to a declared column is tried: it runs beside the attempt's branch, and is rolled back. So its count, rights
// and errors are PostgreSQL's, and it keeps no lock. The attempt then owes it, and pays by running it again.
//
// A trial's result depends only on whether its row exists. While anything is owed, only statements run that keep what
// they depend on. So every result shown is the one that the transaction would give if it ran when it takes its last lock.
// See journal/additive.md.
package debt

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

const (
	// MaxDebts is how many additions an attempt may owe, and maxBytes how large each may be. Others lock their rows at once.
	MaxDebts = 64
	maxBytes = 8 << 10
	// maxClaims is how many rows of its branches a Book tells apart. Further ones count for their whole tables.
	maxClaims = 64
)

// Terms are what gives a statement its meaning. A debt is paid under those of its trial.
type Terms struct {
	Schema   uint64
	Role     string
	Settings shardwire.Settings
}

// Book has one attempt's debts, which all have the same Terms. The zero value is empty.
type Book struct {
	terms Terms
	// due has a Payment for each shard, in the order in which all attempts pay, so that they do not deadlock.
	due []Payment
	// claims has what the attempt's branches hold. A trial would wait for that, or miss it. opaque says that they may hold anything.
	claims []claim
	opaque bool
}

// Payment is all that is owed on one shard.
type Payment struct {
	Shard int
	// Statements are in the order of their rows.
	Statements []shardwire.Statement
	// Tried is when the first of them found its row, and Heat is that of the hottest.
	Tried timestamp.Timestamp
	Heat  shardwire.Heat
}

// claim is a row that a branch has locked or, without one, any rows of some tables.
type claim struct {
	shard         int
	writes, locks shardwire.Tables
	row           shardwire.Row
}

// Emptied keeps a little memory for the next attempt.
func (b *Book) Emptied() Book {
	if cap(b.claims) > 8 {
		return Book{}
	}
	return Book{claims: b.claims[:0]}
}

// Owes reports whether anything is owed.
func (b *Book) Owes() bool { return len(b.due) > 0 }

// OwesOn reports whether anything is owed on a shard.
func (b *Book) OwesOn(shard int) bool { return b.on(shard) != nil }

// Terms returns those of the debts.
func (b *Book) Terms() Terms { return b.terms }

// Due returns the payments, the hottest last. The caller must not change them.
func (b *Book) Due() []Payment { return b.due }

func (b *Book) on(shard int) *Payment {
	if i := slices.IndexFunc(b.due, func(p Payment) bool { return p.Shard == shard }); i >= 0 {
		return &b.due[i]
	}
	return nil
}

// Sure returns the timestamp up to which all the owed rows are known to have stayed, or zero if nothing is owed.
func (b *Book) Sure() (sure timestamp.Timestamp) {
	for i := range b.due {
		if i == 0 || b.due[i].Tried.Less(sure) {
			sure = b.due[i].Tried
		}
	}
	return sure
}

// Ran notes a statement that goes to the attempt's branch.
func (b *Book) Ran(shard int, s *shardwire.Statement) {
	a := &s.Access
	if !s.Changes() || a.Sight == shardwire.Advises {
		return
	}
	if b.opaque = b.opaque || !keepsToRows(a) || len(b.claims) >= 2*maxClaims; b.opaque {
		return
	}
	c := claim{shard: shard, writes: a.Writes, locks: a.Locks}
	if s.Pins() && len(b.claims) < maxClaims {
		c.row = a.Row
	}
	if !slices.Contains(b.claims, c) {
		b.claims = append(b.claims, c)
	}
}

func keepsToRows(a *shardwire.Access) bool {
	return a.Proved() && !a.LocksTables() && a.Care.Has(shardwire.Traceless)
}

// MayTry reports whether an addition would give the same result beside the attempt's branch, and there is room to owe it.
func (b *Book) MayTry(shard int, s *shardwire.Statement) bool {
	debts := 0
	for i := range b.due {
		debts += len(b.due[i].Statements)
	}
	a := &s.Access
	mayHoldRow := func(c claim) bool {
		return c.shard == shard && (c.writes.Meets(a.Writes) || c.locks.Meets(a.Writes)) && !c.row.Differs(a.Row)
	}
	return !b.opaque && debts < MaxDebts && len(s.SQL)+len(s.Bind) <= maxBytes && !slices.ContainsFunc(b.claims, mayHoldRow)
}

// Tells reports whether a statement could find out that something is owed, or must come after the locks that paying takes.
// A draw must, or two transactions could commit their numbers in the wrong order. tried says that s is itself a trial.
func (b *Book) Tells(shard int, s *shardwire.Statement, tried bool) bool {
	a := &s.Access
	if s.Options&shardwire.Describe != 0 {
		return false
	}
	keepsWhatItSees := s.Blind() || s.Pins()
	if !keepsWhatItSees || !keepsToRows(a) || s.Rereads() || s.MayDraw() || s.Options&shardwire.CopiesIn != 0 {
		return true
	}
	p := b.on(shard)
	return p != nil && slices.ContainsFunc(p.Statements, func(owed shardwire.Statement) bool {
		row, table := owed.Access.Row, owed.Access.Writes
		return (a.Writes.Meets(table) || a.Locks.Meets(table)) && !a.Row.Differs(row) && (!tried || a.Row != row)
	})
}

// Trial returns the statements that try an addition: the debts on its row, and then itself.
func (b *Book) Trial(shard int, s *shardwire.Statement) (trial []shardwire.Statement) {
	if p := b.on(shard); p != nil {
		trial = slices.DeleteFunc(slices.Clone(p.Statements), func(owed shardwire.Statement) bool { return owed.Access.Row != s.Access.Row })
	}
	own := *s
	own.SQL, own.Bind, own.ParamTypes = strings.Clone(s.SQL), bytes.Clone(s.Bind), slices.Clone(s.ParamTypes)
	own.Access.Keys.Hashes = slices.Clone(s.Access.Keys.Hashes)
	own.Access.Addition = shardwire.Owed
	return append(trial, own)
}

// Owe follows a Trial that has found its row. Any other debts must have the same terms.
func (b *Book) Owe(shard int, trial []shardwire.Statement, terms Terms, done *shardwire.Done) {
	if b.terms = terms; !b.OwesOn(shard) {
		b.due = append(b.due, Payment{Shard: shard, Tried: done.HeldAt})
	}
	p := b.on(shard)
	p.Statements, p.Heat = append(p.Statements, trial[len(trial)-1]), max(p.Heat, done.Heat)
	slices.SortStableFunc(p.Statements, func(s, t shardwire.Statement) int { return cmp.Compare(s.Access.Row, t.Access.Row) })
	slices.SortFunc(b.due, func(p, q Payment) int { return cmp.Or(cmp.Compare(p.Heat, q.Heat), cmp.Compare(p.Shard, q.Shard)) })
}

// MayDeadlock reports whether the next payment should be made by itself. The participants
// of a commit pay all at once and then its home, which keeps the order for only two shards.
func (b *Book) MayDeadlock() bool { return len(b.due) > 2 && b.due[len(b.due)-3].Heat > 0 }

// Next takes the first payment off the book, for the caller to make.
func (b *Book) Next() Payment {
	p := b.due[0]
	b.due = b.due[1:]
	for i := range p.Statements {
		b.Ran(p.Shard, &p.Statements[i])
	}
	return p
}
