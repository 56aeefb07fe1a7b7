package routine

import (
	"fmt"
	"strings"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// No look at a document can tell what an XPath expression makes of it. So XMLTABLE reads each time again, into a twin
// column of text, and a query around it casts the twin where that has a word of the clock. The column itself stays,
// with its default and its errors.

// TwinTable is the alias of such an XMLTABLE, and TwinColumn starts the name of each twin.
const TwinTable, TwinColumn = "sluice_xml", "sluice_text"

var xmlOptions = []string{"path", "default", "not", "null"}

// xmlColumn is a column of XMLTABLE. All but its name is SQL on one line.
type xmlColumn struct{ name, written, typeName, path string }

// XMLTables guards the columns that may hold times. It comes after the guards of flows.
func (g *Guards) XMLTables(holdsTime func(column string) bool) {
	words, _ := Words(g.code.body)
	r := flowReader{Code: g.code, words: words}
	for i := range words {
		if !r.is(i, "xmltable") || !r.is(i+1, "(") {
			continue
		}
		end := r.find(i+2, ")")
		var outputs []string
		var twins string
		for n, c := range r.xmlColumns(r.find(r.find(i+2, "passing")+2, "columns")+1, end) {
			value := TwinTable + "." + c.written
			if holdsTime(c.name) && !strings.EqualFold(c.typeName, "for ordinality") {
				twin := fmt.Sprint(TwinColumn, n+1)
				twins += ", " + twin + " pg_catalog.text PATH " + c.path
				value = fmt.Sprintf("CASE WHEN %s%s THEN CAST(sluice.timely(%[1]s, pg_catalog.pg_typeof(%[3]s)) AS %s) ELSE %[3]s END AS %[5]s",
					TwinTable+"."+twin, MayBeClockSQL, value, c.typeName, c.written)
			}
			outputs = append(outputs, value)
		}
		if twins == "" {
			continue
		}
		start := i
		if r.is(i-1, "lateral") {
			start--
		}
		g.insert(r.at(start).Start, "(LATERAL (SELECT "+strings.Join(outputs, ", ")+" FROM ")
		g.insert(r.at(end).Start, twins)
		// Unlike a subquery, a join is right both with the alias that may follow and without one.
		g.insertFirst(r.at(end).End, " AS "+TwinTable+") AS xmltable CROSS JOIN (SELECT) AS sluice_once)")
	}
}

// xmlColumns reads the list of columns from word i up to end.
func (r flowReader) xmlColumns(i, end int) (columns []xmlColumn) {
	for ; i < end; i++ {
		c := xmlColumn{name: r.at(i).Text, written: r.text(i, i+1), path: sqltext.Literal(r.at(i).Text)}
		next := r.expressionEnd(i+1, xmlOptions...)
		c.typeName = oneLine(r.text(i+1, next))
		for i = next; i < end && !r.is(i, ","); i = next {
			if next = i + 1; r.is(i, "path", "default") {
				next = r.expressionEnd(i+1, xmlOptions...)
			}
			if r.is(i, "path") {
				c.path = oneLine(r.text(i+1, next))
			}
		}
		columns = append(columns, c)
	}
	return columns
}

// expressionEnd returns the comma, parenthesis or keyword that ends the type or expression at word i.
func (r flowReader) expressionEnd(i int, keywords ...string) int {
	for depth, start := 0, i; i < len(r.words); i++ {
		afterOperator := !r.at(i-1).Name && strings.Trim(r.at(i-1).Text, "+-*/<>=~!@#%^&|`?:") == ""
		switch {
		case depth == 0 && r.is(i, ",", ")"):
			return i
		case depth == 0 && i > start && !afterOperator && r.is(i, keywords...):
			return i
		case r.is(i, "(", "[", "case"):
			depth++
		case r.is(i, ")", "]", "end"):
			depth--
		}
	}
	return i
}
