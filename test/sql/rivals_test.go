package sql_test

import (
	"strings"
	"testing"
)

// A gateway skips the rows that its other sessions have claimed, without asking the shards.
func TestAClaimSkipsOnlyRowsThatAreHeld(t *testing.T) {
	const first = "SELECT id FROM rivalled ORDER BY id LIMIT 1 "
	const claim = first + "FOR UPDATE SKIP LOCKED"
	a, b, c := connect(t), connect(t), connect(t)
	a.RunEach("CREATE TABLE rivalled (id int PRIMARY KEY, n int); SELECT create_distributed_table('rivalled', 'id')", "INSERT INTO rivalled SELECT generate_series(1, 100)")
	defer a.Run("DROP TABLE rivalled")
	for _, begin := range []string{readCommitted, "BEGIN"} {
		for _, free := range []func(){
			func() { a.Run("COMMIT") },
			func() { a.Run("ROLLBACK") },
			func() { a.Run("ROLLBACK TO s") },
			func() { a.Fails("22012", "SELECT 1 / (id - 1) FROM rivalled WHERE id = 1") },
		} {
			a.Want("1", "%s; SAVEPOINT s; %s", begin, claim)
			a.Want("1", claim)
			b.Want("2", claim)
			free()
			b.Await("1", first+"FOR SHARE SKIP LOCKED")
			b.Want("1", claim)
			a.Run("ROLLBACK")
		}

		a.Want("1", "%s; %s FOR SHARE SKIP LOCKED", begin, first)
		b.Want("1", first+"FOR SHARE SKIP LOCKED")
		b.Want("2", "%s; %s", begin, claim)
		a.Run("COMMIT")
		c.Want("1", claim) // b has missed it
		b.Run("COMMIT")

		// Here the commit goes along with the write, which leaves the row as it was.
		a.Run("UPDATE rivalled SET n = 1 WHERE n = 1 AND id = (%s)", claim)
		b.Want("1", claim)

		// Rivals may hold more rows than one list has.
		a.Want("60", "%s; SELECT count(*) FROM (SELECT FROM rivalled ORDER BY id LIMIT 60 FOR UPDATE SKIP LOCKED) s", begin)
		b.Want("61", claim)
		a.Run("COMMIT")
	}
}

func TestAClaimedRowIsWrittenOnItsShardAlone(t *testing.T) {
	c := connect(t)
	c.RunEach("CREATE TABLE claimed (id int PRIMARY KEY, done bool); SELECT create_distributed_table('claimed', 'id')", "INSERT INTO claimed SELECT generate_series(1, 9), false")
	defer c.Run("DROP TABLE claimed")
	const take = "UPDATE claimed SET done = true WHERE id %s (SELECT id FROM claimed WHERE NOT done ORDER BY id LIMIT %d FOR UPDATE SKIP LOCKED)"
	plan := c.Run("EXPLAIN ANALYZE "+take, "=", 1)
	if last := plan[strings.LastIndex(plan, "Sluice step"):]; !strings.Contains(last, "Run on shard ") {
		t.Errorf("the write is: %s", last)
	}
	c.Run(readCommitted+"; "+take+"; COMMIT", "IN", 5)
	c.Want("6", "SELECT count(*) FROM claimed WHERE done AND id <= 6")
	c.Run(take, "IN", 5)
	c.Run(take, "=", 1)
	c.Want("9", "SELECT count(*) FROM claimed WHERE done")
}
