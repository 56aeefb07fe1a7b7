package sqltext

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

func times(n int, s string) string { return strings.Repeat(s, n) }

var shapeCases = []struct{ first, second, want string }{
	{"SELECT a FROM t WHERE k = 1 AND s = 'x' LIMIT 9", "SELECT a FROM t WHERE k = 2 AND s = 'x' LIMIT 9", "SELECT a FROM t WHERE k = $1 AND s = 'x' LIMIT 9 [23] [2]"},
	{"update t set v=v+-1,s='' where k=3000000000", "update t set v=v+-2,s='it''s' where k=3000000001", "update t set v=v+$1,s=$2 where k=$3 [23 0 20] [-2 it's 3000000001]"},
	{"INSERT INTO t VALUES (1.5, 'a'::text, f('x', 1))", "INSERT INTO t VALUES (.2e3, 'b'::text, f('y', 2))", "INSERT INTO t VALUES ($1, $2::text, f('y', $3)) [1700 0 23] [.2e3 b 2]"},
	{"SELECT a + 1 FROM t GROUP BY a + 1 ORDER BY 1", "SELECT a + 2 FROM t GROUP BY a + 2 ORDER BY 2", ""},
	{"SELECT 'a', 'a'::varchar(1), char 'a', interval '1' day, concat('a')", "SELECT 'b', 'b'::varchar(2), char 'b', interval '2' day, concat('b')", ""},
	{"SELECT date '2020-01-01', lower('a') ORDER BY 1", "SELECT date '2020-01-02', lower('b') ORDER BY 1", "SELECT  CAST($1 AS date ), lower($2) ORDER BY 1 [0 0] [2020-01-02 b]"},
	{"UPDATE t SET s = CASE k WHEN 1 THEN 'a' END WHERE (k, s) > (1, 'a')", "UPDATE t SET s = CASE k WHEN 2 THEN 'b' END WHERE (k, s) > (3, 'c')",
		"UPDATE t SET s = CASE k WHEN $1 THEN $2 END WHERE (k, s) > ($3, $4) [23 0 23 0] [2 b 3 c]"},
	{"SELECT GROUP BY a > 1 HAVING a > 1 AND count(*) > 1", "SELECT GROUP BY a > 2 HAVING a > 2 AND count(*) > 2", "SELECT GROUP BY a > 2 HAVING a > 2 AND count(*) > $1 [23] [2]"},
	{"SELECT WHERE k IN (" + times(20, "1, ") + "2)", "SELECT WHERE k IN (" + times(9000, "3 ,") + "4)", "SELECT WHERE k  = ANY ($1) [0] [{" + times(9000, "3,") + "4}]"},
	{"SELECT WHERE s IN (" + times(20, "'',") + "'')", "SELECT WHERE s IN (" + times(16, "'NULL',") + `'a''\"')`, "SELECT WHERE s  = ANY ($1) [0] [{" + times(16, `"NULL",`) + `"a'\\\""}]`},
	{"SELECT 1, '" + times(maxShaped, "a") + "'::text", "SELECT 1, 'b'::text", "SELECT $1, $2::text [23 0] [1 b]"},
	{"SELECT FROM t WHERE 'a' IN (x, y) AND'a'=z OR x BETWEEN-1 AND y", "SELECT FROM t WHERE 'b' IN (x, y) AND'b'=z OR x BETWEEN-2 AND y", ""},
	{"SELECT FROM t WHERE k = -2147483649", "SELECT FROM t WHERE k = -2147483648", ""},
	{"INSERT INTO t VALUES ('2020-01-01')", "INSERT INTO t VALUES ('now')", ""},
	{"UPDATE t SET during = '[2020-01-01,now)'", "UPDATE t SET during = '[2020-01-02,now)'", ""},
	{"SELECT FROM t WHERE s = 'a'\n'b' AND u = E'\\'1' /* 1 /* */ */ AND v = $x$1$x$", "SELECT FROM t WHERE s = 'c'\n'b' AND u = E'\\'2' /* 1 /* */ */ AND v = $x$2$x$", ""},
	{"SELECT 'a'::short, ARRAY['a']::short[]", "SELECT 'b'::short, ARRAY['b']::short[]", ""},
	{"SELECT $1, 1", "SELECT $1, 2", ""},
	{"INSERT INTO t DEFAULT VALUES ON CONFLICT (k) WHERE v = 1 DO NOTHING", "INSERT INTO t DEFAULT VALUES ON CONFLICT (k) WHERE v = 2 DO NOTHING", ""},
}

func TestShape(t *testing.T) {
	for _, c := range shapeCases {
		var shaper Shaper
		var shape Shape
		if shaper.Shape(c.first, &shape); shape.SQL != c.first {
			t.Errorf("%s: a constant that never varied was taken out: %s", c.first, shape.SQL)
		}
		if c.want == "" {
			c.want = c.second + " [] []"
		}
		for range 2 {
			shaper.Shape(c.second, &shape)
			if got := fmt.Sprintf("%s %v %s", shape.SQL, shape.Types, shape.Values); got != c.want {
				t.Errorf("got  %s\nwant %s", got, c.want)
			}
		}
	}
}

func TestRestorePointsIntoTheClientsText(t *testing.T) {
	var shaper Shaper
	var shape Shape
	shaper.Shape("SELECT FROM t WHERE s = 'a' AND k = 'b' AND nope", &shape)
	shaper.Shape("SELECT FROM t WHERE s = 'déjà vu' AND k = 'x' AND nope", &shape)
	if e := shape.Restore(&sqlerr.Error{Position: int32(strings.Index(shape.SQL, "nope") + 1)}); e.Position != 51 {
		t.Errorf("the name is at %d", e.Position)
	}
	if e := shape.Restore(&sqlerr.Error{Where: "unnamed portal parameter $2 = '...'"}); e.Position != 43 || e.Where != "" {
		t.Errorf("the constant is at %d, in %q", e.Position, e.Where)
	}
}

func TestListThatCannotBeAnArrayKeepsItsItems(t *testing.T) {
	for _, condition := range []string{"k NOT IN", "k + 1 IN", "true = k IN"} {
		var shaper Shaper
		var shape Shape
		for i := range 4 {
			shaper.Shape(fmt.Sprintf("SELECT WHERE %s (%s%d)", condition, times(minList, "0,"), i), &shape)
		}
		if !strings.HasSuffix(shape.SQL, "0,$1)") {
			t.Errorf("got %s", shape.SQL)
		}
	}
}

// FuzzShape checks that putting the values back into a shape gives the original's tree.
func FuzzShape(f *testing.F) {
	for _, c := range shapeCases {
		f.Add(c.second)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var shaper Shaper
		var shape Shape
		shaper.Shape(withOtherConstants(text), &shape)
		if shaper.Shape(text, &shape); shape.Lists != nil {
			shaper.KeepLists(&shape) // an array has another tree, so test/sql compares its answers
		}
		if len(shape.Values) == 0 {
			if shape.SQL != text {
				t.Fatalf("%q became %q", text, shape.SQL)
			}
			return
		}
		original, shaped := normalTree(t, text, nil), normalTree(t, shape.SQL, &shape)
		if !proto.Equal(original, shaped) {
			t.Fatalf("%q became %q with %q", text, shape.SQL, shape.Values)
		}
	})
}

func withOtherConstants(text string) string {
	b := []byte(text)
	for t := Scan(text, 0); t.Kind != End; t = Scan(text, t.End) {
		if t.Kind == Integer || t.Kind == Decimal {
			b[t.End-1] ^= 1
		} else if t.Kind == String && t.End-t.Start > 2 && b[t.Start+1] != '\'' {
			b[t.Start+1] = '~'
		}
	}
	return string(b)
}

// normalTree parses text, puts a shape's values in place of its parameters, and clears locations.
func normalTree(t *testing.T, text string, shape *Shape) *pg.Node {
	statements, err := Parse(text)
	if err != nil {
		t.Fatalf("%q: %v", text, err)
	}
	err = protorange.Range(statements[0].Stmt.ProtoReflect(), func(p protopath.Values) error {
		m, ok := p.Index(-1).Value.Interface().(interface{ Interface() proto.Message })
		if !ok {
			return nil
		}
		if n, ok := m.Interface().(*pg.Node); ok && n.GetParamRef() != nil {
			i := n.GetParamRef().Number - 1
			literal := string(shape.Values[i])
			if shape.Types[i] == 0 {
				literal = "'" + strings.ReplaceAll(literal, "'", "''") + "'"
			}
			n.Node = normalTree(t, "SELECT "+literal, nil).GetSelectStmt().TargetList[0].GetResTarget().Val.Node
		}
		if r := m.Interface().ProtoReflect(); r.Descriptor().Fields().ByName("location") != nil {
			r.Clear(r.Descriptor().Fields().ByName("location"))
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return statements[0].Stmt
}

// FuzzSplit compares Split with PostgreSQL's parser, on whatever that accepts.
func FuzzSplit(f *testing.F) {
	for _, seed := range []string{
		"", " ; -- only a comment", `SELECT ';', ";", $$;$$, $a$$$;$a$, E'\';' ; /* ; /* ; */ ; */ SELECT 2;;`,
		"SELECT 'a\\'; SELECT e'a'\n'\\';'; SELECT a$b$ FROM t; SELECT 1$1",
		"SELECT 1 /* id */", "SELECT 1 /* a */ + 1 /* b */ -- c\n; SELECT '*/' ",
		"CREATE RULE r AS ON INSERT TO t DO (SELECT 1; SELECT 2); BEGIN; END",
		"CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; SELECT 2 end; END; SELECT 1",
		"CREATE PROCEDURE p() BEGIN ATOMIC END; CREATE VIEW v AS SELECT begin atomic FROM t; SELECT 1",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, query string) {
		parts := slices.Collect(Split(query).All)
		statements, err := Parse(query)
		if err != nil || !utf8.ValidString(query) {
			return
		}
		same := slices.EqualFunc(parts, statements, func(part Statement, s *pg.RawStmt) bool {
			end := part.Offset + len(part.Text)
			want := int(s.StmtLocation + s.StmtLen)
			if s.StmtLen == 0 {
				want = len(query)
			}
			return query[part.Offset:end] == part.Text && (end == want || Scan(query, end).Start == want && strings.Contains(query[end:want], "*/"))
		})
		if !same {
			t.Fatalf("%q has %d statements, and was split into %+v", query, len(statements), parts)
		}
	})
}

// TestParseSurvivesDeepNesting would crash the process if a way to nest got past the limit.
func TestParseSurvivesDeepNesting(t *testing.T) {
	for _, c := range [][4]string{
		{"SELECT ", "(", "1", ")"}, {"SELECT ", "f(", "1", ")"}, {"SELECT ", "(SELECT ", "1", ")"}, {"SELECT 1", "", "", "+1"},
		{"SELECT ", "NOT ", "true", ""}, {"SELECT 1", "", "", "::int"}, {"SELECT 1", "", "", " IS NULL"}, {"SELECT 1, 2", "", "", " UNION SELECT 1, 2"},
		{"SELECT FROM t", "", "", " JOIN t ON a AND b"}, {"SELECT ", "CASE WHEN a AND b THEN ", "1", " END"}, {"SELECT ARRAY", "[", "1", "]"},
		{"SELECT 1", "", "", " + f(1, 2)"}, {"SELECT 1", "", "", " + CASE WHEN a OR b THEN 1 END"}, {"SELECT a", "", "", ` COLLATE "C"`},
		{"SELECT a", "", "", " AT TIME ZONE 'UTC'"}, {"SELECT 1", "", "", " + t.or"}, {"SELECT 1", "", "", " + t.end + t.when"},
		{"SELECT a", "", "", " BETWEEN 1 AND 2 IS TRUE"}, {"SELECT 1", "", "", " + (a).and"},
	} {
		nest := func(n int) string { return c[0] + strings.Repeat(c[1], n) + c[2] + strings.Repeat(c[3], n) }
		if _, err := Parse(nest(150)); err != nil {
			t.Errorf("%s: %v", nest(2), err)
		}
		for n := 200; n < 2*MaxNesting; n += n / 2 {
			if _, err := Parse(nest(n)); err != nil && sqlerr.From(err).Code != "54001" {
				t.Errorf("%s, %d times: %v", nest(2), n, err)
			}
		}
		if _, err := Parse(nest(100_000)); err == nil || sqlerr.From(err).Code != "54001" {
			t.Errorf("%s: %v", nest(2), err)
		}
	}
	for _, long := range []string{" OR a = 1", ", a + 1"} {
		if _, err := Parse("SELECT a" + strings.Repeat(long, 5000)); err != nil {
			t.Errorf("a long list does not nest: %v", err)
		}
	}
}

func BenchmarkLiteralStatement(b *testing.B) {
	var texts []string
	for i := range 1000 {
		texts = append(texts, fmt.Sprintf("SELECT id, price FROM listings WHERE event = %d AND status = 'open' ORDER BY price LIMIT 10", i*97))
	}
	var shaper Shaper
	var shape Shape
	for name, read := range map[string]func(string){
		"shape":     func(s string) { shaper.Shape(s, &shape) },
		"normalize": func(s string) { _, _ = pg.Normalize(s) },
		"parse":     func(s string) { _, _ = Parse(s) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				read(texts[i%len(texts)])
			}
		})
	}
}
