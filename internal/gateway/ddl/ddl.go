// Package ddl changes the schema on all shards at once.
package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Statement is one statement, with what it needs from its session.
type Statement struct {
	// Statement has the client's own text, and ParamTypes and Bind if there are any.
	// Options may have WithRowDescription. The other fields are ignored.
	shardwire.Statement
	Tree *pg.Node
	// Txn has begun. If the statement is a transaction by itself, it has the statement's Level.
	Txn *txn.Txn
	// Options are those that Txn began with, with the level and settings as they are now.
	Options txn.Options
	// Catalog is the session's: the last Result's in this transaction, or else the gateway's.
	Catalog *catalog.Catalog
	Path    catalog.Path
	// Query plans and runs a query or INSERT against cat, in Txn, with the statement's parameters
	// and text results. It returns the DataRows and the CommandComplete.
	Query func(cat *catalog.Catalog, sql string) (messages []byte, err error)
}

// Result is what a statement gave.
type Result struct {
	// Messages are for the client: notices and rows, and last the CommandComplete.
	Messages []byte
	// Catalog is what the transaction plans with from now on. If it is Private, the session keeps it until the
	// transaction or attempt ends, and goes back to the earlier one on ROLLBACK TO SAVEPOINT.
	Catalog *catalog.Catalog
}

// Runner runs DDL for all of a gateway's sessions.
type Runner struct{ txns *txn.Manager }

// NewRunner returns a Runner.
func NewRunner(txns *txn.Manager) *Runner { return &Runner{txns: txns} }

// Level returns the level for a statement that is a transaction by itself. It is
// txn.Bare for those that cannot run in a transaction block, which Run refuses at any other level.
func Level(tree *pg.Node) txn.Level { return txn.ReadCommitted }

// Run runs a statement. Its errors are those of package txn: after txn.ErrStaleSchema
// the caller refreshes the catalog and runs it again, and others go to Txn.Retry.
func (r *Runner) Run(s Statement) (Result, error) {
	return Result{}, sqlerr.Unsupported("", "DDL is not built yet")
}
