// Package calls decides what a gateway does about the calls of a statement's stored code: whose call comes next (order.go),
// what an exception handler has undone (marks.go), what the code is told (answer.go),
// and how the calls that it has posted are joined (posts.go). It does no I/O of its own.
package calls

import (
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Savepoints are a transaction's, on all its shards.
type Savepoints interface {
	Savepoint(name string) error
	Release(name string) error
	RollbackTo(name string) error
}

// Marks has the other shards follow when one part's code catches an error. PostgreSQL rolls back only the part's own.
type Marks struct {
	Txn Savepoints
	// Depth is how many calls the statement lies within.
	Depth int

	open []mark
	// standing is the last call whose effects stand, and calls counts them all.
	standing, calls int64
}

// mark is a savepoint for the blocks of some rank and above, which were entered when that call was standing.
type mark struct{ rank, standing int64 }

var errUnfollowed = sqlerr.Unsupported("Handle the error in the client.", "an exception handler has undone work that the other shards cannot undo")

// No client can name these.
func (m *Marks) name(i int) string {
	return "\x00call " + strconv.Itoa(m.Depth) + " " + strconv.Itoa(i)
}

// Follow takes each of the part's Callbacks. It reports whether it has rolled anything back.
func (m *Marks) Follow(c *shardwire.Callback) (undone bool, err error) {
	if undone = c.Standing != m.standing; undone {
		i := slices.IndexFunc(m.open, func(at mark) bool { return at.standing == c.Standing })
		if i < 0 {
			return false, errUnfollowed
		}
		if err := m.rollBack(i); err != nil {
			return false, err
		}
	}
	switch {
	case c.Ended || c.Cue != "":
		err = m.release(0)
	case c.Entered != 0:
		if err = m.release(c.Entered); err == nil {
			m.open = append(m.open, mark{c.Entered, m.standing})
			err = m.Txn.Savepoint(m.name(len(m.open) - 1))
		}
	}
	return undone, err
}

func (m *Marks) release(fromRank int64) error {
	i := slices.IndexFunc(m.open, func(at mark) bool { return at.rank >= fromRank })
	if i < 0 {
		return nil
	}
	m.open = m.open[:i]
	return m.Txn.Release(m.name(i))
}

func (m *Marks) rollBack(i int) error {
	m.open, m.standing = m.open[:i+1], m.open[i].standing
	return m.Txn.RollbackTo(m.name(i))
}

// Standing returns the number to reply to a Cue with.
func (m *Marks) Standing() int64 { return m.standing }

// Succeed returns the number to reply to a call with.
func (m *Marks) Succeed() int64 {
	m.calls++
	m.standing = m.calls
	return m.standing
}

// Fail returns the error to raise in the code, once the transaction can go on from it. Any
// handler goes back at least to the last mark. If none may catch the error, it is the statement's.
func (m *Marks) Fail(cause error) (*sqlerr.Error, error) {
	e := sqlerr.From(cause)
	if len(m.open) == 0 || !catchable(e) {
		return nil, cause
	}
	return e, m.rollBack(len(m.open) - 1)
}

// catchable is false for the errors that one PostgreSQL might not have given, which a handler would hide.
func catchable(e *sqlerr.Error) bool {
	const undefinedInSession = "55000"
	// The classes of connections, features, rollbacks, resources, limits, cancels and crashes, the system, and internal errors.
	own := slices.ContainsFunc([]string{"08", "0A", "40", "53", "54", "57", "58", "XX"}, func(class string) bool { return strings.HasPrefix(e.Code, class) })
	lacksDraw := e.Code == undefinedInSession && strings.HasSuffix(e.Message, "not yet defined in this session")
	return !own && !lacksDraw && (e.Code != "P0004" || e.SchemaName != "sluice")
}
