package differential

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/test/claims"
	"github.com/sluicedb/sluice/test/testcluster"
)

var (
	statements = flag.Int("statements", 1500, "statements to generate, shared among the clusters of 1, 3 and 8 shards")
	workers    = flag.Int("workers", 2, "sessions on each cluster")
	shown      = flag.Int("shown", 10, "different answers to print for each cluster, shortest first")
)

const (
	// reloadEvery and maxRows keep the tables from running empty or growing.
	reloadEvery = 100
	maxRows     = 100
	// maxRefused is the share above which agreement would prove too little.
	maxRefused = 0.25
)

// A workload prepares a schema, and returns a function that compares some statements in it and says how many.
type workload func(p *pair, schema string) func(*generator, *tally) int

func TestStatements(t *testing.T) {
	onClusters(t, "s", *statements, func(p *pair, _ string) func(*generator, *tally) int {
		p.createSchema()
		return p.roundOnNewRows
	})
}

// With no memory all gathered rows spill, and with a little some do.
func TestStatementsThatSpill(t *testing.T) {
	onClusters(t, "d", *statements/2, func(p *pair, _ string) func(*generator, *tally) int {
		p.createSchema()
		return func(g *generator, seen *tally) int {
			p.must(p.sluice, "SET sluice.gather_memory = "+pick(g, "0", "0", "'300B'"))
			return p.roundOnNewRows(g, seen)
		}
	})
}

func TestTwoWritesOfOneTable(t *testing.T) {
	onClusters(t, "t", *statements/2, func(p *pair, _ string) func(*generator, *tally) int {
		p.createSchema()
		return func(g *generator, seen *tally) int {
			g.doubles = 50
			return p.roundOnNewRows(g, seen)
		}
	})
}

func (p *pair) roundOnNewRows(g *generator, seen *tally) int {
	p.reload(g.Rand)
	g.wraps = true
	n := p.round(g, seen)
	for _, t := range tables {
		if d := p.storageDiffers(t); d != "" {
			seen.differ("after a round of statements, " + d)
		}
	}
	return n
}

// onClusters runs a workload on clusters of several sizes, in schemas whose names start with prefix.
//
//test:search 1shards 8shards
func onClusters(t *testing.T, prefix string, count int, w workload) {
	plain := reference.DSN(t)
	if *existing != "" {
		compareStatements(t, nil, *existing, plain, prefix, w, 0, count)
		return
	}
	for _, shards := range []int{1, 3, 8} {
		t.Run(fmt.Sprint(shards, "shards"), func(t *testing.T) {
			t.Parallel()
			c := cluster
			if shards != 3 {
				c = testcluster.Start(t, testcluster.Options{Shards: shards, Gateways: 1})
			}
			compareStatements(t, c, c.DSNs()[0], plain, prefix, w, shards, count/3)
		})
	}
}

// tally is what the sessions on one cluster have seen.
type tally struct {
	sync.Mutex
	total, failed, withRows int
	// refusals holds the statements refused with each message.
	refusals    map[string][]string
	differences []string
	// schema keeps other sessions' DDL from a statement that is too late in its transaction for a silent retry.
	schema sync.RWMutex
}

func compareStatements(t *testing.T, c *testcluster.Cluster, sluice, plain, prefix string, w workload, shards, count int) {
	seen := &tally{refusals: map[string][]string{}}
	t.Run("sessions", func(t *testing.T) {
		for worker := range *workers {
			t.Run(fmt.Sprint(worker), func(t *testing.T) {
				schema := fmt.Sprintf("%s%d_%d", prefix, shards, worker)
				p := connect(t, sluice, plain, schema)
				if c != nil {
					p.auditor = claims.NewAuditor(t, c, shards)
				}
				p.openShards(c, shards, schema)
				compare := w(p, schema)
				t.Parallel()
				r := rand.New(rand.NewPCG(*seed, uint64(shards<<16|worker)))
				g := &generator{Rand: r, values: r, types: pgtype.NewMap(), mendedSets: p.plain.ParameterStatus("server_version") >= "18"}
				for n := 0; n < count / *workers; {
					n += compare(g, seen)
				}
			})
		}
	})
	seen.report(t)
}

// round compares statements until the tables need new rows, and returns how many.
func (p *pair) round(g *generator, seen *tally) (n int) {
	begin, sound := "", true
	for ; n < reloadEvery && sound; n++ {
		if begin == "" && g.chance(4) {
			begin = "BEGIN ISOLATION LEVEL " + pick(g, "REPEATABLE READ", "READ COMMITTED")
			p.both(begin)
		}
		s, writes := g.next()
		got := p.run(p.sluice, s)
		want := got
		if !got.refused() {
			want = p.audited(s)
		}
		if got.err == nil && want.err == nil && !slices.Equal(got.modifiers, want.modifiers) {
			want.modifiers = p.statementModifiers(s)
		}
		seen.count(s, got)
		if sound = got.equals(want); sound && writes != nil && got.err == nil {
			contents := statement{sql: "SELECT * FROM " + writes.name}
			if writes == customers && g.chance(50) {
				contents.sql += " FULL JOIN visits USING (k)"
			}
			got, want = p.run(p.sluice, contents), p.run(p.plain, contents)
			s.sql, sound = s.sql+"; "+contents.sql, len(want.rows) < maxRows
		}
		if !got.equals(want) {
			sound = false
			seen.differ(fmt.Sprintf("%s %v\nSluice:     %v\nPostgreSQL: %v", begin, s, got, want))
		}
		if begin != "" && (!sound || got.err != nil || g.chance(10)) {
			p.both("ROLLBACK")
			begin = ""
		} else if begin != "" && (n == reloadEvery-1 || g.chance(20)) {
			p.both("COMMIT")
			begin = ""
		}
	}
	return n
}

func (s *tally) count(statement statement, a answer) {
	s.Lock()
	defer s.Unlock()
	switch s.total++; {
	case a.refused():
		s.refusals[a.err.Message] = append(s.refusals[a.err.Message], statement.sql)
	case a.err != nil:
		s.failed++
	case len(a.rows) > 0:
		s.withRows++
	}
}

func (s *tally) differ(report string) {
	s.Lock()
	defer s.Unlock()
	s.differences = append(s.differences, report)
}

func (s *tally) report(t *testing.T) {
	refused := 0
	byCount := func(a, b string) int { return cmp.Or(len(s.refusals[b])-len(s.refusals[a]), cmp.Compare(a, b)) }
	byLength := func(a, b string) int { return len(a) - len(b) }
	for _, message := range slices.SortedFunc(maps.Keys(s.refusals), byCount) {
		list := s.refusals[message]
		refused += len(list)
		t.Logf("refused %d times: %s\n%s", len(list), message, slices.MinFunc(list, byLength))
	}
	share := func(n int) float64 { return float64(n) / float64(s.total) }
	t.Logf("seed %d: %d statements, %d different, %.2f%% refused, %.1f%% failed on both, %.1f%% returned rows",
		*seed, s.total, len(s.differences), 100*share(refused), 100*share(s.failed), 100*share(s.withRows))
	slices.SortFunc(s.differences, byLength)
	for _, d := range s.differences[:min(len(s.differences), *shown)] {
		t.Error(d)
	}
	if share(refused) > maxRefused || share(s.withRows) < 0.4 {
		t.Error("too few statements gave rows to compare")
	}
}
