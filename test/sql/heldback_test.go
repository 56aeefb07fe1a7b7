package sql_test

import (
	"testing"
	"time"
)

// The statement's first step waits for a row, while its shards hold back commits for its second. The row's holder has one of those.
func TestStepThatHoldsCommitsGivesWayBeforeItsHoldLapses(t *testing.T) {
	const lapse = time.Second
	a, b := connect(t), connect(t)
	a.table("wanted", 8)
	a.table("stamped", 8)
	for range 5 {
		a.Want("UPDATE 1", "BEGIN; UPDATE stamped SET n = 0 WHERE k = 1; UPDATE wanted SET n = 1 WHERE k = 1")
		b.Want("1", readCommitted+"; SELECT 1")
		result := b.start("UPDATE stamped SET n = 1 WHERE id IN (SELECT id FROM wanted FOR UPDATE)")
		began := time.Now()
		a.Want("COMMIT", "COMMIT")
		got := <-result
		took := time.Since(began)
		if got != "40001" && got != "UPDATE 8" {
			t.Fatalf("the statement that waited gave %s", got)
		}
		b.Run("ROLLBACK")
		if took < lapse { // a busy machine may spoil some rounds, but a lapse would spoil all
			return
		}
	}
	t.Error("the commit was held back until the hold lapsed")
}
