package routine

import (
	"maps"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// errorLevel is the level of RAISE EXCEPTION.
const errorLevel = 21

// block turns the parser's tree of a PL/pgSQL body into steps.
type block struct {
	*Code
	datums []any
}

// readBlock reports whether the parser took the body.
func (c *Code) readBlock(h Header, body string) bool {
	function, err := c.compile(h, body)
	if err != nil {
		c.unreadable(err)
		return false
	}
	b := block{Code: c}
	b.datums, _ = function["datums"].([]any)
	for _, datum := range b.datums {
		b.declare(unwrap(datum))
	}
	for _, datum := range b.datums {
		b.initialize(unwrap(datum))
	}
	b.visit(function["action"])
	for _, label := range c.Labels {
		if c.Variables[label] != nil && !b.isRow(label) {
			c.spoil(Variable{Name: label}) // label.x may have been taken for a variable, and be a field
		}
	}
	return true
}

// unwrap splits {"PLpgSQL_kind": {...}}.
func unwrap(value any) (kind string, fields node) {
	object, _ := value.(node)
	for key, inner := range object {
		if kind, ok := strings.CutPrefix(key, "PLpgSQL_"); ok {
			fields, _ = inner.(node)
			return kind, fields
		}
	}
	return "", object
}

func text(value any) string {
	s, _ := value.(string)
	return s
}

// number reads a field that the parser leaves out when it is zero.
func number(value any) int {
	n, _ := value.(float64)
	return int(n)
}

func query(expression any) string {
	_, e := unwrap(expression)
	return text(e["query"])
}

func typeOf(variable node) string {
	_, t := unwrap(variable["datatype"])
	return strings.TrimSpace(text(t["typname"]))
}

// isRow reports whether withFields made a label of this name.
func (b block) isRow(name string) bool {
	return slices.ContainsFunc(b.datums, func(datum any) bool {
		_, v := unwrap(datum)
		return typeOf(v) == fieldType+sqltext.Quote(name)
	})
}

func (b block) datum(index any) (kind string, fields node) {
	if i := number(index); i >= 0 && i < len(b.datums) {
		return unwrap(b.datums[i])
	}
	return "", nil
}

func (b block) declare(kind string, v node) {
	name, declared := text(v["refname"]), typeOf(v)
	switch {
	case kind == "rec" && number(v["lineno"]) > 0: // the variable of a loop over a cursor
		b.Variables[name] = append(b.Variables[name], "record")
	case kind == "var" && number(v["lineno"]) > 0 && declared != argumentType && !strings.HasPrefix(declared, fieldType):
		b.Variables[name] = append(b.Variables[name], declared)
		if words, _ := Words(declared); len(words) > 0 {
			b.Types = add(b.Types, Name{Name: words[0].Text})
			b.Types = add(b.Types, Name{Name: At(words, 2).Text})
		}
	}
}

func (b block) initialize(_ string, v node) {
	variable := Variable{Name: text(v["refname"])}
	value := query(v["default_val"])
	if value != "" {
		b.add("SELECT "+value, variable)
	}
	// SQLSTATE, SQLERRM and a cursor's name come from PL/pgSQL itself.
	if v["isconst"] != nil && value == "" || v["cursor_explicit_expr"] != nil {
		b.spoil(variable)
	}
	if words, _ := Words(value); typeOf(v) == sqltext.Quote(AliasType) && len(words) > 0 {
		b.add("SELECT "+sqltext.Quote(variable.Name), Variable{Name: words[len(words)-1].Text})
	}
	b.add(query(v["cursor_explicit_expr"]))
}

// variables returns what a datum stands for: a variable, a field, or a list of them.
func (b block) variables(kind string, v node) (all []Variable) {
	switch kind {
	case "row":
		fields, _ := v["fields"].([]any)
		for _, field := range fields {
			f, _ := field.(node)
			all = append(all, b.variables(b.datum(f["varno"]))...)
		}
	case "recfield":
		_, record := b.datum(v["recparentno"])
		all = append(all, Variable{text(record["refname"]), text(v["fieldname"])})
	case "var", "rec":
		variable := Variable{Name: text(v["refname"])}
		if row, ok := strings.CutPrefix(typeOf(v), fieldType); ok {
			words, _ := Words(row)
			variable = Variable{At(words, 0).Text, variable.Name}
		}
		all = append(all, variable)
	}
	return all
}

// visit reads the statements in a part of the tree, and the expressions whose values go to no variable.
func (b block) visit(value any) {
	if list, ok := value.([]any); ok {
		for _, item := range list {
			b.visit(item)
		}
		return
	}
	kind, fields := unwrap(value)
	switch kind {
	case "expr":
		b.add("SELECT " + text(fields["query"]))
		return
	case "var", "rec", "row": // these were read among the datums
		return
	}
	read := b.statement(kind, fields)
	if label := text(fields["label"]); label != "" && !b.isRow(label) {
		b.Labels = add(b.Labels, label)
	}
	for _, key := range slices.Sorted(maps.Keys(fields)) {
		if !slices.Contains(read, key) {
			b.visit(fields[key])
		}
	}
}

// statement reads what is particular to one kind of statement, and returns the fields that it has dealt with.
func (b block) statement(kind string, s node) (read []string) {
	into := slices.Concat(b.variables(unwrap(s["target"])), b.variables(unwrap(s["var"])))
	switch kind {
	case "stmt_assign":
		b.assign(query(s["expr"]), b.variables(b.datum(s["varno"])))
	case "stmt_execsql", "stmt_perform", "stmt_fors":
		b.add(query(s["sqlstmt"])+query(s["expr"])+query(s["query"]), into...)
	case "stmt_call":
		b.call(query(s["expr"]))
	case "stmt_dynexecute", "stmt_dynfors":
		b.addExecute("SELECT " + query(s["query"]))
		b.spoil(into...)
	case "stmt_return_query", "stmt_open":
		b.addStep(Step{SQL: query(s["query"]), Query: true})
		if s["dynquery"] != nil {
			b.addExecute("SELECT " + query(s["dynquery"]))
		}
		b.open(s)
	case "stmt_forc":
		b.open(s)
		b.fetch(s, into)
	case "stmt_fetch":
		b.fetch(s, into)
		return nil
	case "stmt_return":
		b.addStep(Step{SQL: "SELECT " + query(s["expr"]), Returned: true})
	case "stmt_fori":
		b.spoil(into...)
		return nil
	case "stmt_foreach_a":
		b.spoil(b.variables(b.datum(s["varno"]))...)
		return nil
	case "diag_item":
		b.spoil(b.variables(b.datum(s["target"]))...)
	case "stmt_raise":
		b.Notices = b.Notices || number(s["elog_level"]) < errorLevel
		return nil
	case "condition":
		b.Catches = true
		b.CatchesDuplicates = b.CatchesDuplicates || catches(s["condname"], "unique_violation", "23505", "exclusion_violation", "23P01")
		b.CatchesOrphans = b.CatchesOrphans || catches(s["condname"], "foreign_key_violation", "23503", "restrict_violation", "23001")
		return nil
	case "stmt_commit", "stmt_rollback": // PostgreSQL refuses them, since a shard's transaction is never the procedure's own
	case "", "stmt_block", "stmt_if", "if_elsif", "stmt_case", "case_when", "stmt_loop", "stmt_while", "stmt_exit", "stmt_return_next",
		"stmt_assert", "stmt_getdiag", "stmt_close", "raise_option", "exception_block", "exception":
		return nil
	default:
		b.mayDoAnything("has a statement of the unknown kind " + kind)
	}
	return []string{"sqlstmt", "expr", "query", "dynquery", "argquery"}
}

// assign reads "target := value", where the target may have subscripts.
func (b block) assign(statement string, targets []Variable) {
	words, _ := Words(statement)
	depth, subscripts := 0, -1
	for _, w := range words {
		switch {
		case w.Is("["):
			if depth++; subscripts < 0 {
				subscripts = w.Start
			}
		case w.Is("]"):
			depth--
		case depth == 0 && (w.Is(":=") || w.Is("=")):
			if subscripts >= 0 {
				b.spoil(targets...)
				b.add("SELECT x" + statement[subscripts:w.Start])
			}
			b.add("SELECT "+statement[w.End:], targets...)
			return
		}
	}
	b.mayDoAnything("has an assignment that cannot be read")
}

// call reads CALL or DO. A procedure may assign to any variable among its arguments.
func (b block) call(sql string) {
	b.add(sql)
	words, _ := Words(sql)
	for i, w := range words {
		if !At(words, i+1).Is(".") {
			b.spoil(Variable{Name: w.Text})
		}
		if i >= 2 && words[i-1].Is(".") {
			b.passed = append(b.passed, Variable{words[i-2].Text, w.Text})
		}
	}
}

// open gives a bound cursor its arguments.
func (b block) open(s node) {
	if s["argquery"] != nil {
		_, cursor := b.datum(s["curvar"])
		b.add("SELECT "+query(s["argquery"]), b.variables(b.datum(cursor["cursor_explicit_argrow"]))...)
	}
}

func (b block) fetch(s node, into []Variable) {
	if _, cursor := b.datum(s["curvar"]); cursor["cursor_explicit_expr"] != nil {
		b.add(query(cursor["cursor_explicit_expr"]), into...)
	} else {
		b.spoil(into...)
	}
}
