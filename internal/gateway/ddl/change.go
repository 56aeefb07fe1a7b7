package ddl

import (
	"cmp"
	"encoding/json"
	"slices"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog"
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
	// ownBodies undo what bindBuilt did to functions.
	ownBodies []shardwire.Statement
	// settings names those that its code may set.
	settings []string
	// notes are shard 0's, if the statement is one that takes any.
	notes notes
	// makesShell says that the statement creates its table or materialized view without rows.
	makesShell bool
	// scope, if set, is what the statement may change, where its tree does not tell.
	scope         string
	messages, tag []byte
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
	c.messages, c.tag = append(c.messages, c.withoutSkipped(r.messages)...), r.tag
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
	begin := privileged("begin_change", string(k), c.tableDefinition())
	end := append(slices.Clone(c.ownBodies), privileged("reconcile"), privileged("end_change"), privileged("revived_copies"))
	ownAt := 1 + c.answered
	noted := k == block || c.mayFill()
	if noted {
		onFirst, ownAt = c.noting(onFirst, ""), ownAt+1
	}
	var own, revived reply
	err := c.runFirst(slices.Concat([]shardwire.Statement{begin}, onFirst, end, []shardwire.Statement{c.describe()}), func(replies [][]reply) (err error) {
		own, revived = replies[ownAt][0], replies[len(replies)-2][0]
		if noted {
			if c.notes, err = readNotes(replies[len(onFirst)][0]); err != nil {
				return err
			}
		}
		return c.learn(replies[len(replies)-1][0])
	})
	if err != nil {
		return err
	}
	if c.after.Shards != len(c.all()) { // a shard that missed a change would never serve again
		return sqlerr.New(sqlerr.CodeRestart, "restart transaction: a shard has been split")
	}
	if len(onFirst) > 0 {
		c.messages, c.tag = append(c.messages, own.messages...), own.tag
	}
	if err := c.check(); err != nil {
		return err
	}
	if c.stage == rehearsing {
		return errRehearsed
	}
	var rest []shardwire.Statement
	switch {
	case k == block:
		if err := c.followBlock(begin, onOthers); err != nil {
			return err
		}
	case c.notes.Series != "":
		if _, err := c.follow(begin, onOthers); err != nil {
			return err
		}
	case noted:
		rest = append([]shardwire.Statement{begin}, c.noting(onOthers, "")...)
	default:
		rest = append([]shardwire.Statement{begin}, onOthers...)
	}
	types, revivedAt := c.newTypes(), len(rest)+len(end)-1
	if rest = slices.Concat(rest, end, c.copies()); types != nil {
		rest = append(rest, privileged("type_oids", asJSON(typeNames(types))))
	}
	replies, err := c.send(c.others(), rest...)
	if err != nil {
		return err
	}
	if types != nil {
		if err := c.learnTypes(types, replies[len(replies)-1]); err != nil {
			return err
		}
	}
	if err := c.retireRevived(append([]reply{revived}, replies[revivedAt]...)); err != nil {
		return err
	}
	for _, step := range []func() error{c.alignCopiedIndexes, c.checkAttachedIndexes, c.alignKeyIndexes, c.checkLookups, c.declareExtent,
		c.replaceRows, c.repair, c.keepDerived, c.keepGlobalKeys, c.dropSwapped, c.forgetHalves} {
		if err := step(); err != nil {
			return err
		}
	}
	return c.do(c.others(), c.copies()...)
}

// tableDefinition returns the statement's text if it may change or copy identity columns.
func (c *change) tableDefinition() string {
	if c.Tree.GetAlterTableStmt() != nil || c.Tree.GetCreateStmt() != nil || c.Tree.GetCreateSchemaStmt() != nil {
		return c.SQL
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

func (c *change) describe() shardwire.Statement {
	return privileged("describe_changes", c.since(), cmp.Or(c.scope, scope(c.Tree)))
}

// learn reads the changes that shard 0 described.
func (c *change) learn(changes reply) error {
	after, err := c.before.Apply([]byte(changes.value()), true)
	if err == nil {
		c.after, c.uncopied = after, changes.value()
	}
	return err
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
	r, err := c.ask(privileged("store_type_oids", c.since(), asJSON(byType)))
	if err != nil {
		return err
	}
	return c.learn(r)
}

func asJSON[T []catalog.Name | [][]uint32 | []tableLock | []string | []remaking | map[string]*string](value T) string {
	text, _ := json.Marshal(value) // cannot fail for these types
	return string(text)
}
