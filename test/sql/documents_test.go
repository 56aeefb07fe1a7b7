package sql_test

import (
	"strings"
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

func TestCopyKeepsTheGroupsOfAComputedDefault(t *testing.T) {
	c := connect(t)
	c.RunEach(`CREATE TABLE searches (k int, joined tsquery DEFAULT CASE WHEN random() < 2 THEN 'a'::tsquery && 'b & c' END,
		constant tsquery DEFAULT CASE WHEN random() < 2 THEN 'a & (b & c)'::tsquery END)`, "SELECT create_reference_table('searches')")
	defer c.Run("DROP TABLE searches")
	if _, err := c.PgConn().CopyFrom(t.Context(), strings.NewReader("1\n"), "COPY searches (k) FROM STDIN"); err != nil {
		t.Fatal(err)
	}
	c.Want("t", "SELECT joined = 'a & (b & c)' FROM searches")
	testcluster.KnownBug(t, "tsquery-constant-is-regrouped", c.Run("SELECT constant = joined FROM searches") == "f")
}
