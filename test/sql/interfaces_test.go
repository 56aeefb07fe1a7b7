package sql_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/test/plainpg"
)

const benchRows = 100_000

// workload moves n rows through one interface, and returns how many the server reported.
type workload struct {
	name string
	run  func(ctx context.Context, c *pgx.Conn, keys []int) (int, error)
}

func list(keys []int, format string) string {
	items := make([]string, len(keys))
	for i, k := range keys {
		items[i] = fmt.Sprintf(format, k)
	}
	return strings.Join(items, "")
}

func exec(ctx context.Context, c *pgx.Conn, sql string, args ...any) (int, error) {
	tag, err := c.Exec(ctx, sql, args...)
	return int(tag.RowsAffected()), err
}

func pipeline(sql string) func(context.Context, *pgx.Conn, []int) (int, error) {
	return func(ctx context.Context, c *pgx.Conn, keys []int) (n int, err error) {
		batch := &pgx.Batch{}
		for _, k := range keys {
			batch.Queue(sql, k).QueryRow(func(row pgx.Row) error { n++; return row.Scan(nil) })
		}
		err = c.SendBatch(ctx, batch).Close()
		return n, err
	}
}

var workloads = []workload{
	{"simple-select", func(ctx context.Context, c *pgx.Conn, keys []int) (int, error) {
		return exec(ctx, c, "SELECT * FROM source WHERE k IN ("+list(keys, ",%d")[1:]+")")
	}},
	{"simple-insert", func(ctx context.Context, c *pgx.Conn, keys []int) (int, error) {
		return exec(ctx, c, "INSERT INTO sink VALUES "+list(keys, ",(%d, 'some text')")[1:])
	}},
	{"prepared-select", func(ctx context.Context, c *pgx.Conn, keys []int) (int, error) {
		return exec(ctx, c, "SELECT * FROM source WHERE k = ANY ($1)", keys)
	}},
	{"prepared-insert", func(ctx context.Context, c *pgx.Conn, keys []int) (int, error) {
		return exec(ctx, c, "INSERT INTO sink SELECT unnest($1::int[]), 'some text'", keys)
	}},
	{"pipelined-select", pipeline("SELECT v FROM source WHERE k = $1")},
	{"pipelined-insert", pipeline("INSERT INTO sink VALUES ($1, 'some text') RETURNING k")},
	{"copy-in", func(ctx context.Context, c *pgx.Conn, keys []int) (int, error) {
		tag, err := c.PgConn().CopyFrom(ctx, strings.NewReader(list(keys, "%d\tsome text\n")), "COPY sink FROM STDIN")
		return int(tag.RowsAffected()), err
	}},
	{"copy-out", func(ctx context.Context, c *pgx.Conn, keys []int) (int, error) {
		tag, err := c.PgConn().CopyTo(ctx, io.Discard, fmt.Sprintf("COPY (SELECT * FROM source WHERE k <= %d) TO STDOUT", len(keys)))
		return int(tag.RowsAffected()), err
	}},
	{"cursor", func(ctx context.Context, c *pgx.Conn, keys []int) (total int, err error) {
		_, err = exec(ctx, c, fmt.Sprintf("BEGIN; DECLARE c CURSOR FOR SELECT * FROM source WHERE k <= %d ORDER BY k", len(keys)))
		for n := 1; n > 0 && err == nil; total += n {
			n, err = exec(ctx, c, "FETCH 100 c")
		}
		if err == nil {
			_, err = exec(ctx, c, "COMMIT")
		}
		return total, err
	}},
}

// BenchmarkInterfaces times one client on the cluster and on plain PostgreSQL, with new keys each time.
func BenchmarkInterfaces(b *testing.B) {
	ctx := b.Context()
	plain, err := pgx.Connect(ctx, plainpg.Start(b))
	if err != nil {
		b.Fatal(err)
	}
	servers := []*pgx.Conn{cluster.Connect(b, 0), plain}
	for i, c := range servers {
		setUp := []string{"SELECT create_distributed_table('source', 'k'); SELECT create_distributed_table('sink', 'k');", ""}[i]
		if _, err := c.Exec(ctx, "CREATE TABLE source (k int PRIMARY KEY, v text); CREATE TABLE sink (k int, v text);"+setUp+
			fmt.Sprintf("INSERT INTO source SELECT g, md5(g::text) FROM generate_series(1, %d) g; ANALYZE source", benchRows)); err != nil {
			b.Fatal(err)
		}
		defer func() { _, _ = c.Exec(ctx, "DROP TABLE source, sink") }()
	}
	for _, w := range workloads {
		for _, size := range []int{5, 5000} {
			for i, server := range []string{"sluice", "plain"} {
				b.Run(fmt.Sprintf("%s/%d/%s", w.name, size, server), func(b *testing.B) {
					keys := make([]int, size)
					for round := 0; b.Loop(); round++ {
						for j := range keys {
							keys[j] = (round*31+j*7919)%benchRows + 1
						}
						if n, err := w.run(ctx, servers[i], keys); n != size || err != nil {
							b.Fatalf("%d rows, %v", n, err)
						}
					}
				})
			}
		}
	}
}
