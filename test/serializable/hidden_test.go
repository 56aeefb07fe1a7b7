package serializable_test

import (
	"fmt"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

const rateSchema = `
	CREATE TABLE rates (percent int); CREATE TABLE freezes (n int); CREATE TABLE invoices (id int);
	CREATE FUNCTION rate() RETURNS int LANGUAGE sql STABLE AS 'SELECT percent FROM rates';
	CREATE TABLE staff (id int PRIMARY KEY, boss int DEFAULT rate() REFERENCES staff ON DELETE SET DEFAULT);
	INSERT INTO rates VALUES (1); INSERT INTO invoices VALUES (1); INSERT INTO staff VALUES (1, NULL), (2, NULL), (3, 2)`

func withRates(t *testing.T) (one, two testcluster.Session) {
	s, schema := pair(t), fmt.Sprint("rates", wards.Add(1))
	s[0].RunEach("CREATE SCHEMA "+schema, "SET search_path = "+schema, rateSchema)
	s[1].Run("SET search_path = %s; SET default_transaction_isolation = serializable", schema)
	return s[0], s[1]
}

// The first reads the rate only through a default or DDL, and freezes it. The second changes the rate unless it is frozen.
func TestReadsOfDefaultsAndDDLCount(t *testing.T) {
	const freeze, added = "INSERT INTO freezes VALUES (1)", "ALTER TABLE invoices ADD percent int DEFAULT rate()"
	for name, steps := range map[string][]string{
		"an action's default":  {freeze, "DELETE FROM staff WHERE id = 2"},
		"a new column":         {freeze, added},
		"DDL before any query": {added, freeze},
		"a conversion":         {freeze, "ALTER TABLE invoices ALTER id TYPE bigint USING rate()"},
		"a new check":          {freeze, "ALTER TABLE invoices ADD CHECK (id <= rate())"},
	} {
		for _, disturbed := range []bool{true, false} {
			t.Run(fmt.Sprint(name, "/", disturbed), func(t *testing.T) {
				one, two := withRates(t)
				one.Run("BEGIN ISOLATION LEVEL SERIALIZABLE")
				if one.RunEach(steps...); !disturbed {
					one.Run("COMMIT")
					return
				}
				two.Run("UPDATE rates SET percent = 2 WHERE NOT EXISTS (SELECT FROM freezes)")
				one.Fails("40001", "COMMIT")
			})
		}
	}
}

func TestATemporaryTablesNewCheckKeepsToTheSnapshot(t *testing.T) {
	one, two := withRates(t)
	one.RunEach("BEGIN", "CREATE TEMP TABLE staged (n int)", "INSERT INTO staged VALUES (1)", "SELECT FROM rates")
	two.Run("UPDATE rates SET percent = 0")
	if _, err := one.Try("ALTER TABLE staged ADD CHECK (n <= rate())"); err != nil && testcluster.SQLState(err) != "40001" {
		t.Error(err)
	}
	one.RunEach("ROLLBACK", "BEGIN", "CREATE TEMP TABLE staged (n int)", "INSERT INTO staged VALUES (0)", "ALTER TABLE staged ADD CHECK (n <= rate())", "ROLLBACK")
}
