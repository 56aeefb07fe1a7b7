// Package twins_test changes the placement of tables that have rows.
package twins_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// scene is a cluster whose tables all begin plain.
type scene struct {
	testcluster.Session
	cluster *testcluster.Cluster
}

func newScene(t *testing.T, options testcluster.Options) scene {
	t.Parallel()
	c := testcluster.Start(t, options)
	return scene{c.Session(t, 0), c}
}

func (s scene) rows(on testcluster.Session, sql string) []string {
	s.T.Helper()
	rows, _, err := on.Rows(sql)
	testcluster.Check(s.T, err)
	slices.Sort(rows)
	return rows
}

// onShards runs work as the superuser, past the gateways.
func (s scene) onShards(work func(number int, shard testcluster.Session)) {
	s.T.Helper()
	for i := range s.cluster.Shards() {
		shard := testcluster.Dial(s.T, s.cluster.SocketDSN(s.cluster.Primary(s.T, i)))
		shard.Await("0", "SELECT count(*) FROM pg_prepared_xacts WHERE prepared < '%s'", shard.Run("SELECT now()"))
		work(i, shard)
		testcluster.Check(s.T, shard.Close(s.T.Context()))
	}
}

// place runs a statement, and checks that it leaves a table's rows as they were, and where they belong.
func (s scene) place(table, key, statement string) {
	s.T.Helper()
	before := s.rows(s.Session, "TABLE "+table)
	s.Run("%s", statement)
	if after := s.rows(s.Session, "TABLE "+table); len(before) == 0 || !slices.Equal(before, after) {
		s.T.Fatalf("%s: %d rows have become %d others", statement, len(before), len(after))
	}
	s.audit(table, key)
}

func (s scene) keyOf(table string) string {
	return s.Run("SELECT coalesce(min(attname), '') FROM pg_seclabel JOIN pg_attribute ON (attrelid, attnum) = (objoid, objsubid) WHERE objoid = '%s'::regclass AND provider = 'sluice'", table)
}

// audit checks that a table is distributed by a key, or else plain, that its files are sound, and that no twin is left.
func (s scene) audit(table, key string) {
	s.T.Helper()
	if is := s.keyOf(table); is != key {
		s.T.Fatalf("the shard key of %s is %q, and not %q", table, is, key)
	}
	home := "0"
	if key != "" {
		home = "sluice.shard_of(" + key + ")"
	}
	s.onShards(func(number int, shard testcluster.Session) {
		shard.Want("0", "SELECT count(*) FROM public.%s WHERE %s <> %d", table, home, number)
		shard.Await("0", `SELECT (SELECT count(*) FROM pg_class WHERE relname ~ '^twin_[0-9a-f]{16}') + (SELECT count(*) FROM sluice.twins)
			+ (SELECT count(*) FROM pg_trigger WHERE tgname ~ 'sluice logs')`)
		shard.RunEach("BEGIN", "CREATE EXTENSION amcheck SCHEMA public")
		shard.Want("0", "SELECT count(*) FROM pg_class c, public.verify_heapam(c.oid, check_toast => true) WHERE c.oid >= 16384 AND relkind = 'r'")
		shard.Run(`SELECT public.bt_index_check(c.oid, true) FROM pg_class c JOIN pg_am a ON a.oid = relam
			WHERE relkind = 'i' AND amname = 'btree' AND (relnamespace = 'public'::regnamespace OR relname ^@ 'entries_')`)
		shard.Run("ROLLBACK")
	})
}

// entries returns those of all global keys, each with its shard.
func (s scene) entries() string {
	var all []string
	s.onShards(func(_ int, shard testcluster.Session) {
		for _, table := range s.rows(shard, "SELECT oid::regclass FROM sluice.key_entries") {
			all = append(all, s.rows(shard, "SELECT *, sluice.own_shard() FROM "+table)...)
		}
	})
	slices.Sort(all)
	return strings.Join(all, "\n")
}

// auditEntries compares a table's with those that its rows get when they are stored anew.
func (s scene) auditEntries(table string) {
	s.T.Helper()
	moved := s.entries()
	s.Run("ALTER TABLE %s ADD noise float8 DEFAULT random(); ALTER TABLE %[1]s DROP noise", table)
	if rebuilt := s.entries(); moved == "" || moved != rebuilt {
		s.T.Fatalf("the entries of %s are\n%.400s\nand should be\n%.400s", table, moved, rebuilt)
	}
}
