package calls

import (
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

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

// Listing is what a query with late locks has found, and what that query must be run with again.
type Listing struct {
	// Rows is the answer for plan.LateLocks.Rows, and SQL its text.
	Rows *Answer
	SQL  string
	// The query's parameters have these types and values, and Settings are its call's.
	ParamTypes []uint32
	Values     [][]byte
	Settings   []string
}

// LockingSQL is PostponedSQL for locks. A row is left out if its call does not find it.
func (a *Answer) LockingSQL(cat *catalog.Catalog, l *plan.LateLocks, listing *Listing) (string, error) {
	portions := portionsSQL(l, listing.SQL)
	if l.IsFull(listing.Rows.kept) {
		var err error
		if portions, err = listing.roundsSQL(cat, l, len(a.Columns)); err != nil {
			return "", err
		}
	}
	lock, err := listing.callSQL(cat, l.Lock, 0, l.Keys, a.Columns)
	if err != nil {
		return "", err
	}
	var items []string
	for i := range a.Columns {
		items = append(items, a.declared(cat, i, fmt.Sprint("sluice_locked.c", i)))
	}
	sql := fmt.Sprintf("%s, %s OFFSET %d", a.fromInputs(items, portions, l.Keys), lock, l.Offset)
	if l.Limit != plan.Unlimited {
		sql += fmt.Sprint(" LIMIT ", l.Limit)
	}
	return sql, nil
}

// roundsSQL is portionsSQL for a list that is full, and whose keys follow so many columns. Each full list
// is followed by another, which PostgreSQL computes only when the code has come to the end of the last.
func (l *Listing) roundsSQL(cat *catalog.Catalog, locks *plan.LateLocks, width int) (string, error) {
	more, err := l.callSQL(cat, locks.More, 0, 1, l.Rows.Columns)
	var names, first, next, rows []string
	for i := range locks.Keys {
		name := fmt.Sprint("sluice_key", i+1)
		names, first = append(names, name), append(first, "pg_catalog.array_agg("+name+")")
		next = append(next, fmt.Sprintf("pg_catalog.array_agg(sluice_locked.c%d) AS %s", width+i, name))
		rows = append(rows, fmt.Sprintf("pg_catalog.unnest(sluice_rounds.%s) AS %[1]s", name))
	}
	return fmt.Sprintf(`WITH RECURSIVE sluice_rounds (c0, is_full, %[1]s) AS (
		SELECT %[2]s, true, %[3]s FROM (%[4]s) AS listed
		UNION ALL SELECT pg_catalog.array_cat(sluice_inputs.c0, listed.%[5]s), listed.* FROM sluice_rounds AS sluice_inputs,
			LATERAL (SELECT pg_catalog.int8eq(pg_catalog.count(*), %[6]d), %[7]s FROM %[8]s) AS listed WHERE sluice_inputs.is_full
		) SELECT portions.* FROM sluice_rounds, LATERAL (%[9]s) AS portions`,
		strings.Join(names, ", "), first[locks.Identity], strings.Join(first, ", "), l.SQL, names[locks.Identity],
		locks.Wanted(), strings.Join(next, ", "), more, portionsSQL(locks, "SELECT "+strings.Join(rows, ", "))), err
}

// RecheckedSQL is LockingSQL for rows that have their values already.
func (a *Answer) RecheckedSQL(cat *catalog.Catalog, r *plan.Recheck, rows string, settings []string) (string, error) {
	items, width := make([]string, len(a.Columns)), len(a.Columns)+r.Keys
	for i := range items {
		items[i] = rowColumn(i)
	}
	for _, check := range r.Checks {
		call, err := (&Listing{Settings: settings}).callSQL(cat, check.SQL, len(items)+check.From, len(items)+check.To, []plan.Column{{Type: pgtype.BoolOID}})
		if err != nil {
			return "", err
		}
		rows = fmt.Sprintf("SELECT sluice_inputs.* FROM %s, %s OFFSET 0", asInputs(rows, width), call) // which keeps the checks in their order
	}
	return a.fromInputs(items, rows, width), nil
}

// portionsSQL returns a query with one row for each call that locks listed rows, and an array for each of their keys.
func portionsSQL(l *plan.LateLocks, rows string) string {
	var keys []string
	for i := range l.Keys {
		keys = append(keys, fmt.Sprintf("pg_catalog.array_agg(sluice_key%d)", i+1))
	}
	const number = "pg_catalog.row_number() OVER ()"
	portion := fmt.Sprintf("pg_catalog.floor(pg_catalog.float8mul(%d, pg_catalog.ln(%s)))", singleLocks, number)
	switch {
	case l.Singly:
		portion = number
	case l.Limit != plan.Unlimited: // any spare row may be the last, and has a portion of its own behind the others
		portion = fmt.Sprintf("CASE WHEN pg_catalog.int8le(%s, %d) THEN %s ELSE pg_catalog.int8mul(%[1]s, %[4]d) END", number, l.Wanted(), portion, singleLocks)
	}
	return fmt.Sprintf("SELECT %s FROM (SELECT *, %s AS sluice_portion FROM (%s) AS listed) AS listed GROUP BY sluice_portion ORDER BY sluice_portion",
		strings.Join(keys, ", "), portion, rows)
}

// callSQL returns an item of FROM that runs a form of the query, with some columns of its inputs as further parameters.
func (l *Listing) callSQL(cat *catalog.Catalog, sql string, from, to int, results []plan.Column) (string, error) {
	var inputs, types, columns []string
	for i, oid := range l.ParamTypes {
		cast, err := castTo(cat, oid)
		if err != nil {
			return "", err
		}
		value := "NULL"
		if l.Values[i] != nil {
			value = sqltext.Literal(string(l.Values[i]))
		}
		inputs = append(inputs, value+cast)
	}
	for i := from; i < to; i++ {
		inputs = append(inputs, rowColumn(i))
	}
	for i, c := range results {
		cast, err := castTo(cat, c.Type)
		if err != nil {
			return "", err
		}
		types, columns = append(types, "pg_catalog.pg_typeof(NULL"+cast+")"), append(columns, fmt.Sprintf("c%d %s", i, strings.TrimPrefix(cast, "::")))
	}
	return fmt.Sprintf("sluice.call_for_rows(%s, ARRAY[%s], NULL) AS sluice_locked (%s)",
		routine.ArgumentsUnder(sql, routine.WantRows, inputs, l.Settings), strings.Join(types, ", "), strings.Join(columns, ", ")), nil
}

// fromInputs selects an item for each column from rows of some width.
func (a *Answer) fromInputs(items []string, rows string, width int) string {
	for i, c := range a.Columns {
		items[i] += " AS " + sqltext.Quote(c.Name)
	}
	return fmt.Sprintf("SELECT %s FROM %s", strings.Join(items, ", "), asInputs(rows, width))
}

func asInputs(rows string, width int) string {
	names := make([]string, width)
	for i := range names {
		names[i] = fmt.Sprint("c", i)
	}
	return fmt.Sprintf("(%s) AS sluice_inputs (%s)", rows, strings.Join(names, ", "))
}

func rowColumn(i int) string { return fmt.Sprint("sluice_inputs.c", i) }

// Counted returns the answer for routine.WantEach, which tells how many rows it has.
func Counted(sql string, rows int) string { return fmt.Sprintf("/* %d */ %s", rows, sql) }

// Kept returns how many rows the code gets.
func (a *Answer) Kept() int { return a.kept }
