package catalog

import (
	"maps"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// Effects is what code may do besides giving a result. The zero value is a pure function's.
type Effects struct {
	// Writes says that it may write or lock rows, or change the session's state.
	Writes bool
	// Stores says that it may commit something that is in no table: a notification, or a change of a large object.
	Stores bool
	// StoresEarly says that it may call a function that is not VOLATILE and yet leaves something to commit. PostgreSQL may call that while it plans.
	StoresEarly bool
	// Notifies says that this may be a notification.
	Notifies bool
	// Signals says that it may cancel or end a session.
	Signals bool
	// Varies says that shards may give different results for the same arguments, as for random().
	Varies bool
	// Unordered says that they may for going by the order of a reference table's rows, which is each copy's own.
	Unordered bool
	// Clock says that it may ask for the transaction's time, which the shard must then be told.
	Clock bool
	// Session says that it may ask for what only the gateway knows of the session. That is told with the Clock.
	Session bool
	// Query says that this may be the client's text, by a call of current_query.
	Query bool
	// Position says that it may be the change feed's position.
	Position bool
	// Role says that it may read the current role or its rights, other than in a stored function.
	Role bool
	// Asks are the settings that its result may depend on.
	Asks routine.SettingNames
	// Absent are the tables that it names outside its calls, and that do not exist.
	Absent AbsentTables
	// Awaits are such tables that a trigger calls for while they exist. Unless CallsAlways, it makes no other Calls.
	Awaits AbsentTables
	// Draws says that it may call nextval or setval, and Recalls currval or lastval.
	Draws, Recalls bool
	// Resets says that it may call setval.
	Resets bool
	// RecallsShared says that stored code may do the latter for a sequence that several shards draw from.
	RecallsShared bool
	// Holds says that it may take a lock that is on no row, and that lasts only as long as the shard's branch.
	Holds bool
	// Excludes says that this may be a lock on a whole table.
	Excludes bool
	// Catches says that it has an exception handler, whose rollback gives up locks. BuildsLock says that its dynamic SQL may be LOCK or TRUNCATE.
	Catches, BuildsLock bool
	// Traces says that it may leave something on its backend that outlasts the transaction.
	Traces bool
	// Unread says that its backend may run SQL which the gateway has never read, such as DEALLOCATE.
	Unread bool
	// Unbounded says that it may use or lock something that no Footprint can list, and AnyTable that this may be any table.
	Unbounded, AnyTable bool
	// Notices says that it may send the client messages.
	Notices bool
	// Code says that it runs a stored function.
	Code bool
	// Rereads says that this may be a volatile one that uses rows, each of whose queries takes a snapshot at READ COMMITTED.
	Rereads bool
	// Sleeps says that it may call pg_sleep or its kin, as code does that waits for a commit.
	Sleeps bool
	// TakesCursor says that it may call a function with a refcursor among its arguments.
	TakesCursor bool
	// Folds says that it may call a function that is declared IMMUTABLE and is not, whose result a plan would keep.
	Folds bool
	// SetsRole says that it may call a function whose SET clause changes the role.
	SetsRole bool
	// SetsConstraints says that it may run SET CONSTRAINTS.
	SetsConstraints bool
	// Calls says that it may call back to the gateway, and CallsSteadily that it may do so by its caller's snapshot.
	Calls, CallsSteadily, CallsAlways bool
	// NeedsAnswers says that some of those calls cannot be posted.
	NeedsAnswers bool
	// CallsAnything says that the text of some call is known only at run time.
	CallsAnything bool
	// Defers says that it may leave a trigger to the commit, and CallsDefer that its calls may.
	Defers, CallsDefer bool
	// Turns says that it may leave a trigger or a check that must wait for its turn among those of other shards.
	Turns bool
}

// Add widens e to cover other too.
func (e *Effects) Add(other Effects) {
	e.Writes = e.Writes || other.Writes
	e.Stores = e.Stores || other.Stores
	e.StoresEarly = e.StoresEarly || other.StoresEarly
	e.Notifies = e.Notifies || other.Notifies
	e.Signals = e.Signals || other.Signals
	e.Varies = e.Varies || other.Varies
	e.Unordered = e.Unordered || other.Unordered
	e.Clock = e.Clock || other.Clock
	e.Session = e.Session || other.Session
	e.Query = e.Query || other.Query
	e.Position = e.Position || other.Position
	e.Role = e.Role || other.Role
	e.Asks = e.Asks.With(other.Asks)
	e.Absent = e.Absent.with(other.Absent)
	e.Awaits = e.Awaits.with(other.Awaits)
	e.Draws = e.Draws || other.Draws
	e.Resets = e.Resets || other.Resets
	e.Recalls = e.Recalls || other.Recalls
	e.RecallsShared = e.RecallsShared || other.RecallsShared
	e.Holds = e.Holds || other.Holds
	e.Excludes = e.Excludes || other.Excludes
	e.Catches = e.Catches || other.Catches
	e.BuildsLock = e.BuildsLock || other.BuildsLock
	e.Traces = e.Traces || other.Traces
	e.Unread = e.Unread || other.Unread
	e.Unbounded = e.Unbounded || other.Unbounded
	e.AnyTable = e.AnyTable || other.AnyTable
	e.Notices = e.Notices || other.Notices
	e.Code = e.Code || other.Code
	e.Rereads = e.Rereads || other.Rereads
	e.Sleeps = e.Sleeps || other.Sleeps
	e.TakesCursor = e.TakesCursor || other.TakesCursor
	e.Folds = e.Folds || other.Folds
	e.SetsRole = e.SetsRole || other.SetsRole
	e.SetsConstraints = e.SetsConstraints || other.SetsConstraints
	e.Calls = e.Calls || other.Calls
	e.CallsAlways = e.CallsAlways || other.CallsAlways
	e.CallsSteadily = e.CallsSteadily || other.CallsSteadily
	e.NeedsAnswers = e.NeedsAnswers || other.NeedsAnswers
	e.CallsAnything = e.CallsAnything || other.CallsAnything
	e.Defers = e.Defers || other.Defers
	e.CallsDefer = e.CallsDefer || other.CallsDefer
	e.Turns = e.Turns || other.Turns
}

// WritesRows reports whether code with these effects and that footprint may change rows.
func (e Effects) WritesRows(footprint Footprint) bool {
	for _, touch := range footprint {
		if touch&Writes != 0 {
			return true
		}
	}
	return e.Writes && e.AnyTable
}

// ClaimShedLocks adds to an Access the locks that such code may take and give up again.
func (c *Catalog) ClaimShedLocks(a *shardwire.Access, e Effects, f Footprint) {
	if e.AnyTable {
		c.claimShedByCallees(a, e.Catches)
	}
	switch {
	case !e.Catches:
	case e.BuildsLock:
		a.Sheds = shardwire.AllTables
	case e.Excludes:
		a.Sheds.Add(c.shut(f))
	}
}

// shut returns the tables that code may lock whole. Shards know the holders of weak locks by each partition, and others by its root.
func (c *Catalog) shut(f Footprint) shardwire.Tables {
	tables := c.Tables(f, Shuts)
	for oid, touch := range f {
		if touch&Shuts != 0 {
			tables.Add(shardwire.Table(oid))
		}
	}
	return tables
}

// claimShedByCallees is for dynamic SQL. It may call any function, and the handler may be in that one or around it.
func (c *Catalog) claimShedByCallees(a *shardwire.Access, catches bool) {
	around := catches || slices.ContainsFunc(c.functions, func(f *Function) bool { return f.Catches && f.AnyTable })
	a.Waits |= shardwire.If(around, shardwire.Undoes)
	for _, f := range c.functions {
		a.Waits |= shardwire.If(f.Catches && f.Writes, shardwire.Undoes)
		if f.Excludes && (around || f.Catches) {
			a.Sheds.Add(c.shut(f.Footprint))
		}
	}
}

// Touch is a set of the ways to use a relation's rows.
type Touch uint16

// The ways to use rows. A check of a foreign key Refers to them. A write Seizes, Removes or Rekeys them as in shardwire.Access.
const (
	Reads Touch = 1 << iota
	Writes
	Locks
	Refers
	Seizes
	Removes
	Rekeys
	// Revisits marks the Reads of a volatile function, which see what the transaction has written since its statement began.
	Revisits
	// Claims is for an insert into a table that has GlobalKeys.
	Claims
	// CallReads and CallWrites are the uses of statements that code hands to the gateway.
	CallReads
	CallWrites
	// Shuts is for the tables that LOCK or TRUNCATE may name.
	Shuts
)

// Footprint has the relations that code may use, by OID.
type Footprint map[uint32]Touch

// Add widens f to cover other too.
func (f *Footprint) Add(other Footprint) {
	if *f == nil {
		*f = maps.Clone(other)
		return
	}
	for oid, touch := range other {
		(*f)[oid] |= touch
	}
}

// Setting is a setting that code may change.
type Setting = routine.Setting

// AddSettings returns the union of two lists, and leaves both as they are.
func AddSettings(have, more []Setting) []Setting {
	for _, s := range more {
		if !slices.Contains(have, s) {
			have = append(slices.Clip(have), s)
		}
	}
	return have
}

// ChangesCode reports whether a function of an older catalog may now do other things, or has to run elsewhere.
func (c *Catalog) ChangesCode(old *Catalog) bool {
	return c != old && slices.ContainsFunc(old.functions, func(then *Function) bool {
		now := c.FunctionByOID(then.OID)
		return now != nil && (now.Reach != then.Reach || now.KeyArgument != then.KeyArgument || now.Effects != then.Effects || !maps.Equal(now.Footprint, then.Footprint))
	})
}

// Tables returns those that a footprint uses in one of the given ways.
func (c *Catalog) Tables(f Footprint, ways Touch) (tables shardwire.Tables) {
	for oid, touch := range f {
		if touch&ways != 0 {
			tables.Add(c.Roots(oid))
		}
	}
	return tables
}

// Roots returns the tables at the top of a relation's tree, by which shards know it. There are several if it inherits from several.
// An heir also goes by itself, since its parent can be given another parent while it is being written.
func (c *Catalog) Roots(oid uint32) (tables shardwire.Tables) {
	r := c.RelationByOID(oid)
	if r == nil || r.Parent == 0 {
		return shardwire.Table(oid)
	}
	if parent := c.RelationByOID(r.Parent); parent == nil || !parent.Partitioned {
		tables = shardwire.Table(oid)
	}
	for _, parent := range r.OtherParents {
		tables.Add(c.Roots(parent))
	}
	return tables.With(c.Roots(r.Parent))
}
