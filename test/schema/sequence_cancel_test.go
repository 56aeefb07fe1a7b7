package schema_test

import "testing"

// A backend asks its node for values over a connection of its own, which a cancel may leave in mid-question.
func TestACancelledDrawLeavesItsBackendAbleToDraw(t *testing.T) {
	s := begin(t)
	s.Run("CREATE TABLE t (k int, id bigserial); SELECT create_distributed_table('t', 'k')")
	s.Run("CREATE TABLE log (k int, id bigserial); SELECT create_distributed_table('log', 'k')")
	key := s.Int("SELECT min(k) FROM generate_series(1, 100) k WHERE sluice.shard_of(k) = 1")
	s.Run(`CREATE FUNCTION draw_for_ever() RETURNS trigger LANGUAGE plpgsql AS $$
		BEGIN WHILE NEW.id < 0 LOOP INSERT INTO log VALUES (NEW.k); END LOOP; RETURN NEW; END $$;
		CREATE TRIGGER draw BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION draw_for_ever()`)
	for range 20 {
		s.Run("SET statement_timeout = '15ms'")
		if _, err := s.Try("INSERT INTO t VALUES (%d, -1)", key); err == nil {
			t.Fatal("the endless draw ended")
		}
		s.Run("RESET statement_timeout")
		s.Want("t", "INSERT INTO t VALUES (%d) RETURNING id > 0", key)
	}
}
