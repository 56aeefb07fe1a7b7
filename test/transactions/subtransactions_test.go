package transactions

import "testing"

// While the trigger waits, another's savepoint takes over a row from a commit that the snapshot lacks, and is rolled back.
func TestATriggerIsNotBlamedForAnothersSubtransaction(t *testing.T) {
	t.Run("flat", func(t *testing.T) { triggerBesideASavepoint(t, "") })
	t.Run("with a handler", func(t *testing.T) { triggerBesideASavepoint(t, "EXCEPTION WHEN unique_violation THEN RETURN NULL;") })
}

func triggerBesideASavepoint(t *testing.T, handler string) {
	s := setUp(t, withTurns)
	s.do(`CREATE TABLE @t_notes (id int PRIMARY KEY, n int); CREATE TABLE @t_counts (owner int, n int); CREATE TABLE @t_keys (id int PRIMARY KEY);
		INSERT INTO @t_notes VALUES (1, 0); INSERT INTO @t_counts VALUES (1, 0), (2, 0); INSERT INTO @t_keys VALUES (2);
		CREATE FUNCTION @t_count() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN UPDATE @t_counts SET n = n + 1 WHERE owner = NEW.id; INSERT INTO @t_keys VALUES (NEW.id); RETURN NULL; ` + handler + ` END';
		CREATE TRIGGER count AFTER UPDATE ON @t_notes FOR EACH ROW EXECUTE FUNCTION @t_count()`)
	other, blocker := s.another(1), s.another(1)
	s.do("BEGIN; TABLE @t_counts; INSERT INTO @t_notes VALUES (4, 0)")
	other.do("UPDATE @t_counts SET n = 2 WHERE owner = 2; DELETE FROM @t_keys")
	blocker.do("BEGIN; SELECT FROM @t_counts WHERE owner = 1 FOR UPDATE")
	id := s.ID()
	updated := start(func() { s.want("UPDATE @t_notes SET n = 1 WHERE id = 1", "", "") })
	s.another(0).AwaitBlocked(id)
	other.do(readCommitted + "SAVEPOINT s; UPDATE @t_counts SET n = 3 WHERE owner = 2")
	other.do("ROLLBACK TO s; INSERT INTO @t_counts VALUES (3, 0)")
	blocker.do("ROLLBACK")
	updated()
	other.do("ROLLBACK")
	s.want("COMMIT; SELECT n FROM @t_counts ORDER BY owner", "1 2", "")
}
