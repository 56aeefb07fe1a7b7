// Package ddl changes the schema on all shards at once.
//
// A statement runs in the client's own transaction, so it commits or rolls back with the
// rest. The transaction first locks the schema version on shard 0, which puts all DDL in
// one order. Each statement then goes through the same steps:
//
//  1. Shard 0 runs it, and describes the schema that results.
//  2. The gateway compares that with the schema before, and refuses what shards cannot do right.
//  3. The other shards run it.
//  4. The gateway repairs what the shards could not do by themselves: above all it moves rows.
//
// Checks go by the difference, not by the statement's text, which covers DO blocks, CASCADE and partitions
// alike. Rows are only changed for what shard 0 has noted that a command did (notes.go).
// An error at any step fails the transaction, so nothing was changed.
package ddl

import (
	"cmp"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/advisory"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/txid"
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
	// Alone says that the statement is a transaction by itself.
	Alone bool
	// ForDDL says that it is a LOCK which only takes ahead what DDL would.
	ForDDL bool
	// Lapsed names the temporary tables that the session would still have in PostgreSQL.
	Lapsed []string
	Times  shardwire.Times
	// Query plans and runs a statement against cat, in Txn, with the statement's parameters and text results.
	// It runs as role, unless that is empty. It passes on the notices, the DataRows and the CommandComplete.
	Query func(cat *catalog.Catalog, role, sql string, pass func(messages []byte) error) error
	// Notify, unless nil, takes the client's notices, also those before an error.
	Notify func(notices []byte) error
	// Confine keeps the code of such statements from changing its role, until it is released.
	Confine func() (release func())
}

// Result is what a statement gave.
type Result struct {
	// Messages are for the client: any rows, and last the CommandComplete.
	Messages []byte
	// Catalog is what the transaction plans with from now on. If it is Private, the session keeps it until the
	// transaction or attempt ends, and goes back to the earlier one on ROLLBACK TO SAVEPOINT.
	Catalog *catalog.Catalog
	// Dropped are those of Statement.Lapsed that the statement dropped.
	Dropped []string
	// Postponed says that the statement is allowed but has not run. The session runs it again, as Alone, just before it commits.
	Postponed bool
	// Locks are those that it added on tables. They are set after an error too.
	Locks []Lock
	// Temporary says that it has touched a temporary table, even if it then failed. PostgreSQL cannot prepare such a transaction.
	Temporary bool
}

// Runner runs DDL for all of a gateway's sessions.
type Runner struct {
	txns  *txn.Manager
	locks *advisory.Keeper
	// unswept says that some shard may have scaffolds that shard 0 does not show.
	unswept atomic.Bool
	// metStrays is the last transaction that was let past a split's deletion, and should not have been.
	metStrays atomic.Pointer[txid.ID]
	// reviewed is the digest of the last comparison that Readmit has acted on.
	reviewed string
}

// NewRunner returns a Runner.
func NewRunner(txns *txn.Manager) *Runner {
	return &Runner{txns: txns, locks: advisory.NewKeeper(txns)}
}

// Level returns the level for a statement that is a transaction by itself. It is
// txn.Bare for those that cannot run in a transaction block, which Run refuses at any other level.
func Level(tree *pg.Node) txn.Level {
	// These two cannot if their table is partitioned.
	if bareCommand(tree) != "" || tree.GetReindexStmt() != nil || tree.GetClusterStmt() != nil || replacesPlacement(tree) {
		return txn.Bare
	}
	return txn.ReadCommitted
}

// Run runs a statement. Its errors are those of package txn: after txn.ErrStaleSchema
// the caller refreshes the catalog and runs it again, and others go to Txn.Retry.
func (r *Runner) Run(s Statement) (Result, error) {
	if err := admit(s.Tree); err != nil {
		return Result{}, err
	}
	c := &change{Statement: s, runner: r, shelf: &shelf{r.txns.Budget().NewQueue()}, before: s.Catalog, after: s.Catalog, shards: s.Catalog.Shards}
	defer c.shelf.chunks.Truncate(0)
	err := c.passStrays()
	if err == nil {
		err = c.run()
	}
	if err == nil {
		err = c.checkStraysUnread()
	}
	if err == nil {
		err = c.announceDDL()
	}
	if err != nil {
		_, untold := c.shelf.tell(c.lastWords, c.tellClient)
		return Result{Locks: c.took, Temporary: c.temporary}, cmp.Or(untold, err)
	}
	rows, err := c.shelf.tell(c.messages, c.tellClient)
	return Result{Messages: append(rows, c.tag...), Catalog: c.after, Dropped: c.dropped, Postponed: c.postponed, Locks: c.took, Temporary: c.temporary}, err
}

func (c *change) run() error {
	if err := c.makeLogged(); err != nil {
		return err
	}
	if err := c.spareHiddenTriggers(); err != nil {
		return err
	}
	if err := c.skipPendingCheck(); err != nil {
		return err
	}
	if err := c.bindBounds(); err != nil {
		return err
	}
	if c.Options.Level == txn.Bare {
		return c.runBare()
	}
	if command := bareCommand(c.Tree); command != "" {
		return sqlerr.New("25001", "%s cannot run inside a transaction block", command)
	}
	if handled, err := c.runTemporary(); handled {
		return err
	}
	if err := c.checkPendingKeys(); err != nil {
		return err
	}
	c.narrow = c.mayKeepToTables()
	if err := c.bindFills(); err != nil {
		return err
	}
	switch n := c.Tree.Node.(type) {
	case *pg.Node_LockStmt:
		return c.lockWithTemporary(n.LockStmt)
	case *pg.Node_VacuumStmt:
		return c.runOn(c.all())
	case *pg.Node_DoStmt:
		return c.runBlock(n.DoStmt)
	case *pg.Node_TruncateStmt:
		return c.runGuarded(single, func() error { return c.truncate(n.TruncateStmt) })
	case *pg.Node_CreateTableAsStmt:
		return c.createAs(n.CreateTableAsStmt)
	case *pg.Node_RefreshMatViewStmt:
		return c.refresh(n.RefreshMatViewStmt)
	case *pg.Node_SecLabelStmt:
		return c.label(n.SecLabelStmt)
	case *pg.Node_SelectStmt:
		return c.runSelect(n.SelectStmt)
	case *pg.Node_CallStmt:
		return c.runCode(c.SQL)
	case *pg.Node_AlterDatabaseSetStmt:
		return c.runGuarded(database, func() error { return c.everywhere(database) })
	case *pg.Node_CreateRoleStmt, *pg.Node_AlterRoleStmt, *pg.Node_AlterRoleSetStmt, *pg.Node_DropRoleStmt:
		return c.runGuarded(roles, func() error { return c.everywhere(roles) })
	case *pg.Node_GrantRoleStmt:
		return c.runGuarded(roles, func() error { return c.grantRoles(n.GrantRoleStmt) })
	}
	if c.Tree.GetRenameStmt().GetRenameType() == pg.ObjectType_OBJECT_ROLE || c.Tree.GetCommentStmt().GetObjtype() == pg.ObjectType_OBJECT_ROLE {
		return c.runGuarded(roles, func() error { return c.everywhere(roles) })
	}
	if c.concernsCrossings() {
		return c.runGuarded(single, c.alterCrossings)
	}
	if c.isOfPartitioned(c.partitionedKey()) {
		return c.runGuarded(single, c.addPartitionedPendingKey)
	}
	if i, err := installationOf(c.Tree); err != nil {
		return err
	} else if i != nil {
		return c.runGuarded(single, func() error { return c.install(i) })
	}
	if concernsLargeObject(c.Tree) {
		return c.runGuarded(single, c.onFirstAlone)
	}
	return c.runGuarded(single, func() error {
		if err := c.everywhere(single); err != nil {
			return c.explainRowTest(c.explainForeignKey(err))
		}
		return c.checkCopiedIndexes()
	})
}
