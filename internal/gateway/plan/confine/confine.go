// Package confine proves that a function uses only rows of the shard that it runs on.
//
// A value is local if it is a shard key of that shard: the function's key argument, the key of a trigger's row, the key of
// any row that the function has read, or a variable that is never given anything else. Every statement must confine each
// distributed table to local values. A hidden trigger checks the shard of rows that triggers and declared functions
// insert, so only other functions need a proof for those.
//
// The proof errs only towards refusing. It reads no state but the catalog's.
package confine

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Prover implements catalog.Prover.
type Prover struct{}

// Function implements catalog.Prover.
func (Prover) Function(c *catalog.Catalog, f *catalog.Function, row *catalog.Relation) string {
	p := newProof(c, f, row)
	p.keysAreChecked = f.Declared || f.Trigger
	return p.checkSteps(p.Steps)
}

// Stores implements catalog.Prover.
func (Prover) Stores(c *catalog.Catalog, f *catalog.Function, row *catalog.Relation) string {
	p := newProof(c, f, row)
	return p.checkSteps(p.Steps)
}

func (p *proof) checkSteps(steps []routine.Step) string {
	if p.VariablesWin {
		return "lets variables hide columns"
	}
	for _, s := range steps {
		if why := p.check(s); why != "" {
			return why
		}
	}
	return ""
}

// Policy implements catalog.Prover.
func (Prover) Policy(c *catalog.Catalog, r *catalog.Relation, expression string) string {
	p := newProof(c, &catalog.Function{}, nil)
	bound := p.bind(fmt.Sprintf("SELECT FROM %s WHERE %s", r.QualifiedName(), expression), nil)
	if bound == nil {
		return "cannot be read"
	}
	own := bound.Root.Partition(bound.Root.Sources[0])
	for _, table := range bound.Tables {
		if table.Kind() != catalog.Reference && !own.Covers(table) {
			return "reads " + table.Table.Relname + ", whose rows may be on another shard"
		}
	}
	return p.checkCalls(bound, nil)
}

type variable = routine.Variable

type proof struct {
	*routine.Code
	// declared has the first word of the type of each declared variable.
	declared map[string][]string
	catalog  *catalog.Catalog
	function *catalog.Function
	// row is the table of which the function is a trigger, or nil.
	row *catalog.Relation
	// keysAreChecked says that the keys which it stores are left to the hidden trigger.
	keysAreChecked bool
	// assumed are the variables whose proof is under way.
	assumed map[variable]*assumption
	// effort counts the assignments looked at.
	effort int
}

func newProof(c *catalog.Catalog, f *catalog.Function, row *catalog.Relation) *proof {
	p := &proof{Code: cmp.Or(f.Body(), &routine.Code{}), catalog: c, function: f, row: row, declared: map[string][]string{}, assumed: map[variable]*assumption{}}
	for name, types := range p.Variables {
		for _, t := range types {
			p.declared[name] = append(p.declared[name], routine.At(typeWords(t), 0).Text)
		}
	}
	return p
}

// bind returns nil for anything but one query, write or CALL. The planner's walks expect trees that PostgreSQL accepts.
func (p *proof) bind(sql string, path catalog.Path) *scope.Statement {
	return p.bindNode(routine.Statement(sql), path)
}

func (p *proof) bindNode(node *pg.Node, path catalog.Path) (bound *scope.Statement) {
	defer func() {
		if recover() != nil {
			bound = nil
		}
	}()
	switch node.GetNode().(type) {
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt, *pg.Node_CallStmt:
		if bound, err := scope.Bind(p.catalog, path, node); err == nil {
			return bound
		}
	}
	return nil
}

// reading is a statement as one search path resolves it. bound is nil if it is not understood.
type reading struct {
	bound *scope.Statement
	path  catalog.Path
}

// schemas returns the function's own, and those that have something of a name in a step.
func (p *proof) schemas(s routine.Step) catalog.Path {
	schemas := catalog.Path{p.function.Schema}
	for _, name := range s.Names {
		for _, schema := range p.catalog.SchemasWith(name) {
			if !slices.Contains(schemas, schema) {
				schemas = append(schemas, schema)
			}
		}
	}
	return schemas
}

// readings binds a step with each schema first that has something of a name in it, since the search path is known only at run time.
func (p *proof) readings(s routine.Step) (all []reading) {
	schemas := p.schemas(s)
	for _, schema := range schemas {
		path := append(catalog.Path{schema}, schemas...)
		r := reading{p.bind(s.SQL, path), path}
		if all == nil || r.bound == nil || !p.lacksColumn(r.bound, all[0].bound) {
			all = append(all, r)
		}
	}
	return all
}

// lacksColumn reports whether PostgreSQL would reject a reading, for want of a column that the first reading has.
func (p *proof) lacksColumn(bound, first *scope.Statement) bool {
	columns := func(s *scope.Statement) (names []string) {
		for _, c := range s.Columns {
			if c.Definition != nil {
				names = append(names, c.Definition.Name)
			}
		}
		return names
	}
	found := columns(bound)
	return first != nil && !hasOpenSource(bound) && slices.ContainsFunc(columns(first), func(name string) bool {
		return !slices.Contains(found, name) && p.declared[name] == nil && p.argument(name) == 0 && tree.Any(bound.Root.Node(), func(n *pg.Node) bool {
			fields := tree.Strings(n.GetColumnRef().GetFields())
			return len(fields) == 1 && fields[0] == name && bound.Columns[n.GetColumnRef()] == nil
		})
	})
}

func hasOpenSource(bound *scope.Statement) bool {
	return slices.ContainsFunc(bound.Queries, func(q *scope.Query) bool {
		return slices.ContainsFunc(q.Sources, func(s *scope.Source) bool { return s.Open })
	})
}

// check says why a step may need another shard, or returns "".
func (p *proof) check(s routine.Step) string {
	i := slices.IndexFunc(s.Names, p.catalog.NeedsKey)
	if i < 0 {
		return ""
	}
	for _, r := range p.readings(s) {
		if r.bound == nil {
			return fmt.Sprintf("uses %s in a statement that cannot be confined to one key", s.Names[i])
		}
		if why := cmp.Or(p.checkTables(r.bound), p.checkCalls(r.bound, r.path)); why != "" {
			return why
		}
	}
	return ""
}

func (p *proof) checkTables(bound *scope.Statement) string {
	pins := bound.Pins(func(n *pg.Node) bool { return bound.Column(n) == nil && p.origins(bound, n).local })
	for _, table := range bound.Tables {
		r := table.Relation
		if r != nil && table == table.Query.Target && !p.keysAreChecked && !p.storesLocally(bound, table) {
			return "may give a row of " + r.Name + " another key"
		}
		switch {
		case r == nil:
		case table == table.Query.Target && r.Kind == catalog.Distributed && givesIdentity(r, table.Query):
			return "gives a value to a column of " + r.Name + " that is GENERATED ALWAYS"
		case r.Kind == catalog.View || r.Through != nil:
			return "changes the view " + r.Name
		case table == table.Query.Target && table.Query.Write.GetInsertStmt() != nil:
		case table.Kind() == catalog.Plain:
			return "uses or locks rows of " + r.Name + " that are on shard 0 alone"
		case table.Key() != nil:
			values, pinned := pins[table.Key()]
			if !pinned || slices.ContainsFunc(values, func(pin scope.Pin) bool { return pin.Array || !p.origins(bound, pin.Expr).fit(pin.Type) }) {
				return fmt.Sprintf("uses %s without confining its shard key %s to the function's own key", r.Name, r.KeyColumn().Name)
			}
		}
	}
	return ""
}

// storesLocally reports whether each key that a write stores is local.
func (p *proof) storesLocally(bound *scope.Statement, table *scope.Source) bool {
	q, key := table.Query, table.Key()
	if key == nil || q.Write.GetMergeStmt() != nil {
		return false
	}
	isKey := func(n *pg.Node) bool { return n.GetResTarget().Name == key.Definition.Name }
	insert := q.Write.GetInsertStmt()
	if slices.ContainsFunc(slices.Concat(q.Write.GetUpdateStmt().GetTargetList(), insert.GetOnConflictClause().GetTargetList()), isKey) {
		return false
	}
	if insert == nil {
		return true
	}
	i := table.Relation.Key
	if insert.Cols != nil {
		i = slices.IndexFunc(insert.Cols, isKey)
	}
	if i < 0 || q.Operands == nil {
		return false
	}
	// Storing may round a time or a fraction.
	local := func(n *pg.Node) bool {
		o := p.origins(bound, n)
		return o.fit(key.Type) && (key.Type.Family() == shardkey.String || key.Type.Modifier < 0) &&
			(o.converted().local || !slices.ContainsFunc(o.types, func(t shardkey.Type) bool { return t.OID != key.Type.OID }))
	}
	storesKey := func(items []*pg.Node) bool {
		items = p.spellRows(items)
		return i < len(items) && !slices.ContainsFunc(items, tree.IsStar) && local(items[i])
	}
	from := q.Operands[0]
	if rows := from.Select.GetValuesLists(); rows != nil {
		return !slices.ContainsFunc(rows, func(row *pg.Node) bool { return !storesKey(row.GetList().Items) })
	}
	if from.Sources != nil || from.Operands != nil {
		return i < len(from.Outputs) && local(from.Outputs[i].Expr)
	}
	var items []*pg.Node
	for _, target := range from.Select.GetTargetList() {
		items = append(items, target.GetResTarget().Val)
	}
	return storesKey(items)
}

// spellRows returns a list of values with the fields of a trigger's row in place of NEW.* and OLD.*.
func (p *proof) spellRows(items []*pg.Node) (spelled []*pg.Node) {
	for _, item := range items {
		name := tree.Strings(cmp.Or(item.GetAIndirection().GetArg(), item).GetColumnRef().GetFields())
		parts := len(name) + len(item.GetAIndirection().GetIndirection())
		wholeRow := p.row != nil && tree.IsStar(item) && parts == 2 && len(name) > 0 && (name[0] == "new" || name[0] == "old")
		if !wholeRow {
			spelled = append(spelled, item)
			continue
		}
		for _, column := range p.row.Columns {
			spelled = append(spelled, tree.Ref(name[0], column.Name))
		}
	}
	return spelled
}

func (p *proof) checkCalls(bound *scope.Statement, path catalog.Path) (why string) {
	for _, doubt := range bound.Doubts {
		if slices.ContainsFunc(p.catalog.Functions(path, "", doubt.Name), func(f *catalog.Function) bool { return f.Reach >= catalog.OneKey }) {
			return "may call " + doubt.Name + " as a field"
		}
	}
	tree.Walk(bound.Root.Node(), func(n *pg.Node) bool {
		call := cmp.Or(n.GetFuncCall(), n.GetCallStmt().GetFunccall())
		if call == nil {
			return true
		}
		schema, name := tree.Name(call.Funcname)
		for _, f := range p.catalog.Functions(path, schema, name) {
			if f.Reach == catalog.Unknown || f.Reach == catalog.ShardZero && !f.Builtin() { // in a view
				why = "calls " + name + ", which may use rows of another shard"
			} else if f.KeyArgument > 0 && f.Takes(len(call.Args)) && !p.passesKey(bound, f, KeyOf(f, call)) {
				why = "calls " + name + " with a key that may be on another shard"
			}
		}
		return true
	})
	return why
}

func (p *proof) passesKey(bound *scope.Statement, f *catalog.Function, arg *pg.Node) bool {
	if p.catalog.KeyRow(f) != nil {
		return bound.RowKey(arg) != nil
	}
	return p.origins(bound, arg).keptBy(p.catalog.KeyType(f))
}

// KeyOf returns what a call gives as the key argument of f, or nil.
func KeyOf(f *catalog.Function, call *pg.FuncCall) *pg.Node {
	position := f.KeyArgument
	if f.Procedure {
		position = f.Position(position)
	}
	for i, arg := range call.Args {
		if named := arg.GetNamedArgExpr(); named == nil && i == position-1 {
			return arg
		} else if named != nil && named.Name == f.Arguments[f.KeyArgument-1].Name {
			return named.Arg
		}
	}
	return nil
}
