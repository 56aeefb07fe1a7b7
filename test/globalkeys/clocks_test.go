package globalkeys_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestKeysKeepTheirOrderWhileClocksRunBackwards(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	// This comes first, since a plan keeps the built-in function that it was made with.
	for i := range 2 {
		shard := s.superuser(i)
		shard.RunEach("SET session_replication_role = replica",
			"CREATE FUNCTION public.true_time() RETURNS timestamptz LANGUAGE internal AS 'clock_timestamp'",
			"CREATE OR REPLACE FUNCTION pg_catalog.clock_timestamp() RETURNS timestamptz LANGUAGE sql RETURN to_timestamp(8e9 - date_part('epoch', public.true_time()))")
		shard.Want("t", "SELECT min(t) FILTER (WHERE g = 1) > min(t) FROM (SELECT g, clock_timestamp() t, pg_sleep(0.001) FROM generate_series(1, 2) g) v")
	}
	s.RunEach("CREATE TABLE tiers (hall int, name text, place int PRIMARY KEY)",
		"CREATE TABLE tickets (buyer int, bought text, place int REFERENCES tiers ON UPDATE CASCADE)",
		"CREATE TABLE queue (hall int, place int, UNIQUE (hall, place))",
		"SELECT create_distributed_table('tiers', 'hall'), create_distributed_table('tickets', 'buyer'), create_distributed_table('queue', 'hall')",
		"INSERT INTO tiers VALUES (1, 'gold', 2), (1, 'silver', 3); INSERT INTO tickets VALUES (1, 'gold', 2), (2, 'silver', 3)")
	s.Run("INSERT INTO queue SELECT %d, generate_series(1, 3)", s.clubOn(0))
	s.Run("UPDATE tiers SET place = place - 1 WHERE hall = 1")
	s.Want("2", "SELECT count(*) FROM tickets JOIN tiers USING (place) WHERE bought = name")
	// Moved rows arrive in their order.
	s.Run("UPDATE queue SET hall = %d", s.clubOn(1))
	s.superuser(1).Want("1,2,3", "SELECT string_agg(place::text, ',' ORDER BY ctid) FROM public.queue")
}
