package routine

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Bound is a site's statement with parameters in place of its variables.
type Bound struct {
	sql       string
	variables []string
	// shown are those in a list of results, which may take their modifiers.
	shown  []string
	isCall bool
	// isQuery says that PL/pgSQL could not evaluate it as a simple expression.
	isQuery bool
	// outputs are the variables that get those of a CALL.
	outputs []string
}

// Meaning is what a statement by itself makes of a name.
type Meaning byte

// A name is no column, a column, or a result's label in ORDER BY or its kin. Or it may be a column of a source that is not known,
// or be one under some search paths only. A qualified name may be a column and, as is known only of a trigger's rows, a variable's field too.
const (
	NoColumn Meaning = iota
	Column
	Label
	MaybeColumn
	ByPath
	ColumnAndField
)

// Resolver returns the meanings of the names in a statement, which it may change, or nil if it cannot tell them.
type Resolver func(statement *pg.Node) func(name *pg.Node) Meaning

// Bind finds the variables of a site. It reports false if it cannot tell them from columns.
// RunsToEnd says that an SQL function does not stop at its last statement's first row.
func (l *Layout) Bind(site int, runsToEnd bool, resolve Resolver) (Bound, bool) {
	s := &l.Sites[site]
	if s.dynamic {
		return Bound{}, true
	}
	statement := s.statement()
	if statement == nil {
		return Bound{}, false
	}
	b := newBinder(s, statement)
	b.inTrigger, b.identity = s.inTrigger(), func(words []Word) string { return s.identity(l.code.header, words) }
	meaning := resolve(statement)
	if meaning == nil {
		return Bound{}, false
	}
	for _, n := range b.candidates {
		fields := n.GetColumnRef().GetFields()
		m := meaning(n)
		switch both := m == Column && len(fields) == 1 || m == ColumnAndField; {
		case fields == nil, m == NoColumn, (both || m == MaybeColumn) && l.code.VariablesWin:
			b.replace(n)
		case m == MaybeColumn && !l.code.ColumnsWin:
			b.doubtful[n] = doubtfulName(nameOf(fields).Name)
			b.replace(n)
		case m == ByPath:
			if !l.code.VariablesWin {
				b.open[n] = openName(nameOf(fields).Name, l.code.ColumnsWin)
			}
			b.replace(n)
		case m == MaybeColumn:
			return Bound{}, false
		case both && !l.code.ColumnsWin:
			return Bound{sql: ambiguity(strings.Join(tree.Strings(fields), "."))}, true
		}
	}
	sql := applied(s.sql, b.edits)
	if (s.want == WantInto || s.kind == resultSite && !runsToEnd) && picksRowToLock(statement.GetSelectStmt()) {
		sql += "\nLIMIT 1"
	}
	isQuery := len(statement.GetSelectStmt().GetFromClause()) > 0 || tree.Any(statement, func(n *pg.Node) bool { return n.GetSubLink() != nil })
	return Bound{sql: sql, variables: b.variables, shown: b.shown, isCall: statement.GetCallStmt() != nil, isQuery: isQuery}, true
}

// picksRowToLock reports whether a query whose first row alone is wanted is likely to lock more if it ran to its end.
func picksRowToLock(q *pg.SelectStmt) bool {
	neverWaits := func(n *pg.Node) bool { return n.GetLockingClause().WaitPolicy != pg.LockWaitPolicy_LockWaitBlock }
	return len(q.GetLockingClause()) > 0 && !tree.IsLimited(q) && (len(q.SortClause) > 0 || slices.ContainsFunc(q.LockingClause, neverWaits))
}

// allFields has a comment that sets it apart from any text of a user's.
func allFields(parameter string) string { return "(" + parameter + ")/*sluice row*/.*" }

// ExpandRows spells out row.* in a call's statement, once the fields of its parameters are known.
func ExpandRows(sql string, parameters int, fieldsOf func(parameter int) []string) string {
	for n := 0; n < parameters && strings.Contains(sql, "/.*"); n++ {
		parameter := "$" + strconv.Itoa(n+1)
		var fields []string
		for _, name := range fieldsOf(n) {
			fields = append(fields, "("+parameter+")."+sqltext.Quote(name))
		}
		if fields != nil {
			sql = strings.ReplaceAll(sql, allFields(parameter), strings.Join(fields, ", "))
		}
	}
	return sql
}

// Width returns how many columns a site's statement gives, or zero if its text does not tell.
func (s *Site) Width() int {
	n := s.statement()
	query := n.GetSelectStmt()
	for query.GetLarg() != nil {
		query = query.Larg
	}
	targets := slices.Concat(query.GetTargetList(), returningList(n))
	if slices.ContainsFunc(targets, func(t *pg.Node) bool { return tree.IsStar(t.GetResTarget().Val) }) {
		return 0
	}
	return len(targets)
}

type binder struct {
	sql   string
	words []Word
	// candidates are the parameters, and the names that may be variables.
	candidates []*pg.Node
	// listed are the items of lists in which row.* stands for its fields.
	listed map[*pg.Node]bool
	labels labels
	// asJSON has the call around each sole argument of a function that makes JSON of a row.
	asJSON map[*pg.Node]*pg.Node
	// inResults has all that lies in a select list or RETURNING.
	inResults map[*pg.Node]bool
	// open has the marks of the names that are ByPath, and doubtful of those that are MaybeColumn.
	open, doubtful map[*pg.Node]string
	// asTable has what is cast to regclass. InTrigger says that TG_RELID is PL/pgSQL's own.
	asTable   map[*pg.Node]bool
	inTrigger bool

	// Identities has what identity has given for each variable, and spellings how that was first written.
	identity              func([]Word) string
	identities, spellings []string

	variables, shown []string
	edits            []edit
}

func newBinder(s *Site, statement *pg.Node) *binder {
	b := &binder{sql: s.sql, listed: map[*pg.Node]bool{}, inResults: inResults(statement), asJSON: map[*pg.Node]*pg.Node{}}
	b.words, _ = Words(s.sql)
	b.open, b.doubtful = map[*pg.Node]string{}, map[*pg.Node]string{}
	b.labels, b.asTable = labelsOf(statement, b.words), map[*pg.Node]bool{}
	walk(statement.ProtoReflect(), func(m proto.Message) {
		n, ok := m.(*pg.Node)
		if !ok {
			return
		}
		if n.GetParamRef() != nil || s.mayBeVariable(tree.Strings(n.GetColumnRef().GetFields())) {
			b.candidates = append(b.candidates, n)
		}
		for _, item := range slices.Concat(n.GetList().GetItems(), n.GetRowExpr().GetArgs()) {
			b.listed[item] = true
		}
		if args := n.GetFuncCall().GetArgs(); len(args) == 1 && slices.Contains([]string{"to_json", "to_jsonb", "row_to_json"}, tree.Builtin(n)) {
			b.asJSON[args[0]] = n
		}
		if cast := n.GetTypeCast(); cast != nil {
			b.asTable[cast.Arg] = nameOf(cast.TypeName.Names).Name == "regclass"
		}
		if t := n.GetResTarget(); t != nil && t.Name == "" {
			b.listed[t.Val] = true
		}
	})
	return b
}

func (s *Site) mayBeVariable(parts []string) bool {
	return len(parts) > 0 && slices.Contains(s.names, parts[0]) || len(parts) > 1 && slices.Contains(s.labels, parts[0]) && slices.Contains(s.names, parts[1])
}

// declared counts the variables of a name around a site.
func (s *Site) declared(name string) (n int) {
	for _, other := range s.names {
		if other == name {
			n++
		}
	}
	return n
}

// identity is the same for all spellings of a variable, which must be one parameter for GROUP BY to match.
func (s *Site) identity(h Header, words []Word) string {
	var parts []string
	for _, w := range words {
		parts = append(parts, w.Text)
	}
	position, _ := strconv.Atoi(strings.TrimPrefix(parts[0], "$"))
	switch {
	case !words[0].Name && position > 0 && position <= len(h.Arguments) && h.Arguments[position-1] != "" && s.declared(h.Arguments[position-1]) == 1:
		parts[0] = h.Arguments[position-1]
	case len(parts) > 2 && s.declared(parts[0]) == 0 && s.declared(parts[2]) == 1:
		parts = parts[2:]
	}
	return strings.Join(parts, "\x00")
}

func returningList(n *pg.Node) []*pg.Node {
	return slices.Concat(n.GetInsertStmt().GetReturningList(), n.GetUpdateStmt().GetReturningList(), n.GetDeleteStmt().GetReturningList(), n.GetMergeStmt().GetReturningList())
}

func inResults(statement *pg.Node) map[*pg.Node]bool {
	var items []*pg.Node
	tree.Each(statement, func(q *pg.SelectStmt) {
		if items = append(items, q.TargetList...); q != statement.GetInsertStmt().GetSelectStmt().GetSelectStmt() {
			items = append(items, q.ValuesLists...)
		}
	})
	tree.Walk(statement, func(n *pg.Node) bool {
		items = append(items, returningList(n)...)
		return true
	})
	within := map[*pg.Node]bool{}
	for _, item := range items {
		tree.Walk(item, func(n *pg.Node) bool {
			within[n] = true
			return n.GetSelectStmt() == nil && n.GetFuncCall() == nil
		})
	}
	return within
}

func (b *binder) replace(n *pg.Node) {
	fields := n.GetColumnRef().GetFields()
	start := int(max(n.GetColumnRef().GetLocation(), n.GetParamRef().GetLocation()))
	first := slices.IndexFunc(b.words, func(w Word) bool { return w.Start == start })
	last := first + 2*max(0, len(fields)-1)
	end := b.words[last].End
	if tree.IsStar(n) {
		last -= 2
	}
	variable := oneLine(b.sql[start:b.words[last].End])
	if identity := b.identity(b.words[first : last+1]); slices.Contains(b.identities, identity) {
		variable = b.spellings[slices.Index(b.identities, identity)]
	} else {
		b.identities, b.spellings = append(b.identities, identity), append(b.spellings, variable)
	}
	if call := b.asJSON[n]; call != nil && b.open[n] == "" && fields != nil && first == last && b.words[first-2].Name {
		// No other shard could read an anonymous record, so the code converts it itself.
		variable, start, end = "pg_catalog."+tree.Builtin(call)+"("+variable+")", int(call.GetFuncCall().Location), b.words[first+2*len(fields)-1].End
		n = call
	}
	if slices.ContainsFunc(b.edits, func(e edit) bool { return e.start == start }) { // SET (a, b) = ... has its source once for each
		return
	}
	mark := b.open[n] + b.doubtful[n]
	if b.inTrigger && len(fields) == 1 && n.GetColumnRef() != nil && nameOf(fields).Name == "tg_relid" {
		if variable = ownTableName; !b.asTable[n] {
			variable, mark = ownTable, ownTableMark
		}
	}
	b.variables = add(b.variables, variable)
	if b.inResults[n] {
		b.shown = add(b.shown, variable)
	}
	text := "$" + strconv.Itoa(slices.Index(b.variables, variable)+1) + mark
	if tree.IsStar(n) && b.listed[n] {
		text = allFields(text)
	}
	b.edits = append(append(b.edits, edit{start, end, " " + text + " "}), b.labels[n]...)
}

// SQL returns the statement, with parameters for its variables.
func (b Bound) SQL() string { return b.sql }
