package routine

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// SystemColumns are those that every table has, and that differ between the copies of a row.
var SystemColumns = []string{"ctid", "xmin", "xmax", "cmin", "cmax", "tableoid"}

// ddlVerbs are the first words of the statements that change the schema.
var ddlVerbs = []string{"create", "alter", "drop", "grant", "revoke", "comment", "refresh", "reindex", "cluster", "security", "reassign"}

func (c *Code) addStatement(node *pg.Node, step Step) {
	switch n := node.Node.(type) {
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt,
		*pg.Node_ExplainStmt:
	case *pg.Node_VariableShowStmt:
		c.noteShow(n.VariableShowStmt)
	case *pg.Node_CallStmt, *pg.Node_VacuumStmt:
		c.Writes = true
	case *pg.Node_ConstraintsSetStmt:
		c.Writes, c.SetsConstraints, c.constraints = true, true, append(c.constraints, step.SQL)
	case *pg.Node_LockStmt:
		c.Writes, c.LocksTables = true, true
	case *pg.Node_TruncateStmt:
		c.LocksTables = true
		for _, table := range n.TruncateStmt.Relations {
			c.change(table.GetRangeVar())
			c.Tables[len(c.Tables)-1].Cascades = n.TruncateStmt.Behavior == pg.DropBehavior_DROP_CASCADE
		}
	case *pg.Node_VariableSetStmt:
		c.noteSet(n.VariableSetStmt)
	case *pg.Node_NotifyStmt:
		c.Writes, c.notifies = true, append(c.notifies, step.SQL)
	case *pg.Node_ListenStmt, *pg.Node_UnlistenStmt:
		c.Unshared = "runs LISTEN or UNLISTEN"
	case *pg.Node_PrepareStmt, *pg.Node_DeallocateStmt, *pg.Node_DiscardStmt:
		c.Unshared = "changes the session's prepared statements"
	default:
		c.addOther(step.SQL)
		return
	}
	c.addTree(node, step)
}

// addOther covers DDL, and the statements that nothing is known of. DDL runs no query here, since shards refuse CREATE TABLE AS in code.
func (c *Code) addOther(sql string) {
	words, _ := Words(sql)
	if !slices.ContainsFunc(ddlVerbs, At(words, 0).Is) {
		c.mayDoAnything("runs " + strings.ToUpper(At(words, 0).Text))
		return
	}
	c.DDL, c.Writes, c.ddl = true, true, append(c.ddl, sql)
}

// Condition reads the WHEN clause of a CREATE TRIGGER.
func Condition(definition string) *Code {
	c := &Code{}
	parsed, err := sqltext.Parse(definition)
	if err != nil {
		c.unreadable(err)
		return c
	}
	for _, s := range parsed {
		c.addTree(s.Stmt.GetCreateTrigStmt().GetWhenClause(), Step{})
	}
	return c
}

func (c *Code) addTree(root *pg.Node, step Step) {
	c.scalars = functionSources(root)
	times := clockReader{Code: c, step: step, seen: map[*pg.A_Const]bool{}}
	if step.Query {
		times.noteLabels(root.GetSelectStmt())
	}
	earlier, excludes := len(c.Tables), false
	var own, aliases, locked []string
	walk(root.ProtoReflect(), func(m proto.Message) {
		c.note(m)
		c.Values.note(m)
		times.note(m)
		switch n := m.(type) {
		case *pg.CommonTableExpr:
			own = append(own, n.Ctename)
		case *pg.Alias:
			aliases = append(aliases, n.Aliasname)
		case *pg.LockStmt:
			excludes = true
		case *pg.LockingClause:
			for _, name := range n.LockedRels {
				locked = append(locked, name.GetRangeVar().GetRelname())
			}
			excludes = excludes || n.Strength == pg.LockClauseStrength_LCS_FORUPDATE
		case *pg.String:
			step.Names = append(step.Names, n.Sval)
		case *pg.RangeVar:
			step.Names = append(step.Names, n.Relname)
		}
	})
	for i := earlier; i < len(c.Tables); i++ {
		t := &c.Tables[i]
		t.Excludes, t.Defined = excludes, t.Name.Name == "sluice_answer" || slices.Contains(own, t.Name.Name) ||
			slices.Contains(aliases, t.Name.Name) && slices.Contains(locked, t.Name.Name)
	}
	slices.Sort(step.Names)
	step.Names = slices.Clone(slices.Compact(step.Names))
	c.Steps = append(c.Steps, step)
}

// functionSources returns the names of the functions in FROM whose columns the statement does not define.
func functionSources(root *pg.Node) (names []string) {
	walk(root.ProtoReflect(), func(m proto.Message) {
		if f, ok := m.(*pg.RangeFunction); ok && f.Coldeflist == nil && !f.Ordinality && len(f.Alias.GetColnames()) < 2 {
			call := f.Functions[0].GetList().Items[0]
			names = append(names, cmp.Or(f.Alias.GetAliasname(), tree.ColumnName(&pg.ResTarget{Val: call})))
		}
	})
	return names
}

// walk visits every message of a tree, parents first, but not the values of constants.
func walk(m protoreflect.Message, visit func(proto.Message)) {
	visit(m.Interface())
	if _, constant := m.Interface().(*pg.A_Const); constant {
		return
	}
	fields := m.Descriptor().Fields()
	if node, ok := m.Interface().(*pg.Node); ok {
		if node.GetNode() != nil {
			walk(m.Get(m.WhichOneof(m.Descriptor().Oneofs().Get(0))).Message(), visit)
		}
		return
	}
	for i := range fields.Len() {
		switch field := fields.Get(i); {
		case field.Message() == nil || !m.Has(field):
		case field.IsList():
			list := m.Get(field).List()
			for n := range list.Len() {
				walk(list.Get(n).Message(), visit)
			}
		default:
			walk(m.Get(field).Message(), visit)
		}
	}
}

func (c *Code) note(m proto.Message) {
	switch n := m.(type) {
	case *pg.RangeVar:
		if n != c.unread {
			c.Tables = append(c.Tables, Table{Name: Name{n.Schemaname, n.Relname}})
		}
	case *pg.InsertStmt:
		inserted := c.insert(n.Relation, n.Cols, n.SelectStmt)
		inserted.Insertion, inserted.Conflict = InsertionOf(n), ConflictOf(n)
		if n.OnConflictClause == nil {
			c.unread = n.Relation
		} else {
			c.change(n.Relation, n.OnConflictClause.TargetList...).Locked = n.OnConflictClause.WhereClause != nil
		}
	case *pg.UpdateStmt:
		c.change(n.Relation, n.TargetList...)
	case *pg.DeleteStmt:
		c.change(n.Relation).Deleted = true
	case *pg.MergeStmt:
		var assigned []*pg.Node
		for _, item := range n.MergeWhenClauses {
			if when := item.GetMergeWhenClause(); when.CommandType == pg.CmdType_CMD_UPDATE {
				assigned = append(assigned, when.TargetList...)
			}
		}
		c.change(n.Relation, assigned...).Deleted = true
		for _, item := range n.MergeWhenClauses {
			if when := item.GetMergeWhenClause(); when.CommandType == pg.CmdType_CMD_INSERT {
				c.insert(n.Relation, when.TargetList, item)
			}
		}
	case *pg.SelectStmt:
		c.Unordered = c.Unordered || n.LimitCount != nil && n.SortClause == nil && n.WhereClause == nil
	case *pg.SetToDefault:
		c.SetsDefault = true
	case *pg.IntoClause:
		c.DDL, c.Writes = true, true
	case *pg.LockingClause:
		c.Writes, c.LocksRows = true, true
	case *pg.FuncCall:
		c.noteCall(n)
	case *pg.ColumnRef:
		c.SystemColumns = c.SystemColumns || slices.Contains(SystemColumns, nameOf(n.Fields).Name)
		c.noteFields(n.Fields[1:], !slices.Contains(c.scalars, nameOf(n.Fields).Schema))
	case *pg.A_Indirection:
		c.noteFields(n.Indirection, false)
	case *pg.Node:
		c.AsksSession = c.AsksSession || AsksSession(n)
		c.AsksRole, c.Asks = c.AsksRole || AsksRole(n), c.Asks.With(SettingsAsked(n))
		for _, operator := range Operators(n) {
			c.Operators = add(c.Operators, operator)
		}
	case *pg.TypeCast:
		c.NumbersObjects = c.NumbersObjects || c.numbersObject(n)
	case *pg.TypeName:
		c.Types = add(c.Types, nameOf(n.Names))
	case *pg.RangeTableSample:
		c.Samples = add(c.Samples, nameOf(n.Method).Name)
	case *pg.SQLValueFunction:
		c.ClockKeywords = c.ClockKeywords || n.Op <= pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N
	}
}

// Operators returns the operators that PostgreSQL looks up by name for one node.
func Operators(node *pg.Node) []Name {
	equals := []Name{{Name: "="}}
	switch n := node.GetNode().(type) {
	case *pg.Node_AExpr:
		if name := nameOf(n.AExpr.Name); !strings.Contains(name.Name, "BETWEEN") {
			return []Name{name}
		}
		return []Name{{Name: "<"}, {Name: "<="}, {Name: ">"}, {Name: ">="}}
	case *pg.Node_SubLink:
		if n.SubLink.OperName != nil {
			return []Name{nameOf(n.SubLink.OperName)}
		} else if n.SubLink.Testexpr != nil {
			return equals
		}
	case *pg.Node_CaseExpr:
		if n.CaseExpr.Arg != nil {
			return equals
		}
	case *pg.Node_JoinExpr:
		if n.JoinExpr.IsNatural || n.JoinExpr.UsingClause != nil {
			return equals
		}
	}
	return nil
}

func add[T comparable](list []T, item T) []T {
	if slices.Contains(list, item) {
		return list
	}
	return append(list, item)
}

func nameOf(parts []*pg.Node) (name Name) {
	for _, part := range parts {
		name = Name{name.Name, part.GetString_().GetSval()}
	}
	return name
}

func (c *Code) change(table *pg.RangeVar, assigned ...*pg.Node) *Table {
	c.Writes = true
	t := Table{Name: Name{table.Schemaname, table.Relname}, Written: true}
	for _, column := range assigned {
		t.Assigned = append(t.Assigned, column.GetResTarget().GetName())
	}
	c.Tables = append(c.Tables, t)
	return &c.Tables[len(c.Tables)-1]
}

func (c *Code) insert(table *pg.RangeVar, columns []*pg.Node, values *pg.Node) *Table {
	t := Table{Name: Name{table.Schemaname, table.Relname}, Written: true, Inserted: true}
	for _, column := range columns {
		t.Given = append(t.Given, column.GetResTarget().Name)
	}
	walk(values.ProtoReflect(), func(m proto.Message) {
		if _, isDefault := m.(*pg.SetToDefault); isDefault {
			t.Given = nil
		}
	})
	c.Writes, c.Tables = true, append(c.Tables, t)
	return &c.Tables[len(c.Tables)-1]
}

func (c *Code) noteFields(fields []*pg.Node, ofRow bool) {
	for _, field := range fields {
		if name := field.GetString_(); name != nil {
			c.Calls = add(c.Calls, Call{Name: Name{Name: name.Sval}, Arguments: 1, Field: true, OfRow: ofRow})
		}
	}
}

var listingAggregates = []string{"array_agg", "string_agg", "json_agg", "jsonb_agg", "json_object_agg", "xmlagg"}

func (c *Code) noteCall(call *pg.FuncCall) {
	name := nameOf(call.Funcname)
	c.Calls = add(c.Calls, Call{Name: name, Arguments: len(call.Args)})
	c.Unordered = c.Unordered || slices.Contains(listingAggregates, name.Name) && call.AggOrder == nil && !call.AggDistinct
	if name.Name == "currval" || name.Name == "lastval" {
		c.Recalls = add(c.Recalls, recallOf(call))
	}
	if name.Name != "set_config" || name.Schema != "" && name.Schema != "pg_catalog" {
		return
	}
	if len(call.Args) == 3 {
		local, known := truth(constantOf(call.Args[2]))
		if which := constantOf(call.Args[0]).GetSval(); which != nil && known {
			c.addSetting(which.Sval, local)
			return
		}
	}
	c.Sets = add(c.Sets, Setting{})
}

// constantOf returns the constant that an expression is, perhaps in a cast, or nil.
func constantOf(n *pg.Node) *pg.A_Const {
	if cast := n.GetTypeCast(); cast != nil && cast.TypeName.Typmods == nil {
		n = cast.Arg
	}
	return n.GetAConst()
}

func truth(constant *pg.A_Const) (value, known bool) {
	if b := constant.GetBoolval(); b != nil {
		return b.Boolval, true
	}
	text := strings.ToLower(constant.GetSval().GetSval())
	value = text == "t" || text == "true"
	return value, value || text == "f" || text == "false"
}

func (c *Code) noteSet(set *pg.VariableSetStmt) {
	c.Writes = true
	switch {
	case set.Kind == pg.VariableSetKind_VAR_SET_MULTI && set.Name == "TRANSACTION":
		if slices.ContainsFunc(set.Args, func(mode *pg.Node) bool { return mode.GetDefElem().GetDefname() == readOnlyMode }) {
			c.addSetting(readOnlyMode, true)
		}
	case set.Kind == pg.VariableSetKind_VAR_SET_MULTI:
		c.Sets = add(c.Sets, Setting{})
	default:
		c.addSetting(set.Name, set.IsLocal)
	}
}

const readOnlyMode = "transaction_read_only"

func (c *Code) addSetting(name string, local bool) {
	name = strings.ToLower(name)
	c.Sets = add(c.Sets, Setting{name, local || name == readOnlyMode})
}

var (
	// ddlText matches the start of one statement of DDL.
	ddlText    = regexp.MustCompile(`(?i)^(\s|--[^\n\r]*[\n\r])*(alter|create|drop|grant|revoke|comment)\s[^;]*;?\s*$`)
	notifyText = regexp.MustCompile(`(?i)^\s*(notify|listen)\s`)
)

const runTimeSQL = "runs SQL that is only known at run time"

// addExecute reads EXECUTE, given a SELECT of its string. All that can be told is whether the string starts as DDL does.
func (c *Code) addExecute(sql string) {
	c.add(sql)
	var start *pg.Node
	if parsed, err := sqltext.Parse(sql); err == nil && len(parsed[0].Stmt.GetSelectStmt().GetTargetList()) == 1 {
		start = parsed[0].Stmt.GetSelectStmt().TargetList[0].GetResTarget().Val
	}
	for nameOf(start.GetAExpr().GetName()).Name == "||" {
		start = start.GetAExpr().Lexpr
	}
	if call := start.GetFuncCall(); nameOf(call.GetFuncname()).Name == "format" && len(call.Args) > 0 {
		start = call.Args[0]
	}
	switch text := constantOf(start).GetSval().GetSval(); {
	case ddlText.MatchString(text):
		c.DDL, c.Writes = true, true
	case notifyText.MatchString(text):
		c.Unshared = "runs NOTIFY or LISTEN through EXECUTE"
	default:
		c.mayDoAnything(runTimeSQL)
	}
}
