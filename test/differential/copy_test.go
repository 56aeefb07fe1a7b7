package differential

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

var copies = flag.Int("copies", 400, "inputs to generate for COPY FROM")

// pieces reads at most size bytes at a time, which become one CopyData message.
type pieces struct {
	io.Reader
	size int
}

func (p pieces) Read(b []byte) (int, error) { return p.Reader.Read(b[:min(len(b), p.size)]) }

func (p *pair) copyIn(conn *pgconn.PgConn, sql string, input []byte, piece int) answer {
	tag, err := conn.CopyFrom(p.t.Context(), pieces{bytes.NewReader(input), piece}, sql)
	if err != nil {
		return p.failure(err)
	}
	return answer{tag: tag.String()}
}

// copyTable has the columns a, k and b, where k is the shard key.
type copyTable struct {
	name, key string
	// keys are good values, and binary the same in binary format.
	keys, binary []string
}

var copyTables = []copyTable{
	{"by_text", "text DEFAULT 'd,\"\t\\'", nil, nil},
	{"by_char", "varchar(3)", []string{"a", "ab    ", "é", "", "abc"}, nil},
	{"by_int", "int DEFAULT 7", []string{"1", " 2 ", "+3", "004", "-5", "66", "0"}, []string{"\x00\x00\x00\x01", "\xff\xff\xff\xfb", "\x00\x00\x01\x00"}},
	{"by_numeric", "numeric(5,1)", []string{"1", "1.04", "2.55", "1e1", "NaN", "-0"}, []string{"\x00\x00\x00\x00\xc0\x00\x00\x00", "\x00\x02\x00\x00\x00\x00\x00\x02\x00\x01\x15\x7c"}},
	{"by_time", "timestamptz(0) DEFAULT '2020-01-01'", []string{"2024-03-10 01:02:03", "2024-03-10 01:02:03.7+01", "Mar 3 2021", "infinity", "epoch"}, []string{"\x7f\xff\xff\xff\xff\xff\xff\xff", "\x00\x01\x02\x03\x04\x05\x06\x07"}},
	{"copied", "text DEFAULT 'r\t\"'", nil, nil},
}

// noise is what a reader could mistake for structure.
var noise = []string{
	"\\", "\\\\", "\\N", "\\.", "\\n", "\\t", "\\x41", "\\101", "\\x", "\\303\\251", "\"", "\"\"", "'", ",", "\t", "|", "\n", "\r", "\r\n", " ",
	"é", "\xe9", "\x95\x5c", "\x83\x7c", "\xb1", "N", ".", "a", "b", "5", "nil", "D",
}

// copyCase is one COPY statement and its input.
type copyCase struct {
	*generator
	table                          copyTable
	options                        []string
	csv                            bool
	delimiter, quote, escape, null string
	columns                        []string
}

func (c *copyCase) option(percent int, name string, setting *string, values ...string) {
	if c.chance(percent) {
		*setting = pick(c.generator, values...)
		c.options = append(c.options, name+" "+quote(*setting))
	}
}

func (c *copyCase) value(column string, isBinary bool) (_ string, ok bool) {
	switch {
	case c.chance(8):
		return "", false
	case column == "k" && isBinary && c.table.binary != nil:
		return pick(c.generator, c.table.binary...), true
	case column == "k" && c.table.keys != nil:
		return pick(c.generator, c.table.keys...), true
	}
	var value string
	for range c.IntN(4) {
		if piece := pick(c.generator, noise...); strings.ToValidUTF8(piece, "") == piece || c.chance(10) {
			value += piece
		}
	}
	return value, true
}

func (c *copyCase) field(column string) string {
	value, ok := c.value(column, false)
	switch {
	case !ok:
		return c.null
	case !c.csv:
		return strings.NewReplacer("\\", "\\\\", "\n", pick(c.generator, "\\n", "\\\n", "\\012"), "\r", "\\r", c.delimiter, "\\"+c.delimiter, "1", "\\x31").Replace(value)
	case strings.ContainsAny(value, c.delimiter+c.quote+"\r\n") || c.chance(30):
		return c.quote + strings.NewReplacer(c.quote, c.escape+c.quote, c.escape, c.escape+c.escape).Replace(value) + c.quote
	}
	return value
}

func (c *copyCase) textInput(hasDefault bool) []byte {
	c.delimiter, c.quote, c.escape, c.null = "\t", `"`, `"`, `\N`
	if c.csv = c.chance(60); c.csv {
		c.options, c.delimiter, c.null = append(c.options, "FORMAT csv"), ",", ""
		c.option(20, "QUOTE", &c.quote, "'")
		c.escape = c.quote
		c.option(30, "ESCAPE", &c.escape, `\`, `"`)
		for _, force := range []string{"FORCE_NULL", "FORCE_NOT_NULL"} {
			if c.chance(15) {
				c.options = append(c.options, force+" ("+pick(c.generator, c.columns...)+")")
			}
		}
	}
	c.option(25, "DELIMITER", &c.delimiter, "|", " ")
	c.option(25, "NULL", &c.null, "nil", "", "5")
	c.option(25, "ENCODING", new(""), "LATIN1", "SJIS", "GBK", "utf-8", "WIN1252")
	if hasDefault {
		c.option(20, "DEFAULT", new(""), "D", "66")
	}
	var input string
	end := pick(c.generator, "\n", "\n", "\r\n", "\r")
	if c.chance(30) {
		c.options, input = append(c.options, pick(c.generator, "HEADER", "HEADER match")), strings.Join(c.columns, c.delimiter)+end
	}
	for range c.IntN(9) {
		fields := make([]string, len(c.columns))
		for i, column := range c.columns {
			fields[i] = c.field(column)
		}
		input += strings.Join(fields, c.delimiter) + end
	}
	return []byte(pick(c.generator, input, input, strings.TrimSuffix(input, end), input+`\.`+end, input+`\.`+end+"more"))
}

func (c *copyCase) binaryInput() []byte {
	c.options = append(c.options, "FORMAT binary")
	input := []byte("PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00" + pick(c.generator, "\x00\x00\x00\x00", "\x00\x00\x00\x02ex"))
	for range c.IntN(9) {
		input = binary.BigEndian.AppendUint16(input, uint16(len(c.columns)))
		for _, column := range c.columns {
			if value, ok := c.value(column, true); ok {
				input = append(binary.BigEndian.AppendUint32(input, uint32(len(value))), value...)
			} else {
				input = append(input, "\xff\xff\xff\xff"...)
			}
		}
	}
	return append(input, pick(c.generator, "\xff\xff", "\xff\xff", "")...)
}

func (g *generator) copyIn(hasDefault bool) (_ copyTable, sql string, input []byte) {
	c := &copyCase{generator: g, table: pick(g, copyTables...)}
	list := pick(g, "", "", "a, k, b", "k", "b, a, k", "k, a", "a, b")
	if c.columns = strings.Split(list, ", "); list == "" {
		c.columns = []string{"a", "k", "b"}
	} else {
		list = " (" + list + ")"
	}
	if g.chance(15) {
		input = c.binaryInput()
	} else {
		input = c.textInput(hasDefault)
	}
	if at := g.IntN(len(input) + 1); g.chance(35) {
		input = bytes.Join([][]byte{input[:at], input[min(at+g.IntN(2), len(input)):]}, []byte(pick(g, noise...)))
	}
	if sql = "COPY " + c.table.name + list + " FROM STDIN"; len(c.options) > 0 {
		sql += " (" + strings.Join(c.options, ", ") + ")"
	}
	return c.table, sql, input
}

var lineNumber = regexp.MustCompile(`line (\d+)`)

func TestCopyInput(t *testing.T) {
	p := connect(t, sluiceDSN(), reference.DSN(t), "copy_input")
	for _, table := range copyTables {
		p.both(fmt.Sprintf("CREATE TABLE %s (a text, k %s, b text)", table.name, table.key))
		if table.name == "copied" {
			p.must(p.sluice, "SELECT create_reference_table('copied')")
		} else {
			p.must(p.sluice, fmt.Sprintf("SELECT create_distributed_table('%s', 'k')", table.name))
		}
	}
	hasDefault := !strings.HasPrefix(p.plain.ParameterStatus("server_version"), "15")
	g := &generator{Rand: rand.New(rand.NewPCG(*seed, 0))}
	// The key is replaced by a fixed spelling, which must not hide the open quote.
	if a := p.copyIn(p.sluice, "COPY by_time (k) FROM STDIN (FORMAT csv)", []byte(`infinity"`), 1); a.err == nil {
		t.Error("an unterminated quote was accepted")
	}
	var loaded, refused, failed, sameError int
	for i := 0; i < *copies && !t.Failed(); i++ {
		table, sql, input := g.copyIn(hasDefault)
		got := p.copyIn(p.sluice, sql, input, pick(g, 1, 7, 1<<16))
		if got.refused() {
			refused++
			continue
		}
		want := p.copyIn(p.plain, sql, input, 1<<16)
		if (got.err == nil) != (want.err == nil) || got.tag != want.tag {
			t.Errorf("Sluice: %v\nPostgreSQL: %v", got, want)
		}
		if want.err == nil {
			loaded++
		} else if failed++; got.err != nil && got.err.Message == want.err.Message && lineNumber.FindString(got.err.Where) == lineNumber.FindString(want.err.Where) {
			sameError++
			if got.err.Where != want.err.Where && !strings.Contains(sql, "ENCODING") {
				t.Errorf("Sluice: %q\nPostgreSQL: %q", got.err.Where, want.err.Where)
			}
		} else if got.err != nil && !blamesTheInput(got.err, want.err, input) {
			t.Errorf("Sluice: %v\nPostgreSQL: %v", got, want)
		}
		p.checkPlacement(table.name)
		p.both("DELETE FROM " + table.name)
		if t.Failed() {
			t.Logf("seed %d: %s with %q", *seed, sql, input)
		}
	}
	t.Logf("%d inputs loaded, %d refused, %d failed on both, %d of those with the same message and line", loaded, refused, failed, sameError)
	if loaded < *copies/4 || refused > *copies/10 || sameError < failed*9/10 {
		t.Error("too few inputs loaded, or too few errors were the same")
	}
}

// blamesTheInput allows another error than PostgreSQL's, since with several bad rows another shard
// may fail first. It must still be about the data, and cannot name a line before the first bad one.
func blamesTheInput(got, want *pgconn.PgError, input []byte) bool {
	if got.Code == "22021" && got.Message == want.Message && bytes.ContainsRune(input, '\r') {
		return true // a shard looks past a carriage return, and blames the line that it ends for a bad byte after it
	}
	line := func(e *pgconn.PgError) int {
		n, _ := strconv.Atoi(strings.TrimPrefix(lineNumber.FindString(e.Where), "line "))
		return n
	}
	return (strings.HasPrefix(got.Code, "22") || got.Code == want.Code) && (line(got) == 0 || line(got) >= line(want))
}

// checkPlacement compares a table's rows, and looks for each key on its own shard.
func (p *pair) checkPlacement(table string) {
	p.t.Helper()
	p.agree(statement{sql: "SELECT * FROM " + table})
	for _, row := range p.must(p.plain, "SELECT DISTINCT k FROM "+table+" WHERE k IS NOT NULL") {
		p.agree(statement{sql: "SELECT * FROM " + table + " WHERE k = $1", extended: true, params: row})
	}
}

func TestLargeCopy(t *testing.T) {
	p := connect(t, sluiceDSN(), reference.DSN(t), "large_copy")
	p.both("CREATE TABLE t (k bigserial PRIMARY KEY, n int CHECK (n > 0), v text)")
	p.must(p.sluice, "SELECT create_distributed_table('t', 'k')")
	const rows = 120_000
	input := func(keyed bool, bad int) []byte {
		b := []byte("header\n")
		for i := 1; i <= rows; i++ {
			if keyed {
				b = fmt.Appendf(b, "%d,", -i)
			}
			b = fmt.Appendf(b, "%d,\"%s\"\n", min(i, max(i-bad, bad-i)), strings.Repeat("two\nlines", i%3))
		}
		return b
	}
	for list, keyed := range map[string]bool{"": true, "(n, v)": false} {
		// The good input goes first, since a failed COPY uses up more of the sequence here.
		for _, bad := range []int{0, 1, 77_777, rows} {
			sql, data := "COPY t "+list+" FROM STDIN (FORMAT csv, HEADER)", input(keyed, bad)
			got, want := p.copyIn(p.sluice, sql, data, 1<<16), p.copyIn(p.plain, sql, data, 1<<16)
			if !got.equals(want) || want.err != nil && got.err.Where != want.err.Where {
				t.Errorf("%s with bad row %d\nSluice: %v\nPostgreSQL: %v", sql, bad, got, want)
			}
			p.agree(statement{sql: "SELECT count(*), sum(k * n), sum(length(v)) FROM t"})
			p.agree(statement{sql: "SELECT * FROM t WHERE k IN (1, 50001, -120000, -5)"})
			p.both("TRUNCATE t")
		}
	}
}

func TestCopyErrorsSpeakOfTheClientsFile(t *testing.T) {
	p := connect(t, sluiceDSN(), reference.DSN(t), "copy_errors")
	for table, place := range map[string]string{
		"spread": "create_distributed_table('spread', 'k')", "keyed": "create_distributed_table('keyed', 'id')",
		"staged": "create_distributed_table('staged', 'k')", "copies": "create_reference_table('copies')", "plain": "1",
	} {
		p.both("CREATE TABLE " + table + " (id serial, note text DEFAULT repeat('a,\"', 50), k int CHECK (k > 0), v text)")
		if table == "staged" {
			p.both("CREATE FUNCTION idle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'")
			p.both("CREATE TRIGGER idle AFTER INSERT ON staged FOR EACH ROW EXECUTE FUNCTION idle()")
		}
		p.must(p.sluice, "SELECT "+place)
		for _, c := range []struct{ client, options, input string }{
			{"UTF8", "FORMAT csv, HEADER match", "k,V\r\n1,a\r\n"},
			{"UTF8", "FORMAT csv, HEADER match", "k,v,w\n"},
			{"UTF8", "FORMAT csv, HEADER match", ""},
			{"UTF8", "FORMAT csv", "1,a\n2,\"b\nc\"\n3\n"},
			{"UTF8", "FORMAT csv", "1,a\n\n"},
			{"UTF8", "FORMAT text", "1\ta\n0\t" + strings.Repeat("x", 97) + "\n"},
			{"UTF8", "FORMAT text", "1\ta\n0\tx" + strings.Repeat("é", 60) + "\n"},
			{"UTF8", "FORMAT binary", "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x01\xff\xff\xff\xff\xff\xff"},
			{"WIN1252", "FORMAT csv", strings.Repeat("1,\xe9\n2,b\n", 50) + "3,\"\xc3\n\x81\"\n4,\x8d\n"},
			{"WIN1252", "FORMAT csv", "1,a\n\x81,b\n"},
		} {
			p.both("SET client_encoding = " + c.client)
			sql := "COPY " + table + " (k, v) FROM STDIN (" + c.options + ")"
			got, want := p.copyIn(p.sluice, sql, []byte(c.input), 64).err, p.copyIn(p.plain, sql, []byte(c.input), 64).err
			if got == nil || want == nil || got.Error() != want.Error() || got.Where != want.Where {
				t.Errorf("%s with %q\nSluice: %#v\nPostgreSQL: %#v", sql, c.input, got, want)
			}
		}
	}
}
