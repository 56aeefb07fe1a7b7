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
func (a *Answer) PostponedSQL(cat *catalog.Catalog, p *plan.Postponed, rows string) (string, error) {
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
			items[item.Column] = "pg_catalog.left(sluice.call(" + routine.Arguments(item.SQL, routine.WantCount, inputs, cat.CarriedSettings()) + "), 0)" + cast
			continue
		}
		if domain, ok := a.domain(cat, item.Column); ok {
			cast = "::" + domain.String()
		}
		items[item.Column] = fmt.Sprintf("sluice.call_for_value(%s, (SELECT NULL%s WHERE false))%s",
			routine.Arguments(item.SQL, routine.WantValue, inputs, cat.CarriedSettings()), cast, a.modifiers(item.Column))
	}
	names := make([]string, width)
	for i := range names {
		names[i] = fmt.Sprint("c", i)
	}
	for i, c := range a.Columns {
		items[i] += " AS " + sqltext.Quote(c.Name)
	}
	return fmt.Sprintf("SELECT %s FROM (%s) AS sluice_inputs (%s)", strings.Join(items, ", "), rows, strings.Join(names, ", ")), nil
}

func rowColumn(i int) string { return fmt.Sprint("sluice_inputs.c", i) }

// Counted returns the answer for routine.WantEach, which tells how many rows it has.
func Counted(sql string, rows int) string { return fmt.Sprintf("/* %d */ %s", rows, sql) }

// Kept returns how many rows the code gets.
func (a *Answer) Kept() int { return a.kept }
