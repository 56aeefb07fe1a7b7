package session

import (
	"strconv"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestPackedCommitsAreLookedUp(t *testing.T) {
	flags := []string{"--retention=40s"}
	brief := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1, ShardFlags: flags, GatewayFlags: flags})
	s, shard := brief.Session(t, 0), testcluster.Dial(t, brief.SocketDSN(brief.Primary(t, 0)))
	s.Run("create table t (k int primary key)")
	first := s.ID()
	s.Run("insert into t values (1)")
	failed := s.ID()
	s.Fails("23505", "insert into t values (1)")
	last := s.ID()
	s.Run("insert into t values (2)")
	shard.Await("0|t", "select count(*), exists (table sluice.outcome_packs) from sluice.outcomes")
	for id, want := range map[string]string{first: "committed", failed: "aborted", last: "committed"} {
		s.Want(want, "select sluice.transaction_outcome('%s')", id)
	}
}

func TestALateListenerSortsByPackedCommits(t *testing.T) {
	flags := []string{"--retention=40s"}
	brief := testcluster.Start(t, testcluster.Options{Shards: 1, ShardFlags: flags, GatewayFlags: flags})
	listener, shard := brief.Session(t, 1), testcluster.Dial(t, brief.SocketDSN(brief.Primary(t, 0)))
	listener.Run("listen heralds")
	testcluster.Check(t, brief.Signal("gateway-1", syscall.SIGSTOP))
	const count = 12
	for n := range count {
		brief.Session(t, 0).Run("notify heralds, '%d'", n)
	}
	shard.Await("0|t", "select count(*), exists (table sluice.outcome_packs) from sluice.outcomes")
	brief.Session(t, 0).Run("notify heralds, '%d'", count) // or the listener's snapshot would still show those rows
	testcluster.Check(t, brief.Signal("gateway-1", syscall.SIGCONT))
	for n := range count + 1 {
		hear(listener, strconv.Itoa(n))
	}
}
