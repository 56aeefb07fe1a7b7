package schema_test

import (
	"context"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

// In a cluster of its own, the two tables differ modulo 61.
func TestASlowReadEndsBesideOthersDDL(t *testing.T) {
	own := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 2})
	s, other := own.Session(t, 0), own.Session(t, 1)
	s.RunEach("CREATE TABLE t (k int)", "CREATE TABLE staging (k int)", "SELECT create_distributed_table('t', 'k')", "INSERT INTO t VALUES (1)",
		"CREATE FUNCTION rest(seconds int) RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(seconds); END'", "SET statement_timeout = '30s'")
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		var err error
		for ; err == nil && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			_, err = other.Try("TRUNCATE staging")
		}
		ended <- err
	}()
	for _, slow := range []string{"pg_sleep(2)", "rest(2)"} {
		if _, err := s.Try("SELECT %s FROM t WHERE k = 1", slow); err != nil {
			t.Errorf("%s: %v", slow, err)
		}
	}
	stop()
	if err := <-ended; err != nil {
		t.Error(err)
	}
}
