package core

import (
	"errors"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Failure is why a Request or a Job did not succeed.
type Failure struct {
	Kind shardwire.Failure
	Err  *sqlerr.Error
	// Row is what was fought over, if that is known.
	Row shardwire.Row
}

// Done returns the answer that tells of f.
func (f *Failure) Done() shardwire.Done {
	return shardwire.Done{Failure: f.Kind, Error: pgwire.Message(sqlerr.Append(nil, f.Err)).Body(), Row: f.Row}
}

// Restart returns a Failure after which the transaction can be run again.
func Restart(kind shardwire.Failure, reason string) *Failure {
	return &Failure{Kind: kind, Err: sqlerr.Restart(reason)}
}

// NotPrimary returns the Failure of a node that does not serve the term asked for.
func NotPrimary() *Failure { return Restart(shardwire.NotPrimary, "the shard's primary has changed") }

// Unknown returns the Failure of a commit or prepare that may have happened.
func Unknown() *Failure {
	return &Failure{Kind: shardwire.Unknown, Err: sqlerr.New(sqlerr.CodeUnknown, "the shard failed during the commit")}
}

// ProtocolError returns the Failure of a Request that no gateway should send.
func ProtocolError(what string) *Failure { return failed(sqlerr.CodeInternal, "shard protocol: "+what) }

// Cancellation returns the Failure of a statement that was cancelled.
func Cancellation() *Failure {
	return failed(sqlerr.CodeCanceled, "canceling statement due to user request")
}

const codeLockNotAvailable = "55P03"

func lockTimeout() *Failure {
	return failed(codeLockNotAvailable, "canceling statement due to lock timeout")
}

func failed(code, message string) *Failure {
	return &Failure{Kind: shardwire.Failed, Err: sqlerr.New(code, "%s", message)}
}

func overloaded(reason string) *Failure {
	return &Failure{Kind: shardwire.Overloaded, Err: sqlerr.New(sqlerr.CodeOverloaded, "overloaded: %s", reason)}
}

func conflict(reason string, row shardwire.Row) *Failure {
	return &Failure{Kind: shardwire.Conflict, Err: sqlerr.Restart(reason), Row: row}
}

func staleSchema() *Failure { return Restart(shardwire.StaleSchema, "the schema has changed") }

// refusal explains why the ledger did not let an attempt commit.
func refusal(err error) *Failure {
	if errors.Is(err, commit.ErrExpired) {
		return Restart(shardwire.Fenced, err.Error())
	}
	return Restart(shardwire.Abandoned, err.Error())
}
