package plan

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan/confine"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// traits is what the functions in a part of a statement may do.
type traits struct {
	// varies says that two shards may get different results.
	varies bool
	// volatile says that it can be told how often it is evaluated.
	volatile bool
	// shardZero says that only shard 0 gets the right result, and oids that only it has the right object ids.
	shardZero, oids bool
	// catalogs says that a function reads rows on shard 0. Sequences and locks are outside snapshots, and do not count.
	catalogs bool
	// writes says that rows or the backend's state may change, and userCode that a user's function runs.
	writes, userCode bool
	// collates says that a function takes or gives a type that brings its own collation.
	collates bool
	// joinsCommit says that the result holds only if shard 0 stays up until the commit: a sequence's
	// value is given again if its advance is lost, and an advisory lock ends with its backend.
	joinsCommit bool
	// clock says that a function asks for the transaction's time.
	clock bool
	// revisitsTemporary says that a volatile function names a temporary table.
	revisitsTemporary bool
	// effects and footprint are those of all its functions, and kept what they use by the statement's snapshot.
	effects   catalog.Effects
	footprint catalog.Footprint
	kept      catalog.Footprint
	keyed     []keyedCall
	sets      []catalog.Setting
	refusal   error
}

// keyedCall is a call of a function that was declared to stay on one key's shard.
type keyedCall struct {
	// named says that an argument holds the key. It is key, unless the call leaves it out.
	named   bool
	key     *pg.Node
	keyType shardkey.Type
	// row says that the argument is a whole row.
	row bool
}

// column returns the column that gives the key, or nil.
func (k keyedCall) column(bound *scope.Statement) *scope.Column {
	if k.row {
		return bound.RowKey(k.key)
	}
	return bound.Columns[k.key.GetColumnRef()]
}

// movable reports whether the expression gives the same result wherever, and however often, it runs.
func (t traits) movable() bool { return !t.varies && !t.shardZero && !t.writes && t.keyed == nil }

// acts reports whether it matters how often, on which rows and in what order the expression runs.
func (t traits) acts() bool { return t.volatile || t.writes }

func (s source) traits(m proto.Message) traits {
	var t traits
	s.addUnnamed(&t, s.casts.unasked)
	tree.Walk(m, func(node *pg.Node) bool {
		for _, o := range routine.Operators(node) {
			s.addUnnamed(&t, s.catalog.OperatorFunctions(s.path, o.Schema, o.Name))
		}
		if routine.AsksSession(node) {
			t.clock, t.effects.Clock, t.effects.Session = true, true, true
		}
		t.effects.Role, t.effects.Asks = t.effects.Role || routine.AsksRole(node), t.effects.Asks.With(routine.SettingsAsked(node))
		switch n := node.Node.(type) {
		case *pg.Node_FuncCall:
			s.addCall(&t, n.FuncCall)
			if schema, name := tree.Name(n.FuncCall.Funcname); s.casts.all != nil && s.typeNamed(schema, name) != 0 {
				s.addUnnamed(&t, s.casts.all)
			}
		case *pg.Node_CallStmt:
			s.addCall(&t, n.CallStmt.Funccall)
		case *pg.Node_SqlvalueFunction:
			t.varies = t.varies || clockType(n.SqlvalueFunction) != ""
		case *pg.Node_AConst:
			t.varies = t.varies || s.times == nil && sqltext.IsClockLiteral(n.AConst.GetSval().GetSval())
		case *pg.Node_TypeCast:
			s.addUnnamed(&t, s.casts.all)
			_, name := tree.Name(n.TypeCast.TypeName.Names)
			if tree.Any(node, mentionsClock) {
				oid, builtin := builtinOID(name)
				t.varies = t.varies || builtin && s.catalog.ReadsClock(oid)
			}
			t.oids = t.oids || strings.HasPrefix(name, "reg") && name != "regconfig"
		}
		return true
	})
	return t
}

func (s source) addCall(t *traits, call *pg.FuncCall) {
	if err := s.checkCall(&pg.Node{Node: &pg.Node_FuncCall{FuncCall: call}}); err != nil {
		t.refusal = err
	}
	schema, name := tree.Name(call.Funcname)
	if s.needsSum(&pg.Node{Node: &pg.Node_FuncCall{FuncCall: call}}) {
		t.refusal = sqlerr.Unsupported("Call it in a select list, with one argument.", "this call of %s would see one shard", name)
	}
	if showsOwnServer(name, call) {
		t.varies, t.shardZero = true, true
	}
	for _, f := range s.catalog.Candidates(s.path, schema, name, len(call.Args)) {
		if s.callsFar && (f.Reach == catalog.OneKey || s.runAsQuery(&pg.Node{Node: &pg.Node_FuncCall{FuncCall: call}}) != nil) {
			f = s.catalog.AsCall(f)
		} else if s.callsFar && isSessionLock(&pg.Node{Node: &pg.Node_FuncCall{FuncCall: call}}) {
			f = s.asCalledLock(f)
		}
		s.addFunction(t, f)
		if f.Reach == catalog.OneKey {
			t.keyed = append(t.keyed, s.keyedCall(f, call))
		}
	}
}

var (
	// idFunctions are pure when PostgreSQL calls them for a type, but their results show the ids of users' types and enum values.
	idFunctions = []string{"hashenum", "hashenumextended", "hash_array", "hash_array_extended", "hash_record", "hash_record_extended", "array_send", "record_send"}
	// serverSettings differ between shards.
	serverSettings = []string{"port", "listen_addresses", "cluster_name"}
)

// showsOwnServer reports whether a call of a function that is classed as pure may still give each shard its own result.
func showsOwnServer(name string, call *pg.FuncCall) bool {
	if name == "current_setting" && len(call.Args) > 0 {
		setting, _ := valueOf(call.Args[0])
		return slices.Contains(serverSettings, strings.ToLower(setting.Text))
	}
	return slices.Contains(idFunctions, name)
}

// addUnnamed adds the functions behind operators or casts.
func (s source) addUnnamed(t *traits, functions []*catalog.Function) {
	for _, f := range functions {
		s.addFunction(t, f)
		if f.Reach == catalog.OneKey || f.Builtin() && f.Traces {
			t.refusal = sqlerr.Unsupported("Call the function by its name.", "%s cannot be called through an operator or cast", f.Name)
		}
	}
}

func (s source) addFunction(t *traits, f *catalog.Function) {
	t.effects.Add(f.Effects)
	t.footprint.Add(f.Footprint)
	if f.KeepsSnapshot() {
		t.kept.Add(f.Footprint)
	}
	t.varies = t.varies || f.Varies || f.Unordered
	t.volatile = t.volatile || f.Acts()
	t.writes = t.writes || f.Writes
	t.userCode = t.userCode || !f.Builtin()
	t.collates = t.collates || s.holdsCollation(f.Result) || slices.ContainsFunc(f.Types, s.holdsCollation)
	t.joinsCommit = t.joinsCommit || f.Draws || f.Holds
	t.clock = t.clock || f.Clock
	t.oids = t.oids || f.TakesIDs || slices.ContainsFunc(f.Arguments, func(a catalog.Argument) bool { return NamesObject(a.Type) })
	t.sets = catalog.AddSettings(t.sets, f.Sets)
	if s.catalog.NamesTemporary(f) {
		t.shardZero, t.revisitsTemporary = true, t.revisitsTemporary || f.Volatility == catalog.Volatile
	}
	if f.ReturnsCursor {
		t.refusal = sqlerr.Unsupported("Return the rows themselves, or use DECLARE.", "the cursor that %s returns could not be fetched", f.Name)
	}
	switch f.Reach {
	case catalog.ShardZero:
		t.shardZero = true
		t.catalogs = t.catalogs || !f.Builtin() || !f.Draws && !f.Holds
	case catalog.Unknown:
		t.refusal = f.Refusal()
	}
}

// casts are the functions of the users' casts that a statement may apply. Those that are unasked need no cast in the text.
type casts struct{ all, unasked []*catalog.Function }

// findCasts goes by the types of the statement's tables, defaults, functions and casts.
func (s source) findCasts(bound *scope.Statement) (found casts) {
	if !s.catalog.HasCasts() {
		return found
	}
	var types []uint32
	nodes := []*pg.Node{bound.Root.Node()}
	for _, table := range bound.Tables {
		if table.Relation == nil {
			continue
		}
		types = append(types, s.catalog.TypesIn([]*catalog.Relation{table.Relation}, nil)...)
		for i := range table.Relation.Columns {
			if table == table.Query.Target {
				nodes = append(nodes, s.defaultExpr(&table.Relation.Columns[i]))
			}
		}
	}
	tree.WalkAll(nodes, func(n *pg.Node) bool {
		call := cmp.Or(n.GetFuncCall(), n.GetCallStmt().GetFunccall())
		if names := slices.Concat(call.GetFuncname(), n.GetTypeCast().GetTypeName().GetNames()); names != nil {
			schema, name := tree.Name(names)
			types = append(types, s.typeNamed(schema, name))
			types = append(types, s.catalog.TypesIn(nil, s.catalog.Functions(s.path, schema, name))...)
		}
		return true
	})
	found.all, found.unasked = s.catalog.CastFunctions(types)
	return found
}

// checkSettings refuses code whose changes of settings the session could not take over.
func checkSettings(sets []catalog.Setting) error {
	if slices.ContainsFunc(sets, func(s catalog.Setting) bool {
		return s.Name == "" || slices.Contains(sets, catalog.Setting{Name: s.Name, Local: !s.Local})
	}) {
		return sqlerr.Unsupported("Give set_config a constant name and a constant is_local, or call it from the client.",
			"it is not known which settings this code changes, or for how long")
	}
	return nil
}

func (s source) keyedCall(f *catalog.Function, call *pg.FuncCall) keyedCall {
	if f.KeyArgument == 0 {
		return keyedCall{}
	}
	return keyedCall{true, confine.KeyOf(f, call), s.catalog.KeyType(f), s.catalog.KeyRow(f) != nil}
}

// relationNamed returns the relation that a string constant names, or nil.
func (s source) relationNamed(constant *pg.Node) *catalog.Relation {
	statements, err := sqltext.Parse("TABLE " + constant.GetAConst().GetSval().GetSval())
	if err != nil || len(statements[0].Stmt.GetSelectStmt().GetFromClause()) == 0 {
		return nil
	}
	v := statements[0].Stmt.GetSelectStmt().FromClause[0].GetRangeVar()
	return s.catalog.Relation(s.path, v.GetSchemaname(), v.GetRelname())
}
