package sql_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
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
	_, err := c.Try("SELECT FROM all_tiers FOR UPDATE")
	testcluster.KnownBug(t, "reference-view-lock-refused", testcluster.SQLState(err) == "0A000")
	_, err = c.Try("CREATE TRIGGER any_tier BEFORE INSERT ON tiers FOR EACH ROW EXECUTE FUNCTION any_tier()")
	testcluster.KnownBug(t, "reference-trigger-limit-refused", testcluster.SQLState(err) == "0A000")
}
