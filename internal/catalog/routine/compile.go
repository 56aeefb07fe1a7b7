package routine

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// pg_query runs PL/pgSQL's grammar without a catalog. So it takes a variable of a table's row type for one without fields,
// and its output leaves out aliases, and the types and defaults of records. A body is therefore put in blocks that
// declare the arguments and such fields, and its aliases and records are made into plain variables.

// maxBody is the longest body that is read. The parser's output takes some thirty times as much.
const maxBody = 4 << 20

// The variables of those blocks have these in place of types.
const (
	argumentType = "sluice_argument"
	// fieldType is followed by the quoted name of the row.
	fieldType = "sluice_field "
	// AliasType is the type in Variables of an alias, which then has its original as a default.
	AliasType = "alias"
)

var triggerVariables = []string{
	"tg_name", "tg_when", "tg_level", "tg_op", "tg_relid", "tg_relname", "tg_table_name", "tg_table_schema", "tg_nargs", "tg_argv",
}

// node is an object of the parser's output.
type node = map[string]any

// compile returns the parser's tree of a body.
func (c *Code) compile(h Header, body string) (function node, err error) {
	if len(body) > maxBody {
		return nil, fmt.Errorf("it is longer than %d bytes", maxBody)
	}
	words, err := Words(body)
	if err != nil {
		return nil, err
	}
	for len(words) > 3 && words[0].Is("#") {
		c.ColumnsWin = c.ColumnsWin || words[2].Text == "use_column"
		c.VariablesWin = c.VariablesWin || words[2].Text == "use_variable"
		words = words[3:]
	}
	if At(words, len(words)-1).Is(";") {
		words = words[:len(words)-1]
	}
	if len(words) == 0 {
		return nil, errors.New("it is empty")
	}
	source := withArguments(h, withPlainVariables(body, words))
	result := "RETURNS SETOF trigger" // so that every RETURN is taken, and NEW and OLD are known
	if h.Outputs {
		result = "(OUT " + argumentType + " int) " + result
	} else {
		result = "() " + result
	}
	// Only the parser knows which dotted names are assigned to, and it tells of one at a time.
	for rows := dottedNames(words); ; {
		var output string
		if output, err = pg.ParsePlPgSqlToJSON("CREATE FUNCTION " + sqltext.Quote(cmp.Or(h.Name, "block")) + result + " LANGUAGE plpgsql AS " + sqltext.Literal(source)); err == nil {
			return decode(output)
		}
		row := unknownRow(err, rows)
		if row == "" {
			return nil, err
		}
		source = withFields(row, rows[row], source)
		delete(rows, row)
	}
}

func decode(output string) (node, error) {
	var functions []map[string]node
	if err := json.Unmarshal([]byte(output), &functions); err != nil {
		return nil, err
	}
	return functions[0]["PLpgSQL_function"], nil
}

// withPlainVariables returns the text of the words, with no alias or record. Each statement of SQL keeps its meaning.
func withPlainVariables(body string, words []Word) string {
	var out strings.Builder
	done := words[0].Start
	for i, w := range words {
		var text string
		switch {
		case w.Start < done:
			continue
		case w.Name && w.Keyword && strings.HasPrefix("record", w.Text): // the parser takes any such type for record
			text = sqltext.Quote(w.Text)
		case w.Name && w.Keyword && sqltext.IsNameToShards(body, w.Start):
			text = sqltext.Quote(w.Text)
		case w.Is(".") && isSubfield(words, i):
			text = "[0]"
			w.End = words[i+1].End
		case isAlias(words, i):
			text = sqltext.Quote(AliasType)
		case isAlias(words, i-1):
			text = ":="
		default:
			continue
		}
		out.WriteString(body[done:w.Start] + " " + text + " ")
		done = w.End
	}
	return out.String() + body[done:words[len(words)-1].End]
}

// isSubfield reports whether the dot at i leads to c or a later part of "a.b.c :=". It is read as an element of a.b, which the parser can tell.
func isSubfield(words []Word, i int) bool {
	start, end := i-1, i
	for At(words, start-1).Is(".") {
		start -= 2
	}
	for At(words, end).Is(".") && At(words, end+1).Name {
		end += 2
	}
	return end > i && start < i-1 && slices.ContainsFunc([]string{":=", "=", "["}, At(words, end).Is) && startsStatement(words, start)
}

// startsStatement reports whether word i is the first of a statement, and not of a branch of a CASE expression.
func startsStatement(words []Word, i int) bool {
	if !slices.ContainsFunc([]string{";", "begin", "loop", "then", "else"}, At(words, i-1).Is) {
		return false
	}
	for cases := 0; i < len(words) && !words[i].Is(";"); i++ {
		switch {
		case words[i].Is("case"):
			cases++
		case words[i].Is("end") && cases == 0:
			return false
		case words[i].Is("end"):
			cases--
		}
	}
	return true
}

// isAlias reports whether word i starts ALIAS FOR, and is not a table's name before FOR UPDATE or its kin.
func isAlias(words []Word, i int) bool {
	locks := slices.ContainsFunc([]string{"update", "no", "share", "key"}, At(words, i+2).Is)
	return At(words, i).Is("alias") && At(words, i+1).Is("for") && !locks
}

func withArguments(h Header, block string) string {
	types := map[string]string{}
	for _, name := range triggerVariables {
		types[name] = argumentType
	}
	for i, name := range h.Arguments {
		declared := argumentType
		if slices.Contains(h.Cursors, i) {
			declared = "refcursor"
		}
		types[name], types[fmt.Sprintf("$%d", i+1)] = declared, declared
	}
	delete(types, "")
	return enclose(h.Name, types, block)
}

// withFields makes row.field the name of a variable, by taking the row's name for a label.
func withFields(row string, fields []string, block string) string {
	types := map[string]string{}
	for _, field := range fields {
		types[field] = fieldType + sqltext.Quote(row)
	}
	return enclose(row, types, block)
}

func enclose(label string, types map[string]string, block string) string {
	var out strings.Builder
	if label != "" {
		out.WriteString("<< " + sqltext.Quote(label) + " >> ")
	}
	out.WriteString("DECLARE ")
	for _, name := range slices.Sorted(maps.Keys(types)) {
		out.WriteString(sqltext.Quote(name) + " " + types[name] + "; ")
	}
	return out.String() + "BEGIN " + block + "; END"
}

// dottedNames returns, for each name, those that follow it after a dot.
func dottedNames(words []Word) map[string][]string {
	fields := map[string][]string{}
	for i, w := range words {
		if w.Name && At(words, i+1).Is(".") && At(words, i+2).Name {
			fields[w.Text] = add(fields[w.Text], words[i+2].Text)
		}
	}
	return fields
}

// unknownRow returns the row of whose field the parser complained, or "".
func unknownRow(err error, rows map[string][]string) string {
	for row, fields := range rows {
		if slices.ContainsFunc(fields, func(field string) bool { return err.Error() == `"`+row+"."+field+`" is not a known variable` }) {
			return row
		}
	}
	return ""
}
