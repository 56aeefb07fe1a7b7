package session

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// A reader has one shard's rows, and waits for longer than they may for a shard whose primary has stopped.
// If they left, the failover could not be met with a silent retry.
func TestRowsStayWhileAShardFailsOver(t *testing.T) {
	failing := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 1})
	c := failing.Session(t, 0)
	c.Run("create table t (k int); select create_distributed_table('t', 'k'); insert into t select generate_series(1, 20)")
	var keys [2]int
	for shard := range keys {
		keys[shard] = c.Int("select min(k) from t where sluice.shard_of(k) = %d", shard)
	}
	reads := fmt.Sprintf("select k from t where k = %d; select k from t where k = %d", keys[0], keys[1])
	batches := map[string]testcluster.Session{
		"begin; " + reads + "; commit":                                {},
		"begin isolation level read committed; " + reads + "; commit": {},
		reads + "; set work_mem = '5MB'; delete from t where k = 0":   {},
	}
	want := fmt.Sprintf("%d; %d", keys[0], keys[1])
	for sql := range batches {
		batches[sql] = failing.Session(t, 0)
		batches[sql].Run("set sluice.retry_timeout = '1min'")
		batches[sql].Want(want, sql)
	}
	for _, stop := range []func(name string) error{
		func(name string) error { return failing.SignalPostgres(syscall.SIGSTOP, name) },
		func(name string) error { return failing.Signal(name, syscall.SIGSTOP) },
	} {
		testcluster.Check(t, stop(failing.Primary(t, 1).Name))
		answers := map[string]func() (string, error){}
		for sql, session := range batches {
			answers[sql] = session.Start(sql)
		}
		for sql, answer := range answers {
			if got, err := answer(); got != want || err != nil {
				t.Errorf("%s: %q, %v", sql, got, err)
			}
		}
		failing.Heal(t)
	}
}
