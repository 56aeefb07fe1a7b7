// Command gaps times the cases of journal/gaps.md on several servers in turn, and checks that all give the same answers:
//
//	go run ./journal/gaps -load postgres=DSN sluice=DSN citus=DSN
//
// The first server must be one plain PostgreSQL. The others' tables are distributed.
package main

import (
	"context"
	"flag"
	"fmt"
	"hash/maphash"
	"log"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

var (
	ctx  = context.Background()
	seed = maphash.MakeSeed()
)

// A trial is one kind of work. Its step is timed, and is taken count times in a round.
type trial struct {
	name  string
	count int
	step  func(*client)
}

// client is a session whose answers add up to a digest, and whose first error ends the round.
type client struct {
	*pgx.Conn
	*rand.Rand
	name, dsn string
	plain     bool
	zipf      *rand.Zipf
	// serial starts from the same number on each server, which is new in each round.
	serial int64
	digest uint64
	// waited is the time spent in calls to the server.
	waited time.Duration
	err    error
}

func main() {
	load := flag.Bool("load", false, "create the tables first")
	only := flag.String("run", "", "only the cases that match this expression")
	rounds := flag.Int("rounds", 3, "timed rounds, after one that warms up")
	flag.Parse()
	var clients []*client
	for i, arg := range flag.Args() {
		c := &client{plain: i == 0}
		c.name, c.dsn, _ = strings.Cut(arg, "=")
		if c.connect(); *load {
			if c.load(); c.err != nil {
				log.Fatal(c.name, ": ", c.err)
			}
		}
		clients = append(clients, c)
	}
	for _, t := range slices.Concat(reads, writes, sessions) {
		if regexp.MustCompile(*only).MatchString(t.name) {
			compare(t, clients, *rounds)
		}
	}
}

func (c *client) connect() {
	if c.Conn != nil {
		c.Close(ctx)
	}
	if c.Conn, c.err = pgx.Connect(ctx, c.dsn); c.err != nil {
		log.Fatal(c.err)
	}
}

// compare prints each server's median, least and greatest time for a step, in ms.
func compare(t trial, clients []*client, rounds int) {
	times, notes := make([][]float64, len(clients)), make([]string, len(clients))
	for round := range rounds + 1 {
		random := rand.Uint64()
		for i, c := range clients {
			if notes[i] != "" {
				continue
			}
			took := c.round(t, random)
			switch {
			case c.err != nil:
				notes[i] = fmt.Sprintf("%.90v", c.err)
				c.connect()
			case c.digest != clients[0].digest:
				notes[i] = "WRONG"
			case took > 2*time.Second && i > 0:
				notes[i] = fmt.Sprintf("%s (one round)", short(took.Seconds()*1000/float64(t.count)))
			case round > 0:
				times[i] = append(times[i], took.Seconds()*1000/float64(t.count))
			}
		}
	}
	fmt.Printf("| %s |", t.name)
	for i, list := range times {
		if slices.Sort(list); notes[i] == "" {
			notes[i] = fmt.Sprintf("%s (%s–%s)", short(list[len(list)/2]), short(list[0]), short(list[len(list)-1]))
		}
		fmt.Printf(" %s |", notes[i])
	}
	fmt.Println()
}

func short(ms float64) string {
	if ms >= 10 {
		return fmt.Sprintf("%.0f", ms)
	}
	return fmt.Sprintf("%.2g", ms)
}

func (c *client) round(t trial, random uint64) time.Duration {
	c.Rand = rand.New(rand.NewPCG(random, 0))
	c.zipf, c.serial = rand.NewZipf(c.Rand, 1.1, 2, tenants-1), 1<<32+int64(random>>24)
	c.digest, c.waited = 0, 0
	for i := 0; i < t.count && c.err == nil; i++ {
		t.step(c)
	}
	took := c.waited
	if strings.HasPrefix(t.name, "write") {
		for _, table := range scratch {
			c.ask("SELECT count(*), sum(hashtext(t::text)) FROM " + table + " t")
			c.ask("DELETE FROM " + table)
			c.ask("VACUUM " + table)
		}
	}
	return took
}

func (c *client) time(call func() error) {
	if c.err == nil {
		began := time.Now()
		c.err = call()
		c.waited += time.Since(began)
	}
}

// note adds a row to the digest. Its position counts if the rows are ordered.
func (c *client) note(position uint64, values [][]byte) {
	for _, v := range values {
		position = position*31 + maphash.Bytes(seed, v)
	}
	c.digest += position * position
}

func (c *client) read(sql string, rows pgx.Rows, err error) error {
	if err != nil {
		return err
	}
	var step uint64
	if i := strings.LastIndex(sql, "ORDER BY"); i >= 0 && !strings.Contains(sql[i:], ")") {
		step = 1
	}
	for at := uint64(0); rows.Next(); at += step {
		c.note(at, rows.RawValues())
	}
	c.digest += uint64(rows.CommandTag().RowsAffected())
	return rows.Err()
}

// query runs a prepared statement, unless args starts with another mode.
func (c *client) query(sql string, args ...any) {
	c.time(func() error {
		rows, err := c.Query(ctx, sql, args...)
		return c.read(sql, rows, err)
	})
}

// ask sends a Query message, which may hold several statements.
func (c *client) ask(sql string) {
	c.time(func() error {
		results := c.PgConn().Exec(ctx, sql)
		for results.NextResult() {
			c.drain(results.ResultReader())
		}
		return results.Close()
	})
}

func (c *client) drain(r *pgconn.ResultReader) {
	for r.NextRow() {
		c.note(0, r.Values())
	}
	tag, _ := r.Close() // the error comes again
	c.digest += uint64(tag.RowsAffected())
}

// batch sends n statements with one Sync.
func (c *client) batch(n int, statement func(i int) (string, []any)) {
	var b pgx.Batch
	for i := range n {
		sql, args := statement(i)
		b.Queue(sql, args...).Query(func(rows pgx.Rows) error { return c.read(sql, rows, nil) })
	}
	c.time(func() error { return c.SendBatch(ctx, &b).Close() })
}

// pipeline sends n statements, each with its own Sync, before it reads any answer.
func (c *client) pipeline(n int, sql string, args func() []any) {
	c.time(func() error {
		prepared, err := c.Prepare(ctx, sql, sql)
		if err != nil {
			return err
		}
		p := c.PgConn().StartPipeline(ctx)
		for range n {
			var values [][]byte
			for _, arg := range args() {
				values = append(values, fmt.Append(nil, arg))
			}
			p.SendQueryPrepared(prepared.Name, values, nil, nil)
			p.SendPipelineSync()
		}
		for err = p.Flush(); n > 0 && err == nil; {
			var result any
			result, err = p.GetResults()
			if r, ok := result.(*pgconn.ResultReader); ok {
				c.drain(r)
			} else {
				n--
			}
		}
		if err != nil {
			return err
		}
		return p.Close()
	})
}

func (c *client) copyIn(sql, data string) {
	c.time(func() error {
		tag, err := c.PgConn().CopyFrom(ctx, strings.NewReader(data), sql)
		c.digest += uint64(tag.RowsAffected())
		return err
	})
}
