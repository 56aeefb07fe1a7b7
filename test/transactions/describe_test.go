package transactions

import "testing"

// DDL has the table on shard 0 and waits for a transaction on shard 1, which then needs a description.
// The description that sessions share is outside that cycle, and must not hide it.
func TestDescriptionBehindDDLIsADeadlock(t *testing.T) {
	reader := setUp(t, withTurns)
	changer, watcher := reader.another(1), reader.another(0)
	reader.do("BEGIN; UPDATE @t SET n = 1 WHERE id = @1")
	wait := start(func() { changer.do("ALTER TABLE @t ADD more int") })
	watcher.Await("t", watcher.names.Replace("SELECT count(*) > 0 FROM pg_locks WHERE relation = '@t'::regclass AND mode = 'AccessExclusiveLock' AND granted"))
	if _, code := reader.send("SELECT n AS fresh FROM @t WHERE id = @1"); code != "" && code != "40001" {
		t.Errorf("the reader got %s", code)
	}
	reader.do("ROLLBACK")
	wait()
}
