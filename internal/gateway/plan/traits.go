package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/confine"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/gateway/plan/tree"
	"github.com/sluicedb/sluice/internal/gateway/sqltext"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// traits is what the functions in a part of a statement may do.
type traits struct {
	// varies says that two shards may get different results.
	varies bool
	// volatile says that PostgreSQL evaluates it anew each time that it is reached.
	volatile bool
	// shardZero says that only shard 0 gets the right result, and oids that only it has the right object ids.
	shardZero, oids bool
	// catalogs says that a function reads rows on shard 0. Sequences and locks are outside snapshots, and do not count.
	catalogs bool
	// writes says that rows or the backend's state may change, and userCode that a user's function runs.
	writes, userCode bool
	// joinsCommit says that the result holds only if shard 0 stays up until the commit: a sequence's
	// value is given again if its advance is lost, and an advisory lock ends with its backend.
	joinsCommit bool
	// clock says that a function asks for the transaction's time.
	clock   bool
	keyed   []keyedCall
	sets    []catalog.Setting
	refusal error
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
	tree.Walk(m, func(node *pg.Node) bool {
		switch n := node.Node.(type) {
		case *pg.Node_FuncCall:
			s.addCall(&t, n.FuncCall)
		case *pg.Node_CallStmt:
			s.addCall(&t, n.CallStmt.Funccall)
		case *pg.Node_SqlvalueFunction:
			t.varies = t.varies || clockType(n.SqlvalueFunction) != ""
		case *pg.Node_AConst:
			t.varies = t.varies || sqltext.IsClockLiteral(n.AConst.GetSval().GetSval())
		case *pg.Node_TypeCast:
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
	joinsCommit := name == "nextval" || strings.Contains(name, "_advisory_xact_")
	t.joinsCommit = t.joinsCommit || joinsCommit
	for _, f := range s.catalog.Functions(s.path, schema, name) {
		if !f.Takes(len(call.Args)) {
			continue
		}
		t.varies, t.writes, t.userCode = t.varies || f.Varies, t.writes || f.Writes, t.userCode || !f.Builtin()
		t.volatile = t.volatile || f.Volatility == catalog.Volatile
		t.clock, t.sets = t.clock || f.Clock, catalog.AddSettings(t.sets, f.Sets)
		t.shardZero = t.shardZero || s.catalog.NamesTemporary(f)
		if f.ReturnsCursor {
			t.refusal = sqlerr.Unsupported("Return the rows themselves, or use DECLARE.", "the cursor that %s returns could not be fetched", name)
		}
		switch f.Reach {
		case catalog.ShardZero:
			t.shardZero, t.catalogs = true, t.catalogs || !joinsCommit
		case catalog.OneKey:
			t.keyed = append(t.keyed, s.keyedCall(f, call))
		case catalog.Unknown:
			t.refusal = f.Refusal()
		}
	}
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

func (s source) interleaves(c *catalog.Column) bool {
	sequence := s.catalog.RelationByOID(c.Sequence)
	return sequence != nil && sequence.Interleaved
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
