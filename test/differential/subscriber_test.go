package differential

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

var followed = flag.Int("followed", 2, "rounds of statements, and of four migrations, that a subscriber follows")

// publisher is a pair whose cluster publishes all tables.
type publisher struct {
	*pair
	*generator
	sluiceDSN, plainDSN string
	seen                *tally
}

func publish(t *testing.T) *publisher {
	r := rand.New(rand.NewPCG(*seed, 0))
	p := &publisher{sluiceDSN: testcluster.Start(t, testcluster.Options{Shards: 3, Gateways: 1}).DSNs()[0], plainDSN: plainpg.Start(t)}
	p.pair, p.seen = connect(t, p.sluiceDSN, p.plainDSN, "fed"), &tally{refusals: map[string][]string{}}
	p.generator = &generator{Rand: r, values: r, types: pgtype.NewMap(), mendedSets: p.plain.ParameterStatus("server_version") >= "18"}
	p.must(p.sluice, "CREATE PUBLICATION p FOR ALL TABLES")
	t.Cleanup(func() {
		for _, d := range p.seen.differences {
			t.Error(d)
		}
	})
	return p
}

// follow subscribes a copy of PostgreSQL's database, and fails unless those tables end as Sluice's after some writes.
func (p *publisher) follow(round int, tables []string, write func()) {
	p.must(p.plain, fmt.Sprintf("CREATE DATABASE copy%d TEMPLATE postgres", round))
	replica := testcluster.Dial(p.t, fmt.Sprint(p.plainDSN, " dbname=copy", round))
	replica.RunEach(usualSettings("fed"), "CREATE SUBSCRIPTION s CONNECTION '"+p.sluiceDSN+"' PUBLICATION p WITH (copy_data = false, disable_on_error)")
	write()
	end := string(p.must(p.sluice, "SELECT pg_current_wal_lsn()")[0][0])
	replica.Await("t", "SELECT latest_end_lsn >= '"+end+"' OR NOT subenabled FROM pg_stat_subscription, pg_subscription")
	replica.Want("t", "SELECT subenabled FROM pg_subscription")
	for _, name := range tables {
		rows := statement{sql: "TABLE " + name}
		if got, want := p.run(replica.PgConn(), rows), p.run(p.sluice, rows); !got.equals(want) {
			p.t.Errorf("%v\nthe subscriber: %v\nSluice:         %v", rows, got, want)
		}
	}
	replica.Run("DROP SUBSCRIPTION s")
}

//test:search
func TestASubscriberFollowsStatements(t *testing.T) {
	p := publish(t)
	p.createSchema()
	var all []string
	for _, t := range tables {
		if all = append(all, t.name); t.unique == 0 {
			p.both("ALTER TABLE " + t.name + " REPLICA IDENTITY FULL")
		}
	}
	for round := range *followed {
		p.follow(round, all, func() { p.roundOnNewRows(p.generator, p.seen) })
	}
}

// No feed has DDL. So the tables are migrated while they are published, and a subscriber with their new form then follows.
//
//test:search
func TestASubscriberFollowsMigratedTables(t *testing.T) {
	p := publish(t)
	s := newSite(p.pair)
	for round := range *followed {
		for range 4 {
			s.round(p.generator, p.seen)
		}
		var all []string
		for _, t := range s.subjects {
			all = append(all, t.name)
		}
		p.follow(round, all, func() {
			for _, t := range s.subjects {
				p.both(fmt.Sprintf("UPDATE %s SET %s = %[2]s; DELETE FROM %[1]s WHERE %[2]s = (SELECT max(%[2]s) FROM %[1]s)", t.name, t.fields[0].name))
			}
		})
	}
}
