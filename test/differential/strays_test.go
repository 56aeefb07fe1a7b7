package differential

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/test/testcluster"
)

var amongStrays = flag.Int("strays", 400, "statements to generate for each split, while its halves have each other's rows")

// A statement must give the right answer, or wait for the deletion.
//
//test:search
func TestStatementsAmongStrays(t *testing.T) {
	for parent := range 2 {
		t.Run(fmt.Sprint("shard", parent), func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{Shards: parent + 1, Gateways: 1, Splits: 1})
			p := connect(t, c.DSNs()[0], reference.DSN(t), fmt.Sprint("strays", parent))
			r := rand.New(rand.NewPCG(*seed, uint64(parent)))
			g := &generator{Rand: r, values: r, types: pgtype.NewMap(), doubles: 10, mendedSets: p.plain.ParameterStatus("server_version") >= "18"}
			p.createSchema()
			p.reload(r)
			finish := c.SplitAndHold(t, parent)
			p.must(p.sluice, "SET lock_timeout = '20ms'")
			compared := 0
			for n := 0; n < *amongStrays && !t.Failed(); n++ {
				if p.agreesUnlessWaiting(g) {
					compared++
				}
			}
			if t.Logf("%d of %d statements did not wait", compared, *amongStrays); compared < *amongStrays/3 {
				t.Error("too few statements were compared")
			}
			finish()
			p.must(p.sluice, "RESET lock_timeout")
			for _, table := range tables {
				p.agree(statement{sql: "TABLE " + table.name})
				p.agreeByKey(table)
			}
		})
	}
}

// agreeByKey asks for a table's rows one key at a time, so each must lie on its key's shard.
func (p *pair) agreeByKey(t *table) {
	key := t.columns[0].name
	found := p.plain.ExecParams(p.t.Context(), fmt.Sprintf("SELECT DISTINCT quote_nullable(%s) FROM %s", key, t.name), nil, nil, nil, nil).Read()
	testcluster.Check(p.t, found.Err)
	for _, row := range found.Rows {
		p.agree(statement{sql: fmt.Sprintf("SELECT * FROM %s WHERE %s = %s", t.name, key, row[0])})
	}
}

// agreesUnlessWaiting compares one statement, and reports whether it ran. Its writes stay unless they make a table large or empty.
func (p *pair) agreesUnlessWaiting(g *generator) bool {
	s, writes := g.next()
	p.both("BEGIN ISOLATION LEVEL " + pick(g, "REPEATABLE READ", "READ COMMITTED"))
	end := "ROLLBACK"
	defer func() { p.both(end) }()
	got := p.run(p.sluice, s)
	if got.refused() || got.err != nil && got.err.Code == "55P03" {
		return false
	}
	want := p.run(p.plain, s)
	if got.modifiers, want.modifiers = nil, nil; !got.equals(want) {
		p.t.Errorf("%v\nSluice:     %v\nPostgreSQL: %v", s, got, want)
	} else if writes != nil && got.err == nil {
		contents := statement{sql: "TABLE " + writes.name}
		p.agree(contents)
		if rows := len(p.run(p.plain, contents).rows); rows > writes.rows/2 && rows < maxRows {
			end = "COMMIT"
		}
	}
	return true
}
