package session

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/test/testcluster"
)

const (
	// python and jdbcJar are where Debian's packages put them.
	python  = "/usr/bin/python3"
	jdbcJar = "/usr/share/java/postgresql.jar"
	drivers = "testdata/drivers/"
)

// need skips a test whose driver is not installed, except in CI, which installs them all.
func need(t *testing.T, path string) {
	if _, err := os.Stat(path); err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
}

func jdbcURL(t *testing.T, dsn string) string {
	u, err := url.Parse(dsn)
	if err != nil {
		t.Fatal(err)
	}
	password, _ := u.User.Password()
	return fmt.Sprintf("jdbc:postgresql://%s/sluice?user=sluice&password=%s&%s", u.Host, password, cmp.Or(u.RawQuery, "sslmode=prefer"))
}

func command(t *testing.T, args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), 4*testcluster.Patience)
	t.Cleanup(cancel)
	return exec.CommandContext(ctx, args[0], args[1:]...)
}

// Each program loads the numbers 1 to 1,000 into items in several ways, reads them back in several more, and checks as it goes.
func TestDrivers(t *testing.T) {
	dsn := cluster.DSNs()[0]
	c := connect(t, 0)
	c.Run("create table items (k bigint primary key, v text, at timestamptz default now()); select create_distributed_table('items', 'k')")
	defer c.Run("drop table items")
	for name, driver := range map[string]struct {
		needs string
		args  []string
	}{
		"psycopg":       {"/usr/lib/python3/dist-packages/psycopg", []string{python, drivers + "with_psycopg.py", dsn}},
		"asyncpg":       {"/usr/lib/python3/dist-packages/asyncpg", []string{python, drivers + "with_asyncpg.py", dsn}},
		"JDBC":          {jdbcJar, []string{"java", "-cp", jdbcJar, drivers + "WithJdbc.java", jdbcURL(t, dsn)}},
		"node-postgres": {drivers + "node_modules/pg", []string{"node", drivers + "with-pg.js", dsn}},
		"postgres.js":   {drivers + "node_modules/postgres", []string{"node", drivers + "with-postgres.js", dsn}},
	} {
		t.Run(name, func(t *testing.T) {
			need(t, driver.needs)
			c := testcluster.Session{Conn: c.Conn, T: t}
			c.Run("delete from items")
			if out, err := command(t, driver.args...).CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
			c.Want("500500", "select sum(k) from items where v = 'v' || k")
		})
	}
	for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeDescribeExec, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
		t.Run("pgx "+mode.String(), func(t *testing.T) {
			testcluster.Session{Conn: c.Conn, T: t}.Run("delete from items")
			withPgx(t, mode)
		})
	}
}

func withPgx(t *testing.T, mode pgx.QueryExecMode) {
	ctx := t.Context()
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	config, err := pgx.ParseConfig(cluster.DSNs()[0])
	must(nil, err)
	config.DefaultQueryExecMode = mode
	conn, err := pgx.ConnectConfig(ctx, config)
	must(nil, err)
	defer conn.Close(ctx)

	batch := &pgx.Batch{}
	for k := 1; k <= 700; k++ {
		batch.Queue("insert into items (k, v) values ($1, $2)", k, fmt.Sprint("v", k))
	}
	must(nil, conn.SendBatch(ctx, batch).Close())
	must(conn.CopyFrom(ctx, pgx.Identifier{"items"}, []string{"k", "v"}, pgx.CopyFromSlice(300, func(i int) ([]any, error) {
		return []any{701 + i, fmt.Sprint("v", 701+i)}, nil
	})))

	// pgx fetches in binary from a cursor that was declared without a format.
	for _, begin := range []string{"begin", "begin isolation level read committed"} {
		must(conn.Exec(ctx, begin+"; declare c cursor for select k, v, at from items order by k"))
		type item struct {
			K  int
			V  string
			At any
		}
		for first := 1; first <= 1000; first += 250 {
			rows, _ := conn.Query(ctx, "fetch 250 from c")
			items, err := pgx.CollectRows(rows, pgx.RowToStructByPos[item])
			if err != nil || len(items) != 250 || items[249].K != first+249 || items[0].V != fmt.Sprint("v", first) {
				t.Fatalf("%s: from %d: %v, %.100v", begin, first, err, items)
			}
		}
		must(conn.Exec(ctx, "commit"))
	}
}

type example struct {
	needs string
	args  []string
}

func examples(t *testing.T, dsn string) map[string]example {
	return map[string]example{
		"Go":     {".", []string{"go", "run", "../../examples/go", dsn}},
		"Python": {"/usr/lib/python3/dist-packages/psycopg", []string{python, "../../examples/python/transfer.py", dsn}},
		"Java":   {jdbcJar, []string{"java", "-cp", jdbcJar, "../../examples/java/Transfer.java", jdbcURL(t, dsn)}},
	}
}

// Each example meets a conflict after a result, then loses its session, and must still move the money once.
func TestExamples(t *testing.T) {
	dsn := cluster.DSNs()[0]
	c := connect(t, 0)
	// With a primary key the snapshot would move past the rival's commit.
	c.Run("create table accounts (id bigint, balance bigint); select create_distributed_table('accounts', 'id')")
	defer c.Run("drop table accounts")
	for name, example := range examples(t, dsn) {
		t.Run(name, func(t *testing.T) {
			need(t, example.needs)
			c, rival := connect(t, 0), connect(t, 1)
			c.Run("delete from accounts; insert into accounts values (1, 100), (2, 100)")
			rival.Run("begin; update accounts set balance = balance + 1000 where id = 2")
			var out strings.Builder
			cmd := command(t, append(example.args, "1", "2", "7")...)
			cmd.Stdout, cmd.Stderr = &out, &out
			if err := cmd.Start(); err != nil {
				t.Fatal(err)
			}
			const blocked = "from sluice.sessions where state = 'active' and query like 'UPDATE%balance + %'"
			// One query, since the session is idle for a moment between preparing the statement and running it.
			var pid string
			testcluster.Eventually(t, "the example runs its second update", func() bool {
				pid = c.Run("select pid " + blocked)
				return pid != ""
			})
			restarts := c.Stat("restarts_sent")
			c.Run("select sluice.terminate_session(%s)", pid)
			c.Await("1", "select count(*) "+blocked+" and pid <> "+pid)
			rival.Run("commit")
			if err := cmd.Wait(); err != nil {
				t.Fatalf("%v\n%s", err, &out)
			}
			c.Want("{93,1107}", "select array_agg(balance order by id) from accounts")
			c.Want("committed", "select sluice.transaction_outcome('%s')", strings.Fields(out.String())[1])
			if got := c.Stat("restarts_sent") - restarts; got != 1 {
				t.Errorf("the example was sent %d restarts, want 1", got)
			}
		})
	}
}
