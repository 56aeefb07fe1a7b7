package sql_test

import (
	"fmt"
	"testing"
)

func TestUpdateFromOnAReferenceTableTakesNoFurtherRights(t *testing.T) {
	c := connect(t)
	c.RunEach("CREATE TABLE fares (zone int PRIMARY KEY, fare int, note text); SELECT create_reference_table('fares'); INSERT INTO fares VALUES (1, 0), (2, 0)",
		"CREATE ROLE fare_clerk; GRANT fare_clerk TO sluice; GRANT SELECT (zone, fare), UPDATE (fare) ON fares TO fare_clerk")
	const update = "UPDATE fares SET fare = fare + v.rise FROM (VALUES (1, 10), (2, 20)) v (zone, rise) WHERE fares.zone = v.zone"
	c.Run("SET ROLE fare_clerk")
	c.Want("UPDATE 2", update)
	c.Fails("42501", update+" AND note IS NULL")
	c.RunEach("RESET ROLE", "ALTER TABLE fares ENABLE ROW LEVEL SECURITY; CREATE POLICY first ON fares USING (zone = 1)")
	c.Want("UPDATE 2", update)
	c.Run("SET ROLE fare_clerk")
	c.Fails("0A000", update)
	c.RunEach("RESET ROLE", "ALTER TABLE fares FORCE ROW LEVEL SECURITY")
	c.Fails("0A000", update)
	c.Want("1|20", "SELECT zone, fare FROM fares")
}

func TestReferenceStatementsThatRanOnTheFirstRelease(t *testing.T) {
	c := connect(t)
	c.RunEach("CREATE TABLE tiers (id int PRIMARY KEY); SELECT create_reference_table('tiers'); INSERT INTO tiers VALUES (1)",
		"CREATE TABLE tiered (k int, tier int REFERENCES tiers); SELECT create_distributed_table('tiered', 'k'); CREATE VIEW all_tiers AS TABLE tiers",
		"CREATE FUNCTION any_tier() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id := (SELECT id + 1 FROM tiers LIMIT 1); RETURN NEW; END'")
	c.Run("CREATE TRIGGER any_tier BEFORE INSERT ON tiers FOR EACH ROW EXECUTE FUNCTION any_tier()")
	c.Want("2", "INSERT INTO tiers VALUES (0) RETURNING id")

	other := connect(t)
	other.Run("SET lock_timeout = '50ms'")
	for _, level := range []string{"REPEATABLE READ", "READ COMMITTED"} {
		for _, lock := range []string{"all_tiers WHERE id < 2", "all_tiers WHERE id = 1 LIMIT 1", "(TABLE tiers) t WHERE id = 1 ORDER BY id"} {
			c.Want("1", "BEGIN ISOLATION LEVEL %s; SELECT id FROM %s FOR UPDATE", level, lock)
			for shard := range 4 {
				key := other.Int("SELECT min(k) FROM generate_series(1, 100) k WHERE sluice.shard_of(k) = %d", shard)
				other.Fails("55P03", fmt.Sprintf("INSERT INTO tiered VALUES (%d, 1)", key))
				other.Want("2", "RESET lock_timeout; INSERT INTO tiered VALUES (%d, 2) RETURNING tier; SET lock_timeout = '50ms'", key)
			}
			c.Run("COMMIT")
		}
	}
	// Each copy could choose another row, and a cursor would lock ahead.
	c.Fails("0A000", "SELECT FROM all_tiers LIMIT 1 FOR UPDATE", "SELECT FROM all_tiers FOR UPDATE SKIP LOCKED",
		"SELECT FROM all_tiers WHERE random() < 0.5 FOR UPDATE", "BEGIN; DECLARE c CURSOR FOR SELECT FROM all_tiers FOR UPDATE; FETCH c")
	c.Run("ROLLBACK")
}
