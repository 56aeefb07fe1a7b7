package attempt

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// MaxSavepoints is the most savepoints that may be open at once.
	MaxSavepoints = 10_000
	// CleanupSavepoint names a savepoint that is rolled back to only to clear up before the transaction fails. No client can write it.
	CleanupSavepoint = "\x00failing"
	// cancelGrace lets a statement on another shard of a failed batch get past its SAVEPOINT
	// before it is cancelled, since the branch could not be rewound otherwise.
	cancelGrace = 100 * time.Millisecond
	// interruptGrace is how long a cancel or timeout lets an operation go on that no savepoint could undo.
	interruptGrace = 2 * time.Second
)

// savepoints reach a branch only once a statement follows them there.
type savepoints struct {
	open       []savepoint
	lastSerial uint64
	// early says that the last rollback was UndoFailed's, which leaves the attempt failed.
	early bool
}

// savepoint goes by its depth on a branch. The serial tells it from earlier ones at that depth.
type savepoint struct {
	name   string
	serial uint64
	// readOnly makes a branch read-only until the savepoint has ended there.
	readOnly bool
}

// resumable reports whether the transaction may go on after a rollback to one of them.
func (p *savepoints) resumable() bool {
	return len(p.open) > 1 || len(p.open) == 1 && p.open[0].name != CleanupSavepoint
}

func (p *savepoints) depthOf(name string) (int, error) {
	for depth, s := range slices.Backward(p.open) {
		if s.name == name {
			return depth, nil
		}
	}
	return 0, sqlerr.New("3B001", "savepoint %q does not exist", name)
}

// Savepoint sets a savepoint, and sends nothing.
func (a *Attempt) Savepoint(name string) error {
	p := &a.savepoints
	if a.failure != nil {
		return ErrFailed
	}
	if len(p.open) == MaxSavepoints {
		return sqlerr.New(sqlerr.CodeLimit, "a transaction may have at most %d savepoints open", MaxSavepoints)
	}
	p.lastSerial++
	p.open = append(p.open, savepoint{name: name, serial: p.lastSerial})
	return nil
}

// ReadOnlySavepoint is Savepoint, with the mode read-only inside it. A branch cannot commit until a statement has followed its release.
func (a *Attempt) ReadOnlySavepoint(name string) error {
	err := a.Savepoint(name)
	if err == nil {
		a.savepoints.open[len(a.savepoints.open)-1].readOnly = true
	}
	return err
}

// Release forgets a savepoint and all later ones.
func (a *Attempt) Release(name string) error {
	if a.failure != nil {
		return ErrFailed
	}
	depth, err := a.savepoints.depthOf(name)
	if err == nil {
		a.savepoints.open = a.savepoints.open[:depth]
	}
	return err
}

// RollbackTo begins to undo the work since a savepoint, and the failure if there was one. Result tells how it went.
func (a *Attempt) RollbackTo(name string) error {
	depth, err := a.savepoints.depthOf(name)
	if err != nil {
		return err
	}
	if a.doomed {
		return Unrestored(a.failure)
	}
	a.beginRollback(depth, false)
	return nil
}

// UndoFailed follows an error inside a savepoint. PostgreSQL frees that savepoint's locks at once, so the branches that
// have not failed begin to roll back too. It returns how long the error should wait for that. RollbackTo must still follow.
func (a *Attempt) UndoFailed(name string) (patience time.Duration) {
	depth, err := a.savepoints.depthOf(name)
	if err != nil || a.doomed || a.Busy() {
		return 0
	}
	p := a.savepoints.open[depth]
	keeps := func(s *Stream) bool { return s.failure == nil && s.reached(p) && !s.rewoundTo(p) }
	// Only RollbackTo ends the cursors that were opened since.
	streams := func(s *Stream) bool { return s.busy() && s.reached(p) && !s.call.dropped() }
	if !slices.ContainsFunc(a.streams, keeps) || slices.ContainsFunc(a.streams, streams) {
		return 0
	}
	a.failure = cmp.Or(a.failure, error(ErrFailed))
	a.beginRollback(depth, true)
	if a.stage == quiescing { // a part of the failed statement is still running, and may be blocked
		return cancelGrace / 10
	}
	return rollbackPatience
}

func (a *Attempt) beginRollback(depth int, early bool) {
	a.savepoints.open, a.savepoints.early = a.savepoints.open[:depth+1], early
	a.tables.rollBack(a.savepoints.open[depth].serial)
	a.result = nil
	a.goTo(quiescing)
	a.fragileSince = a.env.Now()
	for _, s := range a.streams {
		if s.branch && s.busy() && !s.streamsBefore(a.savepoints.open[depth]) {
			a.await(s.call)
			a.deadline = a.env.Now() + cancelGrace
		}
	}
	a.advance()
}

// Unrestored returns the error of a rollback to a savepoint that something has stopped.
func Unrestored(cause error) error {
	if cause == nil || IsRestart(cause) {
		return cause
	}
	return Restart("the savepoint could not be restored: " + cause.Error())
}

// streamsBefore reports whether a busy branch only has an open result from before a savepoint, which has not reached it.
func (s *Stream) streamsBefore(p savepoint) bool {
	c := s.call
	return c.Run != nil && !c.Run.dropped && !s.held && !s.reached(p)
}

// reached reports whether a savepoint has been sent to s.
func (s *Stream) reached(p savepoint) bool {
	return slices.Contains(s.savepoints, p.serial) || s.busy() && slices.Contains(s.call.savepoints, p.serial)
}

// rewoundTo reports whether the last thing that s has done was to roll back to a savepoint.
func (s *Stream) rewoundTo(p savepoint) bool {
	return s.call != nil && s.call.rewinds == p.serial && s.call.Finished() && s.call.Err == nil
}

// Grace returns how much longer the caller should wait before it heeds a cancel or a timeout.
func (a *Attempt) Grace() time.Duration {
	anchors := a.view.anchor == anchoring && a.Busy() && a.savepoints.resumable()
	if !anchors && a.stage != quiescing && a.stage != rewinding {
		return 0
	}
	return a.fragileSince + interruptGrace - a.env.Now()
}

// cancelDropped stops the statements of a failed batch. Those of an open result are left to be buffered.
func (a *Attempt) cancelDropped() {
	for _, s := range a.streams {
		if c := s.Running(); c != nil && c.dropped() {
			s.port.Send(shardwire.Cancel{})
		}
	}
}

func (a *Attempt) rewindBranches() error {
	if a.lost != nil {
		return a.lost
	}
	for _, c := range a.awaited {
		if IsRestart(c.Err) {
			return c.Err
		}
	}
	a.goTo(rewinding)
	depth := len(a.savepoints.open) - 1
	for _, s := range slices.Clone(a.streams) {
		switch {
		case !s.branch || a.stage != rewinding || s.rewoundTo(a.savepoints.open[depth]):
		case depth < len(s.savepoints) && s.savepoints[depth] == a.savepoints.open[depth].serial:
			s.savepoints = s.savepoints[:depth+1]
			statement := savepointStatement("ROLLBACK TO", depth)
			statement.Options = shardwire.Rewinds
			request := shardwire.Request{Statements: []shardwire.Statement{statement}, View: a.plainView(s), TableLocks: a.tables.nominal()}
			a.errand(s, request).rewinds = a.savepoints.open[depth].serial
		case s.failure != nil && s.call.began && !s.restarts && slices.Contains(s.call.savepoints, a.savepoints.open[depth].serial):
			a.close(s) // it has nothing from before the savepoint
		case s.failure != nil:
			return Restart("a statement failed before its savepoint was set")
		}
	}
	a.releaseHolds(nil)
	return nil
}

// plainView is for Blind statements on a branch. It leaves the branch's kind as it is, or makes it native.
func (a *Attempt) plainView(s *Stream) shardwire.View {
	if s.kind == imported {
		return shardwire.View{Mode: shardwire.Exact, At: a.view.at}
	}
	return shardwire.View{Mode: shardwire.Latest}
}

func savepointStatement(verb string, depth int) shardwire.Statement {
	return controlStatement(verb + " s" + strconv.Itoa(depth))
}

func controlStatement(sql string) shardwire.Statement {
	return shardwire.Statement{
		SQL:    sql,
		Effect: shardwire.Writes,
		Access: shardwire.Access{Proof: shardwire.Proved, Sight: shardwire.Blind, Care: shardwire.Traceless, Code: shardwire.NoCode},
	}
}

// shared counts the savepoints on a branch that are still open.
func (p *savepoints) shared(s *Stream) (same int) {
	for same < len(s.savepoints) && same < len(p.open) && s.savepoints[same] == p.open[same].serial {
		same++
	}
	return same
}

// sendReleases ends the savepoints that are over, ahead of a wave. In its Requests,
// RELEASE would also end the one by which a shard takes back statements that have waited for DDL.
func (a *Attempt) sendReleases(parts []Statement) {
	for i := range parts {
		s := a.branchOn(parts[i].Shard)
		if s == nil || s.busy() || s.held || s.unfit() != nil || a.stage != planning || parts[i].Resumes() {
			continue
		}
		if same := a.savepoints.shared(s); same < len(s.savepoints) {
			kept, release := s.savepoints[:same:same], []shardwire.Statement{savepointStatement("RELEASE", same)}
			a.errand(s, shardwire.Request{Statements: release, View: a.plainView(s)}).savepoints = kept
		}
	}
}

// catchUp returns the statements that give a branch the transaction's savepoints, and their serials.
func (p *savepoints) catchUp(s *Stream) (statements []shardwire.Statement, serials []uint64) {
	same := p.shared(s)
	if same < len(s.savepoints) {
		statements = append(statements, savepointStatement("RELEASE", same))
	}
	for depth := same; depth < len(p.open); depth++ {
		statements = append(statements, savepointStatement("SAVEPOINT", depth))
		if p.open[depth].readOnly {
			statements = append(statements, controlStatement("SET TRANSACTION READ ONLY"))
		}
	}
	if statements == nil {
		return nil, nil
	}
	serials = make([]uint64, len(p.open))
	for depth, open := range p.open {
		serials[depth] = open.serial
	}
	return statements, serials
}

// addSavepoints puts those statements ahead of a call's own.
func (a *Attempt) addSavepoints(c *Call) {
	if c.Run.resumes() {
		a.resume(c)
	} else if prefix, serials := a.savepoints.catchUp(c.stream); prefix != nil {
		c.Prefix, c.savepoints = len(prefix), serials
		c.request.Statements = append(prefix, c.request.Statements...)
	}
}

// sendSavepoints runs them in Requests of their own, so that the next Request's first statement is the wave's.
func (a *Attempt) sendSavepoints(branches []*Stream) {
	for _, s := range branches {
		if statements, serials := a.savepoints.catchUp(s); statements != nil && a.stage == holding {
			request := shardwire.Request{Statements: statements, View: a.plainView(s), Flags: a.run.Flags & shardwire.Bulk}
			a.errand(s, request).savepoints = serials
		}
	}
}
