package attempt

import (
	"errors"
	"fmt"
	"strings"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// The errors that are no restart.
var (
	// ErrStaleSchema says that a shard has another schema version, and that the statement had no effect there.
	ErrStaleSchema = errors.New("the schema has changed")
	ErrEnded       = sqlerr.New("25P01", "the transaction has ended")
	ErrFailed      = sqlerr.New("25P02", "current transaction is aborted, commands ignored until end of transaction block")
	ErrClosed      = sqlerr.New("34000", "the statement's result has been closed")
)

// RestartError is the only kind of error after which an attempt is replayed.
type RestartError struct {
	Err   *sqlerr.Error
	Cause Cause
	// Shard is the one to wait for, after an Outage or a Straggler.
	Shard int
	Label Label
	// Outdated says that the next run needs a later catalog.
	Outdated bool
	// Await, after Aside, returns when the next attempt may begin.
	Await func() error
}

// Cause says when another attempt is worth making.
type Cause byte

const (
	// Transient causes, such as a schema change, are gone by the next attempt.
	Transient Cause = iota
	// Contention is a conflict or a deadlock.
	Contention
	// Outage lasts until a shard has a primary again.
	Outage
	// Straggler lasts until a shard keeps up with the others again.
	Straggler
	// Aside gives up the attempt's backends for a wait of any length, which takes none of the time for retries.
	Aside
	// Permanent causes would meet any attempt with this id, or have used up its time.
	Permanent
)

// Label is a restart's cause as operators see it.
type Label byte

// The labels, in the order of Labels.
const (
	LabelOther Label = iota
	LabelConflict
	LabelDeadlock
	LabelUnavailable
	LabelSnapshot
)

// Labels has their names.
var Labels = [...]string{"other", "conflict", "deadlock", "unavailable", "snapshot"}

func (e *RestartError) Error() string { return e.Err.Error() }
func (e *RestartError) Unwrap() error { return e.Err }

// Deadlock returns the error of a deadlock's victim.
func Deadlock() error {
	return &RestartError{Err: sqlerr.Restart("deadlock detected"), Cause: Contention, Label: LabelDeadlock}
}

// RestartOutdated is ErrStaleSchema for a statement that cannot be sent again.
func RestartOutdated() error {
	return &RestartError{Err: sqlerr.Restart(ErrStaleSchema.Error()), Outdated: true}
}

// Restart returns an error that is replayed if it can be, and else reported as 40001.
func Restart(reason string) error { return &RestartError{Err: sqlerr.Restart(reason)} }

// FinalRestart returns a 40001 that is not replayed.
func FinalRestart(reason string) error {
	return &RestartError{Err: sqlerr.Restart(reason), Cause: Permanent}
}

// ShardLost returns the restart for a shard that does not answer.
func ShardLost(shard int, why any) error {
	reason := fmt.Sprintf("shard %d is unavailable: %v", shard, why)
	return &RestartError{Err: sqlerr.Restart(reason), Cause: Outage, Shard: shard, Label: LabelUnavailable}
}

// MadeWay returns the restart of an attempt that would have kept others from their backends while it waited for a shard.
func MadeWay(shard int) error {
	reason := fmt.Sprintf("shard %d is slow or unavailable, and others need the backends that this transaction kept meanwhile", shard)
	return &RestartError{Err: sqlerr.Restart(reason), Cause: Straggler, Shard: shard, Label: LabelUnavailable}
}

func conflict(reason string) *RestartError {
	return &RestartError{Err: sqlerr.Restart(reason), Cause: Contention, Label: LabelConflict}
}

// IsRestart reports whether err is a RestartError.
func IsRestart(err error) bool {
	_, ok := errors.AsType[*RestartError](err)
	return ok
}

// Refusal is a shard's refusal to start a transaction, which other shards may have started.
type Refusal struct{ Err *sqlerr.Error }

func (e *Refusal) Error() string { return e.Err.Error() }
func (e *Refusal) Unwrap() error { return e.Err }

// ShardError is PostgreSQL's own error on one shard.
type ShardError struct {
	Err   *sqlerr.Error
	Shard int
}

func (e *ShardError) Error() string { return e.Err.Error() }
func (e *ShardError) Unwrap() error { return e.Err }

// explain turns a Done's failure into an error. ends says that the stream has ended with it.
func (a *Attempt) explain(c *Call, done *shardwire.Done, ends bool) error {
	switch done.Failure {
	case shardwire.None:
		return nil
	case shardwire.Behind:
		return conflict("the statement could not take one snapshot on all its shards in time")
	case shardwire.StaleSchema:
		if ends && c.stream.holds {
			return RestartOutdated()
		}
		return ErrStaleSchema
	}
	e := sqlerr.Decode(done.Error)
	reason := strings.TrimPrefix(e.Message, sqlerr.Restart("").Message)
	restart := &RestartError{Err: sqlerr.Restart(reason)}
	switch done.Failure {
	case shardwire.Failed:
		return a.explainFailed(c, e)
	case shardwire.Conflict:
		if reason == shardwire.DrawMadeWay {
			return MadeWay(SequenceShard)
		}
		if reason == shardwire.HomeLags {
			return &RestartError{Err: restart.Err, Cause: Straggler, Shard: int(c.request.Home), Label: LabelUnavailable}
		}
		restart = conflict(reason)
		if strings.HasPrefix(reason, "deadlock") {
			restart.Label = LabelDeadlock
		}
	case shardwire.SnapshotGone:
		restart.Label = LabelSnapshot
	case shardwire.Overloaded:
		if a.history.tries == 0 {
			return &Refusal{sqlerr.New(sqlerr.CodeOverloaded, "shard %d is overloaded, and the transaction was not started", c.shard)}
		}
	case shardwire.NotPrimary, shardwire.Unavailable, shardwire.Unknown:
		return ShardLost(c.shard, reason)
	case shardwire.Fenced:
		restart.Cause = Permanent
	}
	restart.Err.Detail = e.Detail
	return restart
}

// explainFailed tells PostgreSQL's own error from a cancellation that the attempt asked for.
func (a *Attempt) explainFailed(c *Call, e *sqlerr.Error) error {
	switch {
	case e.Code == sqlerr.CodeCanceled && a.commit.interruption != nil:
		return a.commit.interruption
	case e.Code == sqlerr.CodeCanceled && c.victim != nil:
		return c.victim
	}
	return &ShardError{e, c.shard}
}
