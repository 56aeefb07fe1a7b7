package schema_test

import (
	"fmt"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestABlockCannotGiveAKeysLabelToAnotherValue(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TYPE region AS ENUM ('eu', 'us', 'asia')", "CREATE DOMAIN place AS region", "CREATE TABLE d (k place PRIMARY KEY)",
		"SELECT create_distributed_table('d', 'k')", "INSERT INTO d VALUES ('eu'), ('us'), ('asia')")
	rename := func(from, to string) string {
		return fmt.Sprintf("ALTER TYPE region RENAME VALUE '%s' TO '%s'", from, to)
	}
	s.refuses(rename("eu", "old"), inBlock(rename("eu", "old"), "ALTER TYPE region ADD VALUE 'eu'"),
		inBlock(rename("eu", "spare"), rename("us", "eu"), rename("spare", "us")))
	s.RunEach(inBlock(rename("eu", "spare"), rename("spare", "eu"), "ALTER TYPE region ADD VALUE 'africa' BEFORE 'eu'"), "ALTER TYPE region RENAME TO area")
	for _, key := range []string{"eu", "us", "asia"} {
		s.Want("1", "SELECT count(*) FROM d WHERE k::area = '%s'", key)
	}
}

func TestABlockCannotReplaceAShardKeyUnderItsRows(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE d (first int, k int, v int)", "SELECT create_distributed_table('d', 'k')", "INSERT INTO d SELECT 0, g, g + 1 FROM generate_series(1, 30) g")
	s.refuses(inBlock("ALTER TABLE d DROP k", "PERFORM create_distributed_table('d', 'v')"),
		inBlock("ALTER TABLE d DROP k", "ALTER TABLE d RENAME v TO k", "PERFORM create_distributed_table('d', 'k')"),
		inBlock("ALTER TABLE d DROP k, ADD k int DEFAULT 1", "PERFORM create_distributed_table('d', 'k')"))
	s.placed("d", "k", 30)
	s.Run(inBlock("ALTER TABLE d DROP first", "ALTER TABLE d RENAME k TO id"))
	s.placed("d", "id", 30)
}

func TestNoRowsMoveFromUnderADeferredCheck(t *testing.T) {
	const deferred = " DEFERRABLE INITIALLY DEFERRED"
	s := begin(t)
	k := s.keyOn(1)
	s.RunEach("CREATE TABLE users (id int PRIMARY KEY); SELECT create_reference_table('users')",
		"CREATE TABLE orders (id int, user_id int REFERENCES users"+deferred+")", "CREATE TABLE seats (id int PRIMARY KEY"+deferred+")",
		"CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent"+deferred+") PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF child DEFAULT",
		fmt.Sprintf("INSERT INTO parent VALUES (%d); INSERT INTO child TABLE parent", k))
	distribute := func(table string) string { return "SELECT create_distributed_table('" + table + "', 'id')" }
	for _, level := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		for _, c := range [][2]string{
			{fmt.Sprintf("INSERT INTO orders VALUES (%d, 99)", k), distribute("orders")},
			{fmt.Sprintf("INSERT INTO seats VALUES (%d), (%[1]d)", k), distribute("seats")},
			{"DELETE FROM parent", distribute("parent")},
			{"DELETE FROM parent", distribute("child")},
			{"DELETE FROM parent", "SELECT create_reference_table('parent'); " + distribute("child")},
			{"INSERT INTO child TABLE parent", distribute("parent")},
		} {
			s.RunEach("BEGIN ISOLATION LEVEL "+level, c[0])
			if _, err := s.Try(c[1]); testcluster.SQLState(err) != "55006" {
				t.Errorf("at %s, after %s, %s gave %v", level, c[0], c[1], err)
			}
			s.Run("ROLLBACK")
		}
	}

	// Checks that are done, or that concern no row that moves, are not in the way.
	s.RunEach("BEGIN ISOLATION LEVEL READ COMMITTED", "INSERT INTO users VALUES (1)", fmt.Sprintf("INSERT INTO orders VALUES (%d, 1)", k), "SET CONSTRAINTS ALL IMMEDIATE",
		"SET CONSTRAINTS ALL DEFERRED", "DELETE FROM users", fmt.Sprintf("INSERT INTO seats VALUES (%d), (%[1]d)", k), distribute("orders"), "SELECT create_reference_table('seats')", "SAVEPOINT checked")
	s.Fails("23505", "SET CONSTRAINTS seats_pkey IMMEDIATE")
	s.RunEach("ROLLBACK TO checked", "DELETE FROM seats")
	s.Fails("23503", "SET CONSTRAINTS ALL IMMEDIATE")
	s.RunEach("ROLLBACK TO checked", "DELETE FROM seats", "INSERT INTO users VALUES (1)", "COMMIT")
	s.placed("orders", "id", 1)
}

func TestRowsMoveWithTheirGeneratedValues(t *testing.T) {
	const gross = "CREATE OR REPLACE FUNCTION gross(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1 + %d"
	admin, owner := withTenant(t)
	owner.Run(gross, 19)
	for i := range 2 {
		owner.Run(`CREATE TABLE prices%d (k int, net int, "Gross" int GENERATED ALWAYS AS (gross(net)) STORED); INSERT INTO prices%[1]d VALUES (1, 100);
			CREATE TABLE sales%[1]d (LIKE prices%[1]d INCLUDING ALL) PARTITION BY RANGE (k); CREATE TABLE part%[1]d PARTITION OF sales%[1]d DEFAULT;
			INSERT INTO sales%[1]d SELECT generate_series(1, 30), 100`, i)
	}
	owner.Run(gross, 21)
	// Another role's rows go by way of their text.
	for i, s := range []session{owner, admin} {
		const versions = `SELECT DISTINCT p."Gross", s."Gross" FROM prices%d p, sales%[1]d s`
		s.Run("BEGIN ISOLATION LEVEL %s; SELECT create_reference_table('prices%d'), create_distributed_table('sales%[2]d', 'k'); COMMIT", []string{"READ COMMITTED", "REPEATABLE READ"}[i], i)
		s.Want("119|119", versions, i)
		s.Run("ALTER TABLE prices%d ADD at timestamptz DEFAULT clock_timestamp()", i)
		s.Want("119|119", versions, i)
		s.Run("UPDATE prices%d SET net = 200; UPDATE sales%[1]d SET net = 300", i)
		s.Want("221|321", versions, i)
	}
}

// lending makes a sequence that code can draw from, and begins a transaction that holds it.
func lending(s session, options string, last int) {
	s.RunEach("CREATE SEQUENCE lent_numbers "+options, "CREATE TABLE lent_log (k int, n int DEFAULT nextval('lent_numbers'))", "SELECT create_distributed_table('lent_log', 'k')",
		"CREATE FUNCTION note(a int) RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO lent_log (k) VALUES (a); RETURN a; END'",
		"CREATE FUNCTION same(a int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN a; END'",
		fmt.Sprintf("SELECT setval('lent_numbers', %d)", last), "BEGIN", "ALTER SEQUENCE lent_numbers INCREMENT 1")
}

func TestALoanWithoutADrawLeavesItsSequenceAsItWas(t *testing.T) {
	s := begin(t)
	const state = "SELECT last_value, is_called FROM lent_numbers"
	lending(s, "", 500)
	s.RunEach("SELECT same(1)", "COMMIT")
	s.Want("500|t", state)
	s.RunEach("BEGIN", "ALTER SEQUENCE lent_numbers RESTART 7", "SELECT same(1)", "COMMIT")
	s.Want("7|f", state)
	s.RunEach("BEGIN", "ALTER SEQUENCE lent_numbers INCREMENT 1")
	for _, shard := range []int{0, 1, 0} {
		s.Run("SELECT note(%d), same(1)", s.keyOn(shard))
	}
	s.RunEach("SELECT same(1)", "COMMIT")
	s.Want("3|t", "SELECT count(DISTINCT n), max(n) = (SELECT last_value FROM lent_numbers) FROM lent_log")
}

func TestALentSequenceThatCycles(t *testing.T) {
	s := begin(t)
	k := s.keyOn(1)
	lending(s, "MAXVALUE 99 CYCLE", 98)
	_, err := s.Try("SELECT note(%d)", k)
	s.Run("ROLLBACK")
	testcluster.KnownBug(t, "lent-sequence-does-not-cycle", testcluster.SQLState(err) == "2200H")
}
