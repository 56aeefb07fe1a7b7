package schema_test

import "testing"

// Each row has a page to itself, so the table moves in two parts.
func TestDistributeATableOfManyPages(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE sparse (k text, n int, filler char(900)) WITH (fillfactor = 10)",
		`INSERT INTO sparse SELECT nullif(n / 7, 0) || (ARRAY['', E'\t', E'\n\r', '\', '\N', E'\b\f' || chr(11), 'é '])[1 + n - n / 7 * 7], n, '' FROM generate_series(1, 4500) n`,
		"DELETE FROM sparse WHERE n = 100", "UPDATE sparse SET n = n WHERE n < 20", "SELECT create_distributed_table('sparse', 'k')",
		"CREATE TABLE keys (k text)", "SELECT create_distributed_table('keys', 'k')", "INSERT INTO keys SELECT k FROM (SELECT DISTINCT k FROM sparse LIMIT 5000) gathered")
	s.Want("4499|4499|6", "SELECT count(*), count(DISTINCT n), count(*) FILTER (WHERE k IS NULL) FROM sparse")
	// Each shard joins its own rows, so this misses any that is misplaced.
	s.Want("4493", "SELECT count(*) FROM sparse JOIN keys USING (k)")
}
