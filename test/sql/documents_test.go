package sql_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// Another role's table is moved as that role, in another way than one's own.
func TestDistributingKeepsXMLDeclarations(t *testing.T) {
	c := connect(t)
	c.RunEach("CREATE ROLE archivist ROLE sluice; CREATE SCHEMA archives AUTHORIZATION archivist", "CREATE FUNCTION archives.code() RETURNS int LANGUAGE sql RETURN 1",
		`CREATE TABLE archives.docs AS SELECT k, '<?xml version="1.0"?><a/>'::xml AS moved FROM generate_series(1, 12) k`,
		"ALTER TABLE archives.docs OWNER TO archivist", "SELECT create_distributed_table('archives.docs', 'k')")
	c.Want("12", "SELECT count(*) FROM archives.docs WHERE starts_with(moved::text, '<?xml')")
	c.Run("DROP SCHEMA archives CASCADE")
}

func TestAGatheredTextSearchQuery(t *testing.T) {
	c := connect(t)
	c.RunEach("CREATE TABLE searches (k int, q tsquery); SELECT create_distributed_table('searches', 'k')", "INSERT INTO searches VALUES (1, 'a & (b & c)')")
	equal := c.Int("SELECT count(*) FROM (SELECT q FROM searches LIMIT 1) gathered WHERE q = 'a & (b & c)'")
	c.Run("DROP TABLE searches")
	testcluster.KnownBug(t, "gathered-tsquery-is-regrouped", equal == 0)
}
