package profiles_test

import "testing"

func TestWriteOfAPolicyIsReportedAsCommitted(t *testing.T) {
	s := newSession(t, `CREATE TABLE peeks (at timestamptz); CREATE TABLE diaries (page int); INSERT INTO diaries VALUES (1);
		CREATE FUNCTION note_peek() RETURNS boolean LANGUAGE sql AS 'INSERT INTO peeks VALUES (now()) RETURNING true';
		CREATE FUNCTION fold_peek() RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT note_peek()';
		CREATE POLICY noted ON diaries USING (note_peek()); ALTER TABLE diaries ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`)
	id := s.ID()
	s.Want("1", "SELECT * FROM diaries")
	newSession(t).Want("committed; 1", "SELECT sluice.transaction_outcome('%s'); SELECT count(*) FROM peeks", id)
	s.Fails("0A000", "EXPLAIN SELECT fold_peek()")
}
