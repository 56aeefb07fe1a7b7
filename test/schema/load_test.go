package schema_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

// restarting runs a transaction until it is not told to restart.
func (s session) restarting(statements ...string) (last string) {
	for i := 0; i < len(statements); i++ {
		got, err := s.Try(statements[i])
		if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == "40001" {
			_, err = s.Try("ROLLBACK")
			i = -1
		}
		if err != nil {
			s.T.Errorf("%q: %v", statements, err)
			_, _ = s.Try("ROLLBACK")
			return ""
		}
		if got != "COMMIT" {
			last = got
		}
	}
	return last
}

// Transfers lock shards in any order, so they deadlock with DDL that locks them all.
func TestDDLUnderTransfers(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE a AS SELECT generate_series(1, 200) k, 10 v", "ALTER TABLE a ADD n serial", "SELECT create_distributed_table('a', 'k')",
		"CREATE TABLE log (k int, id serial)", "SELECT create_distributed_table('log', 'k')")
	var done atomic.Bool
	var transfers atomic.Int64
	var wg sync.WaitGroup
	for i := range 5 {
		w, random := open(t, i%2), rand.New(rand.NewPCG(1, uint64(i)))
		wg.Go(func() {
			for !done.Load() && !t.Failed() {
				if i == 0 {
					if sum := w.restarting("BEGIN", "SELECT 1 FROM a WHERE k = 1", "SELECT sum(v) FROM a WHERE k > 0", "COMMIT"); sum != "2000" {
						t.Errorf("the balances add up to %s", sum)
					}
					continue
				}
				from, to := 1+random.IntN(200), 1+random.IntN(200)
				w.restarting("BEGIN", fmt.Sprintf("UPDATE a SET v = v - 1 WHERE k = %d", from), fmt.Sprintf("UPDATE a SET v = v + 1 WHERE k = %d", to),
					fmt.Sprintf("INSERT INTO log VALUES (%d)", to), "COMMIT")
				transfers.Add(1)
			}
		})
	}
	for range 2 {
		for _, ddl := range []string{
			"CREATE INDEX plain ON a (k, v)", "ALTER TABLE a ALTER v TYPE bigint", "ALTER TABLE a ADD x float8 DEFAULT random()", "DROP INDEX plain",
			"CREATE INDEX CONCURRENTLY later ON a (k)", "ALTER SEQUENCE log_id_seq CACHE 5", "ALTER TABLE a DROP x, ALTER v TYPE int",
			"VACUUM FULL a", "DROP INDEX CONCURRENTLY later",
		} {
			if _, err := s.Try(ddl); err != nil {
				t.Errorf("%s: %v", ddl, err)
			}
		}
	}
	done.Store(true)
	wg.Wait()
	s.Want("2000", "SELECT sum(v) FROM a")
	s.Want(fmt.Sprintf("%[1]d|%[1]d", transfers.Load()), "SELECT count(*), count(DISTINCT id) FROM log")
}

func TestDDLIsAtomicWhenNodesDie(t *testing.T) {
	begin(t).RunEach("CREATE TABLE t AS SELECT generate_series(1, 30) k", "SELECT create_distributed_table('t', 'k')")
	for round, victim := range []string{"gateway-1", cluster.Primary(t, 0).Name, cluster.Primary(t, 2).Name} {
		migrator := open(t, 1)
		migrator.RunEach("SET sluice.retry_timeout = '100ms'")
		started, stopped := make(chan struct{}), make(chan struct{})
		go func() {
			defer close(stopped)
			for i, err := 0, error(nil); err == nil; i++ {
				_, err = migrator.Try(fmt.Sprintf("ALTER TABLE t ADD c%[1]d_%[2]d int; UPDATE t SET c%[1]d_%[2]d = 1", round, i))
				if i == 2 || err != nil && i < 2 {
					close(started)
				}
			}
		}()
		<-started
		if err := cluster.Kill(victim); err != nil {
			t.Fatal(err)
		}
		<-stopped
		cluster.Heal(t)
		// Every shard has the same columns, and each came with its values.
		s := open(t, 0)
		s.RunEach(fmt.Sprintf("ALTER TABLE t ADD end%d int DEFAULT 1", round))
		s.Want("30|1|t", "SELECT count(*), count(DISTINCT to_jsonb(t) - 'k'), bool_and(t IS NOT NULL) FROM t")
	}
}
