package primary

import (
	"errors"
	"regexp"
	"strings"

	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shard/pool"
	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

func lostConnection() *core.Failure {
	return core.Restart(shardwire.Unavailable, "the shard lost its connection to PostgreSQL")
}

func damaged(e *sqlerr.Error) *core.Failure {
	return core.Restart(shardwire.Unavailable, "a file on the shard is damaged: "+e.Message)
}

// classify sorts an error from PostgreSQL or its connection.
func classify(err error) *core.Failure {
	if errors.Is(err, pool.ErrTooLarge) {
		return &core.Failure{Kind: shardwire.Failed, Err: sqlerr.New(sqlerr.CodeLimit, "%v", pool.ErrTooLarge)}
	}
	e, ok := errors.AsType[*sqlerr.Error](err)
	switch {
	case !ok:
		return lostConnection()
	case e.Code == "40001" || e.Code == "40P01" || e.Code == "P0004" && e.SchemaName == "sluice" && e.ConstraintName == "restart":
		return core.Restart(shardwire.Conflict, e.Message)
	case e.Code == "P0004" && e.SchemaName == "sluice" && e.ConstraintName == "lock table":
		e = errLockTable()
	case e.Code == "53300" || strings.HasPrefix(e.Code, "57P") || lostStatement(e) || lostHolder(e):
		return core.Restart(shardwire.Unavailable, e.Message)
	case postgres.IsDamage(e.Code, e.File, e.Message):
		// The node has read the same error in the log, and hands over.
		return damaged(e)
	}
	// Dynamic SQL can ask for a statement's parameters to be quoted, and the token may be one. They come last.
	if at := quotedParameters.FindStringIndex(e.Where); at != nil {
		e.Where = e.Where[:at[0]]
	}
	// Trouble on a shard must not end the client's session.
	e.Severity, e.SeverityUnlocalized = "ERROR", "ERROR"
	return &core.Failure{Kind: shardwire.Failed, Err: e}
}

var quotedParameters = regexp.MustCompile(`\n?(unnamed portal|portal "[^"]*") with parameters: `)

// commitFailure refines f, which classify made of an error in the outcome row, a COMMIT or a PREPARE.
func commitFailure(e *sqlerr.Error, f *core.Failure) *core.Failure {
	switch {
	case e.Code == "23505" && e.SchemaName == "sluice" && e.TableName == "outcomes":
		return core.Restart(shardwire.Fenced, "a lookup has reported this transaction as aborted")
	case e.Code == "53200":
		return core.Restart(shardwire.Unavailable, "too many prepared transactions on one shard")
	}
	f.Err.Where = "" // it could quote the token
	return f
}

// lostHolder reports that an import found its holder gone, as when PostgreSQL is dying, or its file just removed.
func lostHolder(e *sqlerr.Error) bool {
	return e.Code == "55000" && e.Routine == "SetTransactionSnapshot" ||
		(e.Code == "22023" || e.Code == "42704") && e.Routine == "ImportSnapshot" && e.Where == ""
}

// lostStatement reports that a user's function has deallocated what the node had prepared.
func lostStatement(e *sqlerr.Error) bool { return e.Code == "26000" && e.Where == "" }
