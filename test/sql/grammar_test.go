package sql_test

import "testing"

// Each version of PostgreSQL is given the text that the built-in parser, which is 17's, would misread.
func TestTheShardsGrammarIsFollowed(t *testing.T) {
	c := connect(t)
	c.Run(`CREATE TABLE grammar (k int PRIMARY KEY, v int); SELECT create_distributed_table('grammar', 'k');
		INSERT INTO grammar SELECT g, 10 FROM generate_series(1, 8) g`)
	switch version := c.Int("SHOW server_version_num") / 10000; {
	case version < 17:
		c.Run(`CREATE FUNCTION "json_value"(int, text) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM grammar'`)
		c.Want("8|8", `SELECT "json_value"(1, 'x'), json_value(1, 'x')`)
	case version == 17:
		c.Want("10", `SELECT json_value(jsonb_build_array(v), '$[0]') FROM grammar WHERE k = 1`)
	default:
		c.Fails("0A000", "UPDATE grammar SET k = k + 100 RETURNING to_jsonb(old)", "UPDATE grammar SET k = k + 100 RETURNING old.v",
			"ALTER TABLE grammar ADD w int GENERATED ALWAYS AS (v) VIRTUAL")
		c.Want("10|11", "UPDATE grammar SET v = v + 1 WHERE k = 1 RETURNING old.v, new.v")
		c.Want("81|89", "WITH u AS (UPDATE grammar SET v = v + 1 RETURNING old.v AS a, new.v AS b) SELECT sum(a), sum(b) FROM u")
	}
}
