package plan

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// gatewayFunctions has the number of arguments of each function that a Call can name.
var gatewayFunctions = map[string]int{
	"transaction_id": 0, "transaction_outcome": 1, "cancel_session": 1, "terminate_session": 1, "unlock_all": 0, "reset_statements": 0, "reset_tables": 0,
}

// signalFunctions are PostgreSQL's names for some of them. Pools call the last to reset a session.
var signalFunctions = map[string]string{
	"pg_stat_reset": "reset_tables", "pg_cancel_backend": "cancel_session", "pg_terminate_backend": "terminate_session", "pg_advisory_unlock_all": "unlock_all",
}

func (s source) changesSchema(n *pg.Node) bool {
	schema, name := tree.Name(n.GetFuncCall().GetFuncname())
	return (tree.Builtin(n) != "" || schema == "sluice") && catalog.Declares(schema, name) || s.holdsDDL(n.GetFuncCall())
}

func (s source) holdsDDL(call *pg.FuncCall) bool {
	if call == nil {
		return false
	}
	schema, name := tree.Name(call.Funcname)
	return slices.ContainsFunc(s.catalog.Functions(s.path, schema, name), func(f *catalog.Function) bool { return f.ChangesSchema })
}

// dumpSetting is how pg_dump makes a setting that older servers lack.
var dumpSetting = regexp.MustCompile(`^SELECT set_config\(name, ('[a-z, -]*'), false\) FROM pg_settings WHERE name = 'restrict_nonsystem_relation_kind';?$`)

// specialSelect recognises the SELECTs that are not queries of shards. It returns nil for the others.
func (s source) specialSelect(node *pg.Node) (Statement, error) {
	q := node.GetSelectStmt()
	first := q
	for first.Larg != nil {
		first = first.Larg
	}
	bare := tree.Equal(node, tree.Node(tree.Query(q.TargetList)), nil) && len(q.TargetList) > 0
	if first.IntoClause != nil || tree.Any(node, s.changesSchema) {
		ddl, err := s.ddlWithCode(node)
		if bare && len(q.TargetList) == 1 && s.changesSchema(q.TargetList[0].GetResTarget().Val) {
			ddl.Call = q.TargetList[0].GetResTarget().Val.GetFuncCall()
		}
		return ddl, err
	}
	if len(q.FromClause) == 1 {
		v := q.FromClause[0].GetRangeVar()
		if isGatewayView(v) && v.Alias == nil && tree.Equal(node, tree.Node(tree.Select("SELECT * FROM sluice."+v.Relname)), nil) {
			return &View{v.Relname}, nil
		}
	}
	if call := dumpSetting.FindStringSubmatch(s.sql); call != nil {
		return setConfig(tree.Select("SELECT set_config('restrict_nonsystem_relation_kind', " + call[1] + ", false)"))
	}
	if statement, err := setConfig(q); statement != nil || err != nil {
		return statement, err
	}
	if !bare {
		return nil, nil
	}
	target := q.TargetList[0].GetResTarget()
	if lock, err := advisoryLock(tree.Builtin(target.Val), target); len(q.TargetList) == 1 && err != nil {
		return nil, err
	} else if len(q.TargetList) == 1 && lock != nil {
		return lock, nil
	}
	name := gatewayFunction(target.Val)
	args, ok := argumentValues(target.Val)
	if name == "" || !ok || len(q.TargetList) > 1 || signalsSession(target.Val) && len(args) != 1 {
		return nil, nil
	}
	if len(args) != gatewayFunctions[name] {
		return nil, sqlerr.New("42883", "function sluice.%s takes %d arguments", name, gatewayFunctions[name])
	}
	return &Call{name, tree.ColumnName(target), args}, nil
}

func isGatewayView(v *pg.RangeVar) bool {
	if v.GetRelname() == PreparedStatements {
		return v.Schemaname == "" || v.Schemaname == "pg_catalog"
	}
	return v.GetSchemaname() == "sluice" && Views[v.Relname] != nil
}

func gatewayFunction(n *pg.Node) string {
	schema, name := tree.Name(n.GetFuncCall().GetFuncname())
	if _, ok := gatewayFunctions[name]; ok && schema == "sluice" {
		return name
	}
	return signalFunctions[tree.Builtin(n)]
}

// signalsSession reports whether n calls one of those that shard 0 can run too.
func signalsSession(n *pg.Node) bool {
	name := tree.Builtin(n)
	return name == "pg_cancel_backend" || name == "pg_terminate_backend"
}

func argumentValues(call *pg.Node) ([]physical.Value, bool) {
	var values []physical.Value
	for _, arg := range call.GetFuncCall().GetArgs() {
		v, ok := valueOf(arg)
		if !ok {
			return nil, false
		}
		values = append(values, v)
	}
	return values, true
}

// checkCall refuses the built-in functions that cannot work on shared backends.
func (s source) checkCall(n *pg.Node) error {
	name := tree.Builtin(n)
	switch {
	case name == "set_config", gatewayFunction(n) != "" && !signalsSession(n), s.changesSchema(n):
		_, name = tree.Name(n.GetFuncCall().Funcname)
		return sqlerr.Unsupported("Call it in a SELECT of its own, with constants or parameters as arguments.", "%s cannot be part of a larger statement", name)
	case strings.Contains(name, "_advisory_") && !strings.Contains(name, "_xact_") && (!s.callsFar || !isSessionLock(n)):
		return sqlerr.Unsupported("Call it in a SELECT of its own, or use pg_advisory_xact_lock.", "%s cannot be part of a larger statement", name)
	case name == "setseed":
		return sqlerr.Unsupported("Derive values from a hash, such as hashint8(id).", "setseed is not supported, because sessions share backends")
	case name == "pg_export_snapshot":
		return errSharedSnapshot
	case s.catalog.SharesSequences && (name == "lastval" || name == "currval" && !s.namesPlainSequence(n.GetFuncCall().Args)):
		return ErrRecalls
	}
	return nil
}

var errSharedSnapshot = sqlerr.Unsupported("Read everything in one transaction; run pg_dump without --jobs.", "snapshots cannot be shared between sessions")

// namesPlainSequence reports whether currval's argument is surely a sequence of shard 0 alone.
func (s source) namesPlainSequence(args []*pg.Node) bool {
	r := SequenceOf(s.catalog, s.path, args)
	return r != nil && !r.Shared
}
