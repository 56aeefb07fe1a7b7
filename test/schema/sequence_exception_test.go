package schema_test

import "testing"

func TestAValueDrawnInABlockThatFailsIsNotGivenAgain(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE t (k int, n bigserial, id int GENERATED ALWAYS AS IDENTITY (INCREMENT -2))", "SELECT create_distributed_table('t', 'k')",
		`CREATE FUNCTION load(key int) RETURNS TABLE (serial bigint, identity int) LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..300 LOOP
			BEGIN
				INSERT INTO t (k) VALUES (key) RETURNING n, id INTO serial, identity;
				IF i % 5 = 0 THEN RAISE check_violation; END IF;
			EXCEPTION WHEN check_violation THEN END;
			RETURN NEXT;
		END LOOP; END $$`)
	key := s.Int("SELECT min(g) FROM generate_series(1, 100) g WHERE sluice.shard_of(g) = 1")
	// A run that was fetched in a failing block is lost, so there may be gaps.
	s.Want("300|300|t", "SELECT count(DISTINCT serial), count(DISTINCT identity), max(serial) < 600 FROM load(%d)", key)
}
