package routine

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Fill says where an inserted value comes from. A column that has several kinds counts as the lowest.
type Fill byte

const (
	// Chosen may be any value.
	Chosen Fill = iota
	// Defaulted is the column's default.
	Defaulted
	// Fresh is one that no row has had.
	Fresh
)

// Insertion says how an insert fills a table's columns. In the zero value all are Chosen.
type Insertion struct {
	// Columns are those that it lists. Without a list, Fills go to the table's first columns.
	Columns []string
	Fills   []Fill
	// Rest is for the other columns.
	Rest Fill
}

// FillOf returns the Fill of the column that has this name and position in its table.
func (in Insertion) FillOf(name string, position int) Fill {
	if in.Columns != nil {
		position = slices.Index(in.Columns, name)
	}
	switch {
	case position >= 0 && position < len(in.Fills):
		return in.Fills[position]
	case position >= 0 && in.Columns != nil:
		return Chosen
	}
	return in.Rest
}

// InsertionOf reads an INSERT.
func InsertionOf(insert *pg.InsertStmt) Insertion {
	rows, known := insertedRows(insert)
	if !known && insert.Cols == nil {
		return Insertion{}
	}
	in := Insertion{Rest: Defaulted}
	for _, column := range insert.Cols {
		in.Columns = append(in.Columns, column.GetResTarget().Name)
	}
	for _, row := range rows {
		for i, value := range row {
			if i == len(in.Fills) {
				in.Fills = append(in.Fills, Fresh)
			}
			in.Fills[i] = min(in.Fills[i], fillBy(value))
		}
	}
	return in
}

// insertedRows returns the expressions that an INSERT takes its rows from, if there is one for each column.
func insertedRows(insert *pg.InsertStmt) (rows [][]*pg.Node, known bool) {
	source := insert.SelectStmt.GetSelectStmt()
	var outputs []*pg.Node
	for _, target := range source.GetTargetList() {
		outputs = append(outputs, target.GetResTarget().Val)
	}
	rows = append(rows, outputs)
	for _, row := range source.GetValuesLists() {
		rows = append(rows, row.GetList().Items)
	}
	hasStar := func(row []*pg.Node) bool { return slices.ContainsFunc(row, tree.IsStar) }
	if source.GetLarg() != nil || slices.ContainsFunc(rows, hasStar) {
		return nil, false
	}
	return rows, true
}

// generators are the functions, built in or from uuid-ossp, that give no value twice.
// A sequence is none: it may cycle, or be behind its table.
var generators = []string{"gen_random_uuid", "uuidv4", "uuidv7", "uuid_generate_v1", "uuid_generate_v1mc", "uuid_generate_v4"}

// withoutCasts leaves those that may round or cut the value.
func withoutCasts(value *pg.Node) *pg.Node {
	for value.GetTypeCast() != nil && value.GetTypeCast().TypeName.Typmods == nil {
		value = value.GetTypeCast().Arg
	}
	return value
}

func fillBy(value *pg.Node) Fill {
	switch value = withoutCasts(value); {
	case value.GetSetToDefault() != nil:
		return Defaulted
	case slices.Contains(generators, nameOf(value.GetFuncCall().GetFuncname()).Name):
		return Fresh
	}
	return Chosen
}

// IsFresh reports whether an expression's values are Fresh.
func IsFresh(expression string) bool {
	targets := Statement("SELECT " + expression).GetSelectStmt().GetTargetList()
	return len(targets) == 1 && fillBy(targets[0].GetResTarget().Val) == Fresh
}
