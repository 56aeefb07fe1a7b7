package transactions

import (
	"fmt"
	"testing"
)

// Shard 0 describes every statement that is new to a gateway. Here more transactions than it has backends each bring one.
func TestNewStatementsHoldNothingOnShardZero(t *testing.T) {
	first := setUp(t, withTurns)
	for i := range backends + 2 {
		s, row := first.another(0), fmt.Sprint(" FROM @t WHERE id = @", 1+i%2)
		s.do("BEGIN; SELECT n" + row)
		s.want(fmt.Sprintf("SELECT n AS new%d", i)+row, "0", "")
		defer s.do("COMMIT")
	}
}

// DDL has the table on shard 0 and waits for a transaction on shard 1, which then needs a description.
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
