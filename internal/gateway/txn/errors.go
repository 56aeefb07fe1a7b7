package txn

import (
	"errors"
	"fmt"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// ErrStaleSchema says that the SQL statement being read, and later ones in its Batch, had no
// effect and gave no rows. The transaction is unharmed: close the Run, refresh the catalog,
// plan them again and Send.
var ErrStaleSchema = shards.ErrStaleSchema

var (
	errEnded  = sqlerr.New("25P01", "the transaction has ended")
	errFailed = sqlerr.New("25P02", "current transaction is aborted, commands ignored until end of transaction block")
	errClosed = sqlerr.New("34000", "the statement's result has been closed")
)

// restartError is the only kind of error after which an attempt is replayed.
type restartError struct {
	err   *sqlerr.Error
	cause cause
	shard int // the one to wait for, after an outage
	label label
}

type cause byte

const (
	// transient causes, such as a schema change, are gone by the next attempt.
	transient cause = iota
	contention
	outage
	// permanent causes would meet any attempt with this id, or have used up its time.
	permanent
)

func (e *restartError) Error() string { return e.err.Error() }
func (e *restartError) Unwrap() error { return e.err }

// Restart returns an error that Retry replays if it can, and else reports as 40001.
func Restart(reason string) error { return &restartError{err: sqlerr.Restart(reason)} }

func finalRestart(reason string) error {
	return &restartError{err: sqlerr.Restart(reason), cause: permanent}
}

func shardLost(shard int, why any) error {
	return &restartError{err: sqlerr.Restart(fmt.Sprintf("shard %d is unavailable: %v", shard, why)), cause: outage, shard: shard, label: labelUnavailable}
}

// IsRestart reports whether err is such an error.
func IsRestart(err error) bool {
	_, ok := errors.AsType[*restartError](err)
	return ok
}

// refusal is a shard's refusal to start a transaction, which other shards may have started.
type refusal struct{ err *sqlerr.Error }

func (e *refusal) Error() string { return e.err.Error() }
func (e *refusal) Unwrap() error { return e.err }

// shardError is PostgreSQL's own error on one shard.
type shardError struct {
	err   *sqlerr.Error
	shard int
}

func (e *shardError) Error() string { return e.err.Error() }
func (e *shardError) Unwrap() error { return e.err }

// FailedShard returns the shard whose PostgreSQL raised err, if one did.
func FailedShard(err error) (shard int, ok bool) {
	if e, ok := errors.AsType[*shardError](err); ok {
		return e.shard, true
	}
	return 0, false
}

// explain turns a call's failure into an error. A commit's Unknown has been settled by now.
func (c *call) explain() error {
	shard, m := c.stream.shard, c.stream.txn.manager
	switch {
	case c.done.Failure == shardwire.None:
		return nil
	case c.done.Failure == shardwire.StaleSchema:
		return ErrStaleSchema
	case c.lost != nil:
		return shardLost(shard, c.lost)
	}
	e := sqlerr.Decode(c.done.Error)
	reason := strings.TrimPrefix(e.Message, sqlerr.Restart("").Message)
	restart := &restartError{err: sqlerr.Restart(reason)}
	restart.err.Detail = e.Detail
	switch c.done.Failure {
	case shardwire.Failed:
		if !c.victim || e.Code != sqlerr.CodeCanceled {
			return &shardError{e, shard}
		}
		restart.err, restart.cause, restart.label = sqlerr.Restart("deadlock detected"), contention, labelDeadlock
		m.deadlocks.Add(1)
	case shardwire.Conflict:
		restart.cause, restart.label = contention, labelConflict
		if strings.HasPrefix(reason, "deadlock") {
			restart.label = labelDeadlock
		}
	case shardwire.SnapshotGone:
		restart.label = labelSnapshot
	case shardwire.Overloaded:
		return m.countRefusal(&refusal{sqlerr.New(sqlerr.CodeOverloaded, "shard %d is overloaded, and the transaction was not started", shard)})
	case shardwire.NotPrimary, shardwire.Unavailable, shardwire.Unknown:
		return shardLost(shard, reason)
	case shardwire.Fenced:
		restart.cause = permanent
	}
	return restart
}

func (m *Manager) countRefusal(err error) error {
	if sqlerr.From(err).Code == sqlerr.CodeOverloaded {
		m.refused.Add(1)
	}
	return err
}
