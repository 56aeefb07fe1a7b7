package plan

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
)

// oneColumn describes every statement as giving one bigint.
type oneColumn struct{}

func (oneColumn) Describe(context.Context, string, []uint32) (Description, error) {
	return Description{Columns: []Column{{"id", pgtype.Int8OID}}}, nil
}

func repeated(n int, part, between string) string {
	parts := make([]string, n)
	for i := range parts {
		parts[i] = strings.ReplaceAll(part, "#", fmt.Sprint(i))
	}
	return strings.Join(parts, between)
}

const pointRead = "SELECT id FROM accounts WHERE id = #"

var longStatements = map[string]func(n int) string{
	"union":      func(n int) string { return repeated(n, pointRead, " UNION ") },
	"union all":  func(n int) string { return repeated(n, pointRead, " UNION ALL ") },
	"except":     func(n int) string { return repeated(n, pointRead, " EXCEPT ") },
	"mixed":      func(n int) string { return repeated(n, "SELECT max(id) FROM accounts WHERE id = #", " UNION ALL ") },
	"counted":    func(n int) string { return "SELECT count(*) FROM (" + repeated(n, pointRead, " UNION ") + ") s" },
	"subqueries": func(n int) string { return "SELECT ARRAY[" + repeated(n, "("+pointRead+")", ", ") + "]" },
	"with": func(n int) string {
		return "WITH " + repeated(n, "w# AS ("+pointRead+")", ", ") + " SELECT ARRAY[" + repeated(n, "(TABLE w#)", ", ") + "]"
	},
}

func planLong(ctx context.Context, sql string) error {
	p, err := New(testCatalog(1), testPath, sql)
	if err == nil {
		_, err = p.Statement.(*Query).Spread(ctx, oneColumn{}, Caller{})
	}
	return err
}

func allocated(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// Four times the text would take sixteen times the memory if some step were quadratic.
func TestPlanningGrowsWithTheText(t *testing.T) {
	for name, statement := range longStatements {
		cost := func(n int) uint64 {
			return allocated(func() {
				if err := planLong(t.Context(), statement(n)); err != nil {
					t.Errorf("%s: %v", name, err)
				}
			})
		}
		if short, long := cost(100), cost(400); long > 6*short {
			t.Errorf("%s: 100 parts allocate %d bytes, and 400 allocate %d", name, short, long)
		}
	}
}

func TestCallsGrowWithTheirCode(t *testing.T) {
	cat := testCatalog(1)
	cost := func(n int) uint64 {
		return allocated(func() {
			if f, _, _ := cat.Block(t.Context(), "BEGIN "+repeated(n, "INSERT INTO accounts VALUES (#, '"+strings.Repeat("x", 100)+"');", " ")+" END"); len(f.FixedCalls()) != n {
				t.Errorf("%d of %d inserts call", len(f.FixedCalls()), n)
			}
		})
	}
	if short, long := cost(150), cost(600); long > 5*short {
		t.Errorf("150 inserts allocate %d bytes, and 600 allocate %d", short, long)
	}
}

func TestPlanningEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := planLong(ctx, longStatements["union"](100)); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

// The work is measured by what it allocates.
func TestPlanningABlockEndsWithItsContext(t *testing.T) {
	cat, code := testCatalog(1), "BEGIN "+repeated(300, "INSERT INTO accounts VALUES (#, 'a');", " ")+" END"
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for name, work := range map[string]func(context.Context) error{
		"reading": func(ctx context.Context) error {
			_, err := new(Cache).Plan(ctx, cat, testPath, "DO $$"+code+"$$")
			return err
		},
		"adding calls": func(ctx context.Context) error {
			_, _, err := cat.Block(ctx, code)
			return err
		},
	} {
		var finished, stopped error
		all, part := allocated(func() { finished = work(t.Context()) }), allocated(func() { stopped = work(ended) })
		if finished != nil || !errors.Is(stopped, context.Canceled) || part > all/4 {
			t.Errorf("%s: got %v after %d bytes, and with an ended context %v after %d", name, finished, all, stopped, part)
		}
	}
}

// Its calls make a body many times as long, and so too long to be read again.
func TestALongBlockKeepsItsGuardsOrIsRefused(t *testing.T) {
	name := strings.Repeat("x", 60) + "#"
	sum := repeated(40, name, " + ")
	for statement, want := range map[string]string{
		"INSERT INTO accounts VALUES (#, " + sum + ");":                "THEN RAISE; END IF",
		"SELECT count(*) INTO n FROM accounts WHERE id < " + sum + ";": "sluice.refuse(",
	} {
		code := "DECLARE n int; " + repeated(40, name+" int;", " ") + " BEGIN " + repeated(240, statement, " ") + " EXCEPTION WHEN others THEN NULL; END"
		if _, body, err := testCatalog(1).Block(t.Context(), code); err != nil || !strings.Contains(body, want) {
			t.Errorf("%.20s: got %v, and %d bytes without %q", statement, err, len(body), want)
		}
	}
}

func BenchmarkLongStatements(b *testing.B) {
	for name, statement := range longStatements {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := planLong(b.Context(), statement(400)); err != nil {
					b.Error(err)
				}
			}
		})
	}
}

// Each link uses the column before it four times.
func TestPlanningGrowsWithAChainsLength(t *testing.T) {
	for _, use := range []string{"v::bigint", "v::regclass", "v::timestamptz"} {
		cost := func(links int) uint64 {
			sql := "WITH s0 AS (SELECT id AS v FROM accounts WHERE id = 1)"
			for i := range links {
				sql += fmt.Sprintf(", s%d AS MATERIALIZED (SELECT CASE WHEN v < 0 THEN coalesce(v) WHEN v > 9 THEN least(v, v) ELSE v END AS v FROM s%d)", i+1, i)
			}
			if use == "v::regclass" {
				sql = strings.Replace(sql, "id AS v", "1 AS v", 1)
			}
			return allocated(func() {
				if _, err := New(testCatalog(1), testPath, fmt.Sprintf("%s SELECT %s FROM s%d, accounts WHERE id = 1", sql, use, links)); err != nil {
					t.Errorf("%s: %v", use, err)
				}
			})
		}
		if short, long := cost(5), cost(10); long > 4*short {
			t.Errorf("%s: 5 links allocate %d bytes, and 10 allocate %d", use, short, long)
			continue
		}
		// A search that allocates nothing shows only in its time.
		start := time.Now()
		if cost(15); time.Since(start) > 10*time.Second {
			t.Errorf("%s: 15 links took %v", use, time.Since(start))
		}
	}
}
