package plan

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/confine"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/test/plainpg"
)

var rewrite = flag.Bool("rewrite", false, "rewrite the expected plans in testdata")

const testSchema = `
CREATE TABLE accounts (id int8 PRIMARY KEY, name text, balance numeric);
CREATE TABLE orders (account int8, id int8, item int8, placed timestamptz DEFAULT now(), PRIMARY KEY (account, id));
CREATE TABLE items (id bigserial PRIMARY KEY, name text, venue int8);
CREATE TABLE venues (id int8 PRIMARY KEY, name text);
CREATE TABLE notes (id int8 PRIMARY KEY, body text);
CREATE VIEW spending AS SELECT account, count(*) AS n FROM orders GROUP BY account`

var testPath = catalog.Path{"public"}

func testCatalog(version uint64) *catalog.Catalog {
	column := func(name string, oid uint32, otherwise string) catalog.Column {
		return catalog.Column{Name: name, Type: oid, TypeName: builtinTypes()[oid], Base: shardkey.Type{OID: oid, Modifier: -1}, Default: otherwise}
	}
	number := func(name string) catalog.Column { return column(name, pgtype.Int8OID, "") }
	text := func(name string) catalog.Column { return column(name, pgtype.TextOID, "") }
	contents := catalog.Contents{Prover: confine.Prover{}}
	add := func(name string, kind catalog.Kind, keyColumns int, columns ...catalog.Column) *catalog.Relation {
		r := &catalog.Relation{OID: uint32(20000 + len(contents.Relations)), Schema: "public", Name: name, Kind: kind, Columns: columns}
		if keyColumns > 0 {
			r.Unique = []catalog.Unique{{Name: name + "_pkey", Primary: true, Exact: true}}
		}
		for _, c := range columns[:keyColumns] {
			r.Unique[0].Columns = append(r.Unique[0].Columns, c.Name)
		}
		contents.Relations = append(contents.Relations, r)
		return r
	}
	add("accounts", catalog.Distributed, 1, number("id"), text("name"), column("balance", pgtype.NumericOID, ""))
	orders := add("orders", catalog.Distributed, 2, number("account"), number("id"), number("item"), column("placed", pgtype.TimestamptzOID, "now()"))
	add("items", catalog.Distributed, 1, column("id", pgtype.Int8OID, "nextval('public.items_id_seq'::regclass)"), text("name"), number("venue"))
	add("venues", catalog.Reference, 1, number("id"), text("name"))
	add("notes", catalog.Plain, 1, number("id"), text("body"))
	view := add("spending", catalog.View, 0, number("account"), number("n"))
	view.Definition, view.Reads = "SELECT account, count(*) AS n FROM public.orders GROUP BY account", []uint32{orders.OID}
	return catalog.New(version, 4, contents)
}

type describer struct{ conn *pgconn.PgConn }

func (d describer) Describe(ctx context.Context, sql string, paramTypes []uint32) (Description, error) {
	statement, err := d.conn.Prepare(ctx, "", sql, paramTypes)
	if err != nil {
		return Description{}, err
	}
	description := Description{Params: statement.ParamOIDs}
	for _, f := range statement.Fields {
		description.Columns = append(description.Columns, Column{f.Name, f.DataTypeOID})
	}
	return description, nil
}

// TestPlans reads files in which each statement, on a line of its own, is followed by its plan, indented.
func TestPlans(t *testing.T) {
	conn, err := pgconn.Connect(t.Context(), plainpg.Start(t))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close(t.Context())
	if _, err := conn.Exec(t.Context(), testSchema).ReadAll(); err != nil {
		t.Fatal(err)
	}
	files, _ := filepath.Glob("testdata/*.txt")
	for _, file := range files {
		want, _ := os.ReadFile(file)
		var got strings.Builder
		for line := range strings.Lines(string(want)) {
			if strings.HasPrefix(line, "\t") {
				continue
			}
			got.WriteString(line)
			if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
				for _, part := range showPlan(t.Context(), describer{conn}, line, strings.Contains(file, "spread")) {
					got.WriteString("\t" + part + "\n")
				}
			}
		}
		if *rewrite {
			if err := os.WriteFile(file, []byte(got.String()), 0o644); err != nil {
				t.Fatal(err)
			}
		} else if got.String() != string(want) {
			t.Errorf("the plans in %s have changed; run with -rewrite and review the difference", file)
		}
	}
}

func showPlan(ctx context.Context, d describer, sql string, spread bool) []string {
	showError := func(err error) []string { return []string{sqlerr.From(err).Code + " " + sqlerr.From(err).Message} }
	p, err := New(testCatalog(1), testPath, sql)
	if err != nil {
		return showError(err)
	}
	switch s := p.Statement.(type) {
	case *DDL:
		return []string{fmt.Sprint("DDL, call ", s.Call != nil)}
	case *Query:
		if !spread {
			return showWhole(s)
		}
		description, err := d.Describe(ctx, s.Describe, nil)
		if err != nil {
			return showError(err)
		}
		program, err := s.Spread(ctx, d, Caller{ParamTypes: description.Params})
		if err != nil {
			return showError(err)
		}
		var lines []string
		for _, step := range program.Steps {
			var output physical.Output
			if last, ok := program.Ending.(*physical.Return); ok && last.Step == step {
				output = last.Output
			}
			lines = append(lines, showStep(step, output))
		}
		return append(lines, showOperations(program)...)
	}
	fields, _ := json.Marshal(p.Statement)
	return []string{fmt.Sprintf("%T %s", p.Statement, fields)}
}

func showWhole(q *Query) []string {
	lines := []string{showStep(q.Whole, physical.Output{})}
	if q.Turn != nil {
		lines = append(lines, "turn "+showKeys(q.Turn.Values))
	}
	if q.Split != nil && q.Split.Arrays != nil {
		lines = append(lines, fmt.Sprintf("split by %s, arrays %v", showKeys(q.Split.Keys), q.Split.Arrays))
	} else if q.Split != nil {
		sql, args := q.Split.Statement([]int{len(q.Split.Keys) - 1})
		lines = append(lines, fmt.Sprintf("split by %s, last row: %s %v", showKeys(q.Split.Keys), sql, args))
	}
	return lines
}

func showKeys(keys []physical.Key) string {
	var values []string
	for _, k := range keys {
		if k.Param != 0 {
			k.Text = fmt.Sprint("$", k.Param)
		}
		if k.Array {
			k.Text += "..."
		}
		values = append(values, k.Text)
	}
	return "[" + strings.Join(values, " ") + "]"
}

// showOperations names a Program's stages and ending, unless it only gathers and returns.
func showOperations(p *physical.Program) []string {
	var names []string
	for _, stage := range p.Stages {
		names = append(names, reflect.TypeOf(stage).Elem().Name())
	}
	names = append(names, reflect.TypeOf(p.Ending).Elem().Name())
	if !slices.ContainsFunc(names, func(name string) bool { return name != "Gather" && name != "Return" }) {
		return nil
	}
	return []string{"as " + strings.Join(names, ", ")}
}

func showStep(s *physical.Step, out physical.Output) string {
	words := []string{[...]string{"reads", "writes", "runs code"}[s.Effect]}
	note := func(present bool, word string) {
		if present {
			words = append(words, word)
		}
	}
	note(s.Route.All, "all")
	note(s.Route.First, "first")
	note(s.Route.Keys != nil, showKeys(s.Route.Keys))
	switch d := s.Dispatch.(type) {
	case *physical.Narrow:
		if d.Within != nil {
			note(true, fmt.Sprint("within ", showKeys(d.Within.Keys), d.Within.Columns))
		}
		note(d.Divided != nil, "divided")
	case *physical.Copies:
		note(true, "copies")
	case *physical.Deal:
		note(true, "dealt")
	}
	note(s.Blind, "blind")
	note(out.Order != nil, fmt.Sprintf("merge %v hiding %d", out.Order, out.Hidden))
	note(out.Distinct, "distinct")
	note(out.Limit != nil, "limit")
	note(out.Encode != nil, "encode")
	if s.Verbatim {
		return strings.Join(words, " ")
	}
	return strings.Join(words, " ") + ": " + inputText.ReplaceAllString(strings.ReplaceAll(s.SQL, "pg_catalog.", ""), "(input $1)")
}

var inputText = regexp.MustCompile(`\(SELECT sluice_c1::[^()]* FROM ROWS FROM \(unnest\((\$\d+).*? t\([^()]*\)\)`)

func TestCacheIsKeyedByCatalogAndPath(t *testing.T) {
	var cache Cache
	cat := testCatalog(1)
	plan := func(cat *catalog.Catalog, path catalog.Path) *Plan {
		p, err := cache.Plan(t.Context(), cat, path, "SELECT * FROM accounts")
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	first := plan(cat, testPath)
	if elsewhere := plan(cat, catalog.Path{"other"}); elsewhere.Statement.(*Query).Whole.Route.All {
		t.Error("another search path got the plan for public.accounts")
	}
	if plan(cat, testPath) != first {
		t.Error("the plan was not reused")
	}
	if plan(testCatalog(2), testPath) == first {
		t.Error("a new catalog got the old plan")
	}
}

func TestCacheIsBoundedAndKeepsWhatIsUsed(t *testing.T) {
	var cache Cache
	cat, padding := testCatalog(1), strings.Repeat(" ", maxCachedText-100)
	used, _ := cache.Plan(t.Context(), cat, testPath, "BEGIN")
	unused, _ := cache.Plan(t.Context(), cat, testPath, "COMMIT")
	for i := range 3 * generationBytes / (4 * len(padding)) {
		if _, err := cache.Plan(t.Context(), cat, testPath, fmt.Sprint("SHOW a", i, padding)); err != nil {
			t.Fatal(err)
		}
		if again, _ := cache.Plan(t.Context(), cat, testPath, "BEGIN"); again != used {
			t.Fatal("a plan in use was dropped")
		}
	}
	if again, _ := cache.Plan(t.Context(), cat, testPath, "COMMIT"); again == unused {
		t.Error("a plan was kept beyond the limit")
	}
}

func FuzzNew(f *testing.F) {
	files, _ := filepath.Glob("testdata/*.txt")
	for _, file := range files {
		text, _ := os.ReadFile(file)
		for line := range strings.Lines(string(text)) {
			f.Add(line)
		}
	}
	cat := testCatalog(1)
	f.Fuzz(func(t *testing.T, sql string) {
		if _, err := New(cat, testPath, sql); err != nil && sqlerr.From(err).Code == sqlerr.CodeInternal {
			t.Fatal(err)
		}
	})
}

func BenchmarkPlan(b *testing.B) {
	const sql = "SELECT id, item FROM orders WHERE account = $1 ORDER BY id DESC LIMIT 10"
	cat := testCatalog(1)
	var cache Cache
	cached := func(cat *catalog.Catalog, path catalog.Path, sql string) (*Plan, error) {
		return cache.Plan(b.Context(), cat, path, sql)
	}
	for name, plan := range map[string]func(*catalog.Catalog, catalog.Path, string) (*Plan, error){"new": New, "cached": cached} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := plan(cat, testPath, sql); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
