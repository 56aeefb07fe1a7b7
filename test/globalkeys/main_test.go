// Package globalkeys_test tries unique keys that leave out the shard key. The scripts in test/sql compare their plain use with PostgreSQL.
package globalkeys_test

import (
	"slices"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

var levels = []string{"REPEATABLE READ", "READ COMMITTED"}

// scene is a cluster whose only table, members, has two such keys.
type scene struct {
	testcluster.Session
	cluster *testcluster.Cluster
}

func newScene(t *testing.T, options testcluster.Options) scene {
	t.Parallel()
	c := testcluster.Start(t, options)
	s := scene{c.Session(t, 0), c}
	s.RunEach("CREATE EXTENSION citext", "CREATE TABLE members (club int, email citext UNIQUE, id bigserial PRIMARY KEY, visits int DEFAULT 0)",
		"CREATE INDEX ON members (club)", "SELECT create_distributed_table('members', 'club')")
	return s
}

// clubOn returns a shard key of a shard.
func (s scene) clubOn(shard int) int {
	return s.Int("SELECT min(g) FROM generate_series(1, 1000) g WHERE sluice.shard_of(g) = %d", shard)
}

// superuser connects past the gateways.
func (s scene) superuser(shard int) testcluster.Session {
	return testcluster.Dial(s.T, s.cluster.SocketDSN(s.cluster.Primary(s.T, shard)))
}

// audit checks that the entries are exactly those of the rows, and each on its shard.
func (s scene) audit() {
	s.T.Helper()
	var want, got []string
	lines := func(shard testcluster.Session, sql string) []string {
		rows, _, err := shard.Rows(sql)
		testcluster.Check(s.T, err)
		return rows
	}
	for i := range s.Int("SELECT cardinality(starts) FROM sluice.layout") {
		shard := s.superuser(i)
		shard.Await("0", "SELECT count(*) FROM pg_prepared_xacts")
		shard.Want("0", "SELECT count(*) FROM sluice.key_notes")
		want = append(want, lines(shard, `SELECT digest, sluice.key_hash(club), sluice.shard_of(digest)
			FROM public.members, unnest(ARRAY[id::text, lower(email::text)]) v, pg_sluice.digest(ARRAY[v]::text) WHERE v IS NOT NULL`)...)
		for _, table := range lines(shard, "SELECT oid::regclass FROM sluice.key_entries") {
			got = append(got, lines(shard, "SELECT digest, owner, sluice.own_shard() FROM "+table)...)
		}
	}
	slices.Sort(want)
	if slices.Sort(got); len(want) == 0 || !slices.Equal(got, want) {
		s.T.Fatalf("the %d entries are not those of the rows' %d values", len(got), len(want))
	}
}
