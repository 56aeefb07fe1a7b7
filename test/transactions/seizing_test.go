package transactions

import "testing"

// PostgreSQL makes each taker wait for its holder, and then lets it go on under its old snapshot.
func TestWriteThatTakesOverARowSeesItsHolder(t *testing.T) {
	const (
		upsert  = "INSERT INTO @t VALUES (@1, 0) ON CONFLICT (id) DO UPDATE SET n = 1"
		remove  = "DELETE FROM @t WHERE id = @1"
		child   = "INSERT INTO @t_child VALUES (@1)"
		rekey   = "UPDATE @t SET n = 7 WHERE id = @1"
		byCode  = "SELECT @t_take(@1)"
		withKey = "CREATE FUNCTION @t_take(k int) RETURNS void LANGUAGE sql AS "
	)
	for name, c := range map[string]struct{ schema, holder, taker string }{
		"upsert after a delete":    {"", remove, upsert},
		"the same in a function":   {withKey + "'INSERT INTO @t VALUES (k, 0) ON CONFLICT (id) DO UPDATE SET n = 1'", remove, byCode},
		"key update after a child": {"", child, rekey},
		"that in a function":       {withKey + "'UPDATE @t SET n = 7 WHERE id = k'", child, byCode},
		"deferred key":             {"", "SELECT FROM @t WHERE id = @1 FOR UPDATE", "SET CONSTRAINTS ALL DEFERRED;" + child + "; SELECT; SET CONSTRAINTS ALL IMMEDIATE"},
	} {
		t.Run(name, func(t *testing.T) {
			s := setUp(t, withTurns)
			holder := s.another(1)
			s.do(`CREATE UNIQUE INDEX ON @t (id, n); CREATE TABLE @t_sold (n int);
				CREATE TABLE @t_child (id int REFERENCES @t DEFERRABLE); SELECT create_distributed_table('@t_child', 'id');` + c.schema)
			s.do("BEGIN;" + c.taker + "; ROLLBACK")
			holder.do("BEGIN;" + c.holder + "; INSERT INTO @t_sold VALUES (1)")
			s.do("BEGIN; SELECT FROM @t WHERE id = @2")
			id := s.ID()
			var code string
			taken := start(func() { _, code = s.send(c.taker) })
			s.another(1).AwaitBlocked(id)
			holder.do("COMMIT")
			if taken(); code != "40001" {
				s.wantOrRestart("SELECT count(*) FROM @t_sold", "1")
			}
		})
	}
}

func TestUpsertInAFunctionTakesOverNothingFromOtherUpserts(t *testing.T) {
	s := setUp(t, withTurns)
	s.do(`CREATE TABLE @t_counts (id int PRIMARY KEY, n int); CREATE FUNCTION @t_count(k int) RETURNS void LANGUAGE sql
		AS 'INSERT INTO @t_counts VALUES (k, 1) ON CONFLICT (id) DO UPDATE SET n = @t_counts.n + 1'`)
	s.want("BEGIN; SELECT count(*) FROM @t_counts", "0", "")
	s.another(1).do("SELECT @t_count(1); UPDATE @t_counts SET n = 5")
	s.do("SELECT @t_count(2)")
	s.want("SELECT count(*) FROM @t_counts", "1", "")
}
