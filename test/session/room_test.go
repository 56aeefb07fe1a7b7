package session

import (
	"context"
	"fmt"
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

func TestLongStatementsThatWaitDoNotHoldUpTheirLocksHolder(t *testing.T) {
	const maxTokens = 20_000
	own := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1, GatewayFlags: []string{fmt.Sprint("--max-statement-tokens=", maxTokens)}})
	holder, other := own.Session(t, 0), own.Session(t, 0)
	holder.Run("create table docs (k int); create table free (k int)")
	done := make(chan error, 3)
	waiting := 0
	block := func(c testcluster.Session, sql string) {
		go func() {
			_, err := c.Try("%s", sql)
			done <- err
		}()
		waiting++
		other.Await(fmt.Sprint(waiting), "select count(distinct transaction_id) from sluice.lock_waits")
	}
	finish := func() {
		holder.Run("rollback")
		for ; waiting > 0; waiting-- {
			testcluster.Check(t, <-done)
		}
	}
	batch := "insert into free values " + repeat(4000, ",", "(%d)")
	holder.Run("set statement_timeout = '30s'")
	other.Run("set statement_timeout = '30s'")

	// Signs in a string take no share.
	holder.Run("begin; lock docs")
	for range 2 {
		block(own.Session(t, 0), "insert into docs values (length(/* "+strings.Repeat("(", 4*maxTokens)+" */ '"+strings.Repeat("1,", 4*maxTokens)+"'))")
	}
	other.Want("INSERT 0 4000", "%s", batch)
	finish()

	// Two of these take nearly all shares, and a third the reserve.
	rows := "insert into docs values " + repeat(maxTokens*4/3-500, ",", "(%d)")
	holder.Run("begin; lock docs")
	block(own.Session(t, 0), rows)
	block(own.Session(t, 0), rows)
	holder.Want("INSERT 0 4000", "%s", batch)
	third := own.Session(t, 0)
	third.Run("begin; insert into free values (-1)")
	block(third, rows)
	holder.Fails("53200", batch)
	finish()
}
