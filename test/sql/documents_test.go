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
	c.RunEach(`CREATE TABLE searches (k int, joined tsquery DEFAULT CASE WHEN random() < 2 THEN 'a'::tsquery && 'b & c' END)`,
		"SELECT create_reference_table('searches')")
	defer c.Run("DROP TABLE searches")
	if _, err := c.PgConn().CopyFrom(t.Context(), strings.NewReader("1\n"), "COPY searches (k) FROM STDIN"); err != nil {
		t.Fatal(err)
	}
	c.Want("t", "SELECT joined = 'a & (b & c)' FROM searches")
}

func TestAStoredTsqueryConstantIsNeverRegrouped(t *testing.T) {
	c := inSchema(t, "regrouped")
	c.RunEach("CREATE DOMAIN wish AS tsquery DEFAULT CASE WHEN random() < 2 THEN 'a | (b | c)'::tsquery END",
		`CREATE TABLE wishes (k int, own tsquery DEFAULT CASE WHEN random() < 2 THEN 'a & (b & c)'::tsquery END, typed wish,
			many tsquery[] DEFAULT CASE WHEN random() < 2 THEN '{"a & (b & c)"}'::tsquery[] END)`,
		"CREATE TABLE pages AS SELECT k, 'a b c'::tsvector AS words FROM generate_series(1, 9) k", "ALTER TABLE pages ADD q tsquery DEFAULT 'a & (b & c)'",
		"SELECT create_reference_table('wishes'), create_distributed_table('pages', 'k')",
		"CREATE VIEW counted AS SELECT count(*) AS n, 'a & (b & c)'::tsquery AS q FROM pages WHERE words @@ 'a & (b & c)'",
		"CREATE VIEW equal AS SELECT count(*) FROM pages WHERE q = 'a & (b & c)'",
		"CREATE VIEW listed AS SELECT k, 'a & (b & c)'::tsquery AS q FROM pages",
		"CREATE MATERIALIZED VIEW kept AS SELECT 'a & (b & c)'::tsquery AS q", "REFRESH MATERIALIZED VIEW kept", "INSERT INTO pages VALUES (10), (11)")
	c.Fails("0A000", "SELECT q FROM counted", "TABLE equal", "INSERT INTO wishes (typed, many) VALUES (NULL, NULL)",
		"INSERT INTO wishes (own, many) VALUES (NULL, NULL)", "INSERT INTO wishes (own, typed) VALUES (NULL, NULL)")
	_, err := c.PgConn().CopyFrom(t.Context(), strings.NewReader("1\n"), "COPY wishes (k) FROM STDIN")
	testcluster.WantError(t, err, "0A000")
	c.Want("9", "SELECT n FROM counted")
	for _, relation := range []string{"pages", "listed", "kept"} {
		c.Want("t", "SELECT bool_and(q = 'a & (b & c)') FROM %s", relation)
	}
}
