package foresee

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// use is a statement that reaches all of a relation's keys.
type use struct{ verb, sql string }

// usesOf returns statements that between them run all the code that a relation has.
func usesOf(cat *catalog.Catalog, r *catalog.Relation) []use {
	parent := cat.RelationByOID(r.Parent)
	switch {
	case r.Materialized:
		return []use{{"refreshing", r.Definition}}
	case r.Kind == catalog.View:
		return []use{{"reading", "TABLE " + r.QualifiedName()}}
	case r.Kind == catalog.Sequence:
		return nil
	case parent != nil && parent.Partitioned && len(parent.Triggers) == len(r.Triggers): // there may be thousands, with no code of their own
		return nil
	case r.RunsCode || r.RowSecurity || defaultsRunCode(cat, r):
		return tableUses(r)
	}
	return nil
}

// statementsOf returns those that the gateway plans for a function. It plans a parsed body as part of the call.
func statementsOf(f *catalog.Function) []string {
	if !f.RunsAsQuery() {
		return f.FixedCalls()
	}
	args := make([]string, len(f.Arguments))
	for i, a := range f.Arguments {
		args[i] = fmt.Sprintf("$%d::%s", i+1, a.TypeName)
	}
	return []string{fmt.Sprintf("SELECT %s.%s(%s)", sqltext.Quote(f.Schema), sqltext.Quote(f.Name), strings.Join(args, ", "))}
}

func defaultsRunCode(cat *catalog.Catalog, r *catalog.Relation) bool {
	return slices.ContainsFunc(r.Columns, func(c catalog.Column) bool {
		u := cat.Analyze(c.Default)
		return u.Code || u.Sets != nil
	})
}

func tableUses(r *catalog.Relation) []use {
	table := r.QualifiedName()
	uses := []use{{"reading", "TABLE " + table}, {"deleting from", "DELETE FROM " + table}, {"COPY into", "COPY " + table + " FROM STDIN"}}
	var given []string
	assigned := ""
	for i, c := range r.Columns {
		if c.Default == "" && !c.Generated {
			given = append(given, sqltext.Quote(c.Name))
		}
		if isKey := r.Kind == catalog.Distributed && i == r.Key; !isKey && !c.Generated && c.Identity == "" {
			assigned = sqltext.Quote(c.Name)
		}
	}
	if assigned != "" {
		uses = append(uses, use{"updating", fmt.Sprintf("UPDATE %s SET %s = $1", table, assigned)})
	}
	if given == nil {
		return append(uses, use{"inserting into", "INSERT INTO " + table + " DEFAULT VALUES"})
	}
	target := table + " (" + strings.Join(given, ", ") + ")"
	return append(uses, use{"inserting into", fmt.Sprintf("INSERT INTO %s VALUES %s, %s", target, row(0, len(given)), row(len(given), len(given)))},
		use{"COPY into", "COPY " + target + " FROM STDIN"})
}

// row returns so many parameters after the given one, in parentheses.
func row(after, width int) string {
	params := make([]string, width)
	for i := range params {
		params[i] = fmt.Sprint("$", after+i+1)
	}
	return "(" + strings.Join(params, ", ") + ")"
}
