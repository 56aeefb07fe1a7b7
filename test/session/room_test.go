package session

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

// A text of over 1 MiB needs the whole room for planning, of which the blocked query had a part.
func TestALongStatementDoesNotWaitForAnothersLock(t *testing.T) {
	own := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	locker, blocked, other := own.Session(t, 0), own.Session(t, 0), own.Session(t, 0)
	locker.Run(`create table m (k int primary key, v int); select create_distributed_table('m', 'k'); create table docs (body text)`)
	_, err := blocked.Prepare(t.Context(), "long", "select v, count(*), avg(k) from m where "+repeat(1500, " or ", "v + k = %d")+" group by v")
	testcluster.Check(t, err)
	locker.Run("begin; lock table m")
	done := make(chan error, 1)
	go func() {
		_, err := blocked.Exec(t.Context(), "long")
		done <- err
	}()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for waits := false; !waits; time.Sleep(10 * time.Millisecond) {
		testcluster.Check(t, other.QueryRow(ctx, "select exists (select from pg_locks where relation = 'm'::regclass and not granted)").Scan(&waits))
	}
	if _, err := other.Exec(ctx, "insert into docs /* "+strings.Repeat("x", 1<<20)+" */ values ($1)", "a"); err != nil {
		t.Errorf("a long statement on another table: %v", err)
	}
	locker.Run("rollback")
	testcluster.Check(t, <-done)
}
