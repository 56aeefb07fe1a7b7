package primary

import (
	"errors"
	"strings"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/pool"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// failure is why a request did not succeed.
type failure struct {
	kind shardwire.Failure
	err  *sqlerr.Error
	turn uint64
}

func (f *failure) done() *shardwire.Done {
	return &shardwire.Done{Failure: f.kind, Error: pgwire.Message(sqlerr.Append(nil, f.err)).Body(), Turn: f.turn}
}

// fail makes a failure after which the transaction can be run again.
func fail(kind shardwire.Failure, reason string) *failure {
	return &failure{kind: kind, err: sqlerr.Restart(reason)}
}

func notPrimary() *failure { return fail(shardwire.NotPrimary, "the shard's primary has changed") }

func overloaded(reason string) *failure {
	return &failure{kind: shardwire.Overloaded, err: sqlerr.New(sqlerr.CodeOverloaded, "overloaded: %s", reason)}
}

func canceled() *failure {
	return &failure{kind: shardwire.Failed, err: sqlerr.New(sqlerr.CodeCanceled, "canceling statement due to user request")}
}

// classify sorts an error from PostgreSQL, its connection or the ledger.
func classify(err error) *failure {
	switch {
	case errors.Is(err, commit.ErrAbandoned):
		return fail(shardwire.Abandoned, err.Error())
	case errors.Is(err, commit.ErrExpired):
		return fail(shardwire.Fenced, err.Error())
	case errors.Is(err, pool.ErrTooLarge):
		return &failure{kind: shardwire.Failed, err: sqlerr.New(sqlerr.CodeLimit, "%v", pool.ErrTooLarge)}
	}
	e, ok := errors.AsType[*sqlerr.Error](err)
	switch {
	case !ok:
		return fail(shardwire.Unavailable, "the shard lost its connection to PostgreSQL")
	case e.Code == "40001" || e.Code == "40P01":
		return fail(shardwire.Conflict, e.Message)
	case e.Code == "53300" || strings.HasPrefix(e.Code, "57P") || lostStatement(e) || lostHolder(e):
		return fail(shardwire.Unavailable, e.Message)
	}
	// Trouble on a shard must not end the client's session.
	e.Severity, e.SeverityUnlocalized = "ERROR", "ERROR"
	return &failure{kind: shardwire.Failed, err: e}
}

// lostHolder reports that an import found its holder gone, as when PostgreSQL is dying.
func lostHolder(e *sqlerr.Error) bool {
	return e.Code == "55000" && e.Routine == "SetTransactionSnapshot"
}

// lostStatement reports that a user's function has deallocated what the node had prepared.
func lostStatement(e *sqlerr.Error) bool { return e.Code == "26000" && e.Where == "" }
