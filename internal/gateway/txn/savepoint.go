package txn

import (
	"slices"
	"strconv"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// MaxSavepoints is the most savepoints that may be open at once.
	MaxSavepoints = 10_000
	// cancelGrace lets a statement on another shard of a failed batch get past its SAVEPOINT
	// before it is cancelled, since the branch could not be rewound otherwise.
	cancelGrace = 100 * time.Millisecond
)

// savepoint is known to a branch only once a statement has followed it there. A branch
// names it by its depth; the serial tells it from earlier ones at that depth.
type savepoint struct {
	name   string
	serial uint64
}

// Savepoint sets a savepoint, with no I/O.
func (t *Txn) Savepoint(name string) error {
	if t.failure != nil {
		return errFailed
	}
	if len(t.savepoints) == MaxSavepoints {
		return t.fail(sqlerr.New(sqlerr.CodeLimit, "a transaction may have at most %d savepoints open", MaxSavepoints))
	}
	t.lastSerial++
	t.savepoints = append(t.savepoints, savepoint{name, t.lastSerial})
	return nil
}

// Release forgets a savepoint and all later ones.
func (t *Txn) Release(name string) error {
	if t.failure != nil {
		return errFailed
	}
	depth, err := t.depthOf(name)
	if err == nil {
		t.savepoints = t.savepoints[:depth]
	}
	return err
}

func (t *Txn) depthOf(name string) (int, error) {
	for depth, s := range slices.Backward(t.savepoints) {
		if s.name == name {
			return depth, nil
		}
	}
	return 0, t.fail(sqlerr.New("3B001", "savepoint %q does not exist", name))
}

// RollbackTo undoes the work since a savepoint, and the failure if there was one.
func (t *Txn) RollbackTo(name string) error {
	depth, err := t.depthOf(name)
	if err != nil {
		return err
	}
	if t.doomed {
		return t.failure
	}
	t.savepoints = t.savepoints[:depth+1]
	if err := t.rewind(depth); err != nil {
		if !IsRestart(err) {
			err = Restart("the savepoint could not be restored: " + sqlerr.From(err).Message)
		}
		return t.fail(err)
	}
	t.failure = nil
	return nil
}

func (t *Txn) rewind(depth int) error {
	if err := t.endSpan(); err != nil {
		return err
	}
	var rewinds []*call
	for _, s := range slices.Clone(t.streams) {
		if !s.branch {
			continue
		}
		if err := t.quiesce(s); err != nil {
			return err
		}
		switch {
		case depth < len(s.savepoints) && s.savepoints[depth] == t.savepoints[depth].serial:
			s.savepoints = s.savepoints[:depth+1]
			statement := savepointStatement("ROLLBACK TO", depth)
			statement.Options = shardwire.Rewinds
			rewinds = append(rewinds, s.ask(shardwire.Request{Statements: []shardwire.Statement{statement}}))
		case s.failed:
			return Restart("a statement failed before its savepoint was set")
		}
	}
	return completeAll(rewinds)
}

// quiesce ends the call that is running on a branch. An open result is buffered, and a failed batch's is cancelled.
func (t *Txn) quiesce(s *stream) error {
	c := s.call
	if c == nil {
		return nil
	}
	if !c.over && c.run != nil && c.run.err != nil {
		defer time.AfterFunc(cancelGrace, c.cancel).Stop()
	}
	if err := c.complete(); !c.over || IsRestart(err) || c.done.Failure > shardwire.StaleSchema {
		return err
	}
	if c.run != nil && c.err != nil {
		c.run.stop(c.err)
	}
	return nil
}

func savepointStatement(verb string, depth int) shardwire.Statement {
	return shardwire.Statement{SQL: verb + " s" + strconv.Itoa(depth), Effect: shardwire.Writes}
}

// catchUp returns the statements that give a branch the transaction's savepoints, and their serials.
func (t *Txn) catchUp(s *stream) (statements []shardwire.Statement, serials []uint64) {
	same := 0
	for same < len(s.savepoints) && same < len(t.savepoints) && s.savepoints[same] == t.savepoints[same].serial {
		same++
	}
	if same < len(s.savepoints) {
		statements = append(statements, savepointStatement("RELEASE", same))
	}
	for depth := same; depth < len(t.savepoints); depth++ {
		statements = append(statements, savepointStatement("SAVEPOINT", depth))
	}
	if statements != nil {
		serials = make([]uint64, len(t.savepoints))
		for depth, p := range t.savepoints {
			serials[depth] = p.serial
		}
	}
	return statements, serials
}

// addSavepoints puts those statements ahead of a call's own.
func (t *Txn) addSavepoints(c *call) {
	if prefix, serials := t.catchUp(c.stream); prefix != nil {
		c.prefix, c.savepoints = len(prefix), serials
		c.request.Statements = append(prefix, c.request.Statements...)
	}
}

// sendSavepoints runs them in Requests of their own.
func (t *Txn) sendSavepoints(calls []*call) error {
	var sent []*call
	for _, c := range calls {
		if statements, serials := t.catchUp(c.stream); statements != nil {
			set := c.stream.ask(shardwire.Request{Statements: statements, Flags: c.request.Flags & shardwire.Bulk})
			set.savepoints = serials
			sent = append(sent, set)
		}
	}
	return completeAll(sent)
}
