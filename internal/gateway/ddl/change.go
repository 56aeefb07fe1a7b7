package ddl

import (
	"encoding/json"
	"slices"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// change is one statement under way.
type change struct {
	Statement
	runner *Runner
	// before and after are the schema before the statement and as far as it has got.
	before, after *catalog.Catalog
	// locked says that the transaction holds the DDL lock, and unchecked that batches name no schema version.
	locked, unchecked bool
	// shards is how many the statement set out to reach, until the lock tells. A split could add one meanwhile.
	shards int
	// siftedAt, if not zero, is the number of shards at which the statement was shown to keep away from a split's strays.
	siftedAt int
	// took has the locks that it has added on shard 0, and holds all that the transaction has there.
	took, holds []Lock
	// narrow says that the shards are told which tables it concerns, and not left to assume the worst (extent.go).
	narrow bool
	// temporary says that it concerns only temporary tables, and gives its statements their own Access.
	temporary bool
	// rowless says that the statement is a DO block with DDL that uses no rows.
	rowless bool
	// queries says that its code could read users' tables, under names that it gives them itself.
	queries bool
	// calls says that it may run other code, whose text the gateway cannot suit to the schema as the block changes that.
	calls bool
	// relayed says that only shard 0 may run the block, and that the others repeat its commands.
	relayed bool
	// resets says that its code may call setval.
	resets bool
	// fires says that the statement is a TRUNCATE whose triggers may read rows.
	fires bool
	// lastRead is the latest result of read.
	lastRead *routine.Code
	// ownBodies undo what bindBuilt did to functions.
	ownBodies []shardwire.Statement
	// settings names those that its code may set.
	settings []string
	// notes are shard 0's, if the statement is one that takes any.
	notes notes
	// makesShell says that the statement creates its table or materialized view without rows.
	makesShell bool
	// scope, if set, is what the statement may change, where its tree does not tell.
	scope         scope
	messages, tag []byte
	shelf         *shelf
	// lastWords are the notices of the client's statement on the shard where it failed.
	lastWords []byte
	// answered says which of the statements that apply runs on shard 0 gives the client's reply.
	answered int
	// dropped and postponed are for the Result.
	dropped   []string
	postponed bool
	// filled is the ID of the global key whose entries a concurrent build has made.
	filled string
	// remade is what keepDerived has done to stored code.
	remade []remaking
	replacement
	// followed is what the other shards have run of a block, and logged replaces the log's entry for the statement (history.go).
	followed []shardwire.Statement
	logged   *entry
	// route, if set, is the way of the rows that are copied.
	route *route
	// uncopied is the latest of shard 0's descriptions, until the other shards have been sent it.
	uncopied string
}

// kind says what a statement may do between sluice.begin_change and sluice.end_change.
type kind string

const (
	single kind = "statement"
	// rehearsal only changes placements' labels, locks no table, and is never committed.
	rehearsal kind = "rehearsal"
	// block runs code, which may take different paths on different shards.
	block kind = "block"
	// roles has its role's right to create roles.
	roles kind = "roles"
	// database has the right to change the database's settings, if its role may grant CREATE on it.
	database kind = "database"
)

// own returns the client's statement.
func (c *change) own() shardwire.Statement {
	s := c.Statement.Statement
	return shardwire.Statement{SQL: s.SQL, ParamTypes: s.ParamTypes, Bind: s.Bind, Options: s.Options & shardwire.WithRowDescription}
}

// runOn runs the client's statement, which changes no schema. The first shard goes first, so that such statements lock in one order.
func (c *change) runOn(shards []int) error {
	replies, err := c.send(shards[:1], c.own())
	if err != nil {
		return err
	}
	r := replies[0][0]
	c.messages, c.tag = append(c.messages, r.messages...), r.tag
	return c.do(shards[1:], c.own())
}

// schemaTurn lets a retry queue for the DDL lock before it takes its snapshot.
var schemaTurn = shardwire.RowOf(0, 1<<39)

// lock takes the cluster's DDL lock, which lasts until the transaction ends, and brings c.before up to date.
func (c *change) lock() error {
	_, err := c.lockThen()
	return err
}

// lockThen is lock with statements for shard 0 in the same round trip. It returns their replies.
func (c *change) lockThen(statements ...shardwire.Statement) ([][]reply, error) {
	if c.Options.ReadOnly {
		return nil, sqlerr.New("25006", "cannot change the schema in a read-only transaction")
	}
	if len(c.before.Temporary) > 0 {
		return nil, sqlerr.Unsupported("Drop it first.", "the schema cannot change while the transaction has the temporary table %s", c.before.Temporary[0].Name)
	}
	c.Txn.Record()
	had := c.locked || c.before.Changed
	if c.locked = true; had {
		c.shards = 0
		return c.send(first, statements...)
	}
	// DDL that waits on the halves of a split must not keep tables locked on shard 0 meanwhile.
	if err := c.do(c.before.Halves, sql("SELECT")); err != nil {
		return nil, err
	}
	lock := privileged("lock_schema", c.since())
	lock.Access.Row = schemaTurn
	replies, err := c.send(first, append([]shardwire.Statement{lock}, statements...)...)
	if c.shards = 0; err != nil {
		return nil, err
	}
	known := c.before
	if c.before, err = known.Apply([]byte(replies[0][0].value()), false); err != nil {
		return nil, err
	}
	c.after = c.before
	return replies[1:], c.stillPassesStrays(known)
}

func (c *change) since() string { return strconv.FormatUint(c.before.Revision(), 10) }

// runGuarded runs one statement that locks the schema. By itself it is soon over, but in a block it takes a right to DDL.
func (c *change) runGuarded(k kind, run func() error) error {
	if c.Alone {
		return run()
	}
	switch allowed, err := c.hasRights(false); {
	case err != nil:
		return err
	case !allowed:
		return c.runWithoutRights(k)
	}
	return run()
}

func (c *change) everywhere(k kind) error {
	if publishes(c.Tree) {
		return c.changePublication(k)
	}
	if err := c.placeAttached(); err != nil {
		return err
	}
	if err := c.unbindChecks(); err != nil {
		return err
	}
	statements, own, err := c.withHelp()
	if err != nil {
		return err
	}
	c.answered = own
	return c.apply(k, statements, statements)
}

// apply changes the schema by running some statements on shard 0 and some on the other shards.
func (c *change) apply(k kind, onFirst, onOthers []shardwire.Statement) error {
	begin, noted := privileged("begin_change", string(k), c.definedTables()), k == block || c.mayFill()
	revived, saved, err := c.applyOnFirst(begin, onFirst, noted)
	if err != nil {
		return err
	}
	if c.after.Shards != len(c.all()) { // a shard that missed a change would never serve again
		return sqlerr.New(sqlerr.CodeRestart, "restart transaction: a shard has been split")
	}
	if err := c.check(); err != nil {
		return err
	}
	if c.stage == rehearsing {
		return errRehearsed
	}
	// PostgreSQL lets a block use a new enum's values only outside savepoints.
	if saved == onAll && k == block {
		if saved, err = onFirstOnly, c.do(c.others(), release); err != nil {
			return err
		}
	}
	var rest []shardwire.Statement
	switch {
	case k == block:
		err = c.followBlock(begin, onOthers)
	case c.notes.Series != "":
		_, err = c.follow(begin, onOthers)
	case noted:
		rest = append([]shardwire.Statement{begin}, c.noting(onOthers, "")...)
	default:
		rest = append([]shardwire.Statement{begin}, onOthers...)
	}
	if err != nil {
		return err
	}
	if err := c.finishOnOthers(rest, c.logging(k, begin, onOthers), revived, saved); err != nil {
		return err
	}
	for _, step := range []func() error{c.alignCopiedIndexes, c.checkAttachedIndexes, c.alignKeyIndexes, c.checkLookups,
		c.replaceRows, c.repair, c.keepDerived, c.keepGlobalKeys, c.dropSwapped, c.forgetHalves} {
		if err := step(); err != nil {
			return err
		}
	}
	return c.do(c.others(), c.copies()...)
}

// finishing returns what follows the client's statement on each shard. The last one gives the values of a finish.
func (c *change) finishing() []shardwire.Statement {
	return append(slices.Clone(c.ownBodies), privileged("finish_change", string(c.scopeOfStatement()), c.since()))
}

// finish is the result of sluice.finish_change.
type finish struct{ revived, locks, changes string }

func readFinish(r reply) finish {
	values := append(r.row(), "", "", "")
	return finish{values[0], values[1], values[2]}
}

// applyOnFirst runs shard 0's part, and learns the schema that results. Its results are those of its finish and of runFirst.
func (c *change) applyOnFirst(begin shardwire.Statement, statements []shardwire.Statement, noted bool) (revived string, saved savepoints, err error) {
	ownAt, answers := 1+c.answered, len(statements) > 0 || noted
	if noted {
		statements, ownAt = c.noting(statements, ""), ownAt+1
	}
	var own reply
	saved, err = c.runFirst(slices.Concat([]shardwire.Statement{begin}, statements, c.finishing()), func(replies [][]reply) (locks string, err error) {
		done := readFinish(replies[len(replies)-1][0])
		own, revived = replies[ownAt][0], done.revived
		if noted {
			if c.notes, err = readNotes(replies[len(statements)][0]); err != nil {
				return "", err
			}
		}
		return done.locks, c.learnStatement(done.changes)
	})
	if err == nil && answers {
		c.messages, c.tag = append(c.messages, own.messages...), own.tag
	}
	return revived, saved, err
}

// finishOnOthers runs what is left of the other shards' part. All that shard 0 still needs goes in the same round trip.
func (c *change) finishOnOthers(rest, logging []shardwire.Statement, revivedOnFirst string, saved savepoints) error {
	var onFirst []shardwire.Statement
	if saved >= onFirstOnly {
		onFirst = append(onFirst, release)
	}
	if saved == onAll {
		rest = slices.Insert(rest, 0, release)
	}
	rest = append(rest, c.finishing()...)
	finishAt, types, declaration := len(rest)-1, c.newTypes(), c.declaration()
	if rest = slices.Concat(rest, c.copies(), logging, declaration); types != nil {
		rest = append(rest, privileged("type_oids", asJSON(typeNames(types))))
	}
	replies, err := c.sendBeside(slices.Concat(onFirst, logging, declaration), c.others(), rest...)
	if err != nil {
		return err
	}
	if types != nil {
		if err := c.learnTypes(types, replies[len(replies)-1]); err != nil {
			return err
		}
	}
	revived := []string{revivedOnFirst}
	for _, r := range replies[finishAt] {
		revived = append(revived, readFinish(r).revived)
	}
	return c.retireRevived(revived)
}

// definedTables returns the names of the statement's tables if it may change or copy identity columns.
func (c *change) definedTables() string {
	if c.Tree.GetAlterTableStmt() != nil || c.Tree.GetCreateStmt() != nil || c.Tree.GetCreateSchemaStmt() != nil {
		return c.tableNames()
	}
	return ""
}

// copies returns what brings the other shards' descriptions up to date.
func (c *change) copies() (statements []shardwire.Statement) {
	if c.uncopied != "" {
		statements, c.uncopied = append(statements, privileged("copy_changes", c.uncopied)), ""
	}
	return statements
}

// newTypes returns the types whose OIDs on other shards are not known yet.
func (c *change) newTypes() (types []*catalog.Type) {
	for _, t := range c.after.Types() {
		if len(t.OIDs) == 0 {
			types = append(types, t)
		}
	}
	return types
}

func typeNames(types []*catalog.Type) (names []catalog.Name) {
	for _, t := range types {
		names = append(names, catalog.Name{Schema: t.Schema, Name: t.Name})
	}
	return names
}

// learnTypes records the OID that each of the other shards gave to each new type.
func (c *change) learnTypes(types []*catalog.Type, others []reply) error {
	byType := make([][]uint32, len(types))
	for i, t := range types {
		byType[i] = []uint32{t.OID}
	}
	for i, r := range others {
		var oids []uint32
		if json.Unmarshal([]byte(r.value()), &oids) != nil || len(oids) != len(types) || slices.Contains(oids, 0) {
			return sqlerr.New(sqlerr.CodeInternal, "shard %d lacks one of the types %v", i+1, typeNames(types))
		}
		for i, oid := range oids {
			byType[i] = append(byType[i], oid)
		}
	}
	replies, err := c.send(c.all(), privileged("store_type_oids", c.since(), asJSON(byType)))
	if err == nil {
		err = c.learn(replies[0][0].value())
	}
	c.uncopied = "" // each shard has stored them
	return err
}

func asJSON[T []catalog.Name | [][]uint32 | []tableLock | []string | []remaking | map[string]*string](value T) string {
	text, _ := json.Marshal(value) // cannot fail for these types
	return string(text)
}
