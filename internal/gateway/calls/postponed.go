package calls

import (
	"fmt"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// PostponedSQL returns the answer for a query that has been taken apart, given that for its rows. Each row makes a call for each item when it is fetched.
// Inexact is the rows' IsInexact.
func (a *Answer) PostponedSQL(cat *catalog.Catalog, p *plan.Postponed, rows string, inexact bool) (string, error) {
	items, width := make([]string, len(a.Columns)), len(a.Columns)
	for i := range items {
		items[i] = rowColumn(i)
	}
	for _, item := range p.Items {
		var inputs []string
		for _, i := range item.Inputs {
			inputs, width = append(inputs, rowColumn(i)), max(width, i+1)
		}
		oid := a.Columns[item.Column].Type
		cast, err := castTo(cat, oid)
		if err != nil {
			return "", err
		}
		if oid == voidOID {
			items[item.Column] = "pg_catalog.left(sluice.call(" + routine.Arguments(item.SQL, routine.WantCount, inputs, cat.CarriedSettings(), inexact) + "), 0)" + cast
			continue
		}
		if domain, ok := a.domain(cat, item.Column); ok {
			cast = "::" + domain.String()
		}
		items[item.Column] = fmt.Sprintf("sluice.call_for_value(%s, (SELECT NULL%s WHERE false))%s",
			routine.Arguments(item.SQL, routine.WantValue, inputs, cat.CarriedSettings(), inexact), cast, a.modifiers(item.Column))
	}
	return a.fromInputs(items, rows, width), nil
}

// singleLocks is how many rows are locked one by one. After that a call locks one more row for each so many
// before it, since a call for each would make a long loop hundreds of times slower.
const singleLocks = 32

// LockingSQL is PostponedSQL for locks. A row is left out if its call does not find it. The query's parameters have these types and values,
// and settings are its call's.
func (a *Answer) LockingSQL(cat *catalog.Catalog, l *plan.LateLocks, rows string, paramTypes []uint32, values [][]byte, settings []string) (string, error) {
	var inputs, keys, types, columns, items []string
	for i, oid := range paramTypes {
		cast, err := castTo(cat, oid)
		if err != nil {
			return "", err
		}
		value := "NULL"
		if values[i] != nil {
			value = sqltext.Literal(string(values[i]))
		}
		inputs = append(inputs, value+cast)
	}
	for i := range l.Keys {
		inputs, keys = append(inputs, rowColumn(i)), append(keys, fmt.Sprintf("pg_catalog.array_agg(sluice_key%d)", i+1))
	}
	portion := "pg_catalog.row_number() OVER ()"
	if !l.Singly {
		portion = fmt.Sprintf("pg_catalog.floor(pg_catalog.float8mul(%d, pg_catalog.ln(%s)))", singleLocks, portion)
	}
	portions := fmt.Sprintf("SELECT %s FROM (SELECT *, %s AS sluice_portion FROM (%s) AS listed) AS listed GROUP BY sluice_portion ORDER BY sluice_portion",
		strings.Join(keys, ", "), portion, rows)
	for i, c := range a.Columns {
		cast, err := castTo(cat, c.Type)
		if err != nil {
			return "", err
		}
		types, columns = append(types, "pg_catalog.pg_typeof(NULL"+cast+")"), append(columns, fmt.Sprintf("c%d %s", i, strings.TrimPrefix(cast, "::")))
		items = append(items, a.declared(cat, i, fmt.Sprint("sluice_locked.c", i)))
	}
	return fmt.Sprintf("%s, sluice.call_for_rows(%s, ARRAY[%s], NULL) AS sluice_locked (%s)", a.fromInputs(items, portions, l.Keys),
		routine.ArgumentsUnder(l.Lock, routine.WantRows, inputs, settings), strings.Join(types, ", "), strings.Join(columns, ", ")), nil
}

// fromInputs selects an item for each column from rows of some width.
func (a *Answer) fromInputs(items []string, rows string, width int) string {
	names := make([]string, width)
	for i := range names {
		names[i] = fmt.Sprint("c", i)
	}
	for i, c := range a.Columns {
		items[i] += " AS " + sqltext.Quote(c.Name)
	}
	return fmt.Sprintf("SELECT %s FROM (%s) AS sluice_inputs (%s)", strings.Join(items, ", "), rows, strings.Join(names, ", "))
}

func rowColumn(i int) string { return fmt.Sprint("sluice_inputs.c", i) }

// Counted returns the answer for routine.WantEach, which tells how many rows it has.
func Counted(sql string, rows int) string { return fmt.Sprintf("/* %d */ %s", rows, sql) }

// Kept returns how many rows the code gets.
func (a *Answer) Kept() int { return a.kept }
