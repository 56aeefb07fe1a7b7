package failover

import (
	"syscall"
	"testing"
)

// To a primary whose clock has stopped, standbys that have elected another look just like these: silent, within its lease.
func TestLeaseAloneAnswersNoRead(t *testing.T) {
	s := newScene(t)
	session := cluster.Session(t, 0)
	session.Run("DROP TABLE IF EXISTS still; CREATE TABLE still AS SELECT 1 v")
	session.Run("SET statement_timeout = '1s'; SET default_transaction_isolation = 'read committed'")
	session.Want("1", "SELECT v FROM still")
	s.must(cluster.Signal(s.first.Name, syscall.SIGSTOP))
	s.must(cluster.Signal(s.second.Name, syscall.SIGSTOP))
	if got, err := session.Try("SELECT v FROM still"); err == nil {
		t.Errorf("a read gave %q, though no standby had confirmed the term", got)
	}
	s.check()
}
