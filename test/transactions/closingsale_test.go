package transactions

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// Buyers order while the sale is open. Each seller locks it, counts their orders and opens the next, so no order may come later.
func TestNoOrderFollowsTheCountOfItsSale(t *testing.T) {
	s := setUp(t, withTurns)
	s.do(`CREATE TABLE @t_sale AS SELECT 1 AS id; CREATE TABLE @t_near (id int, sale int);
		CREATE TABLE @t_far (id int, sale int); SELECT create_distributed_table('@t_far', 'id');
		CREATE FUNCTION @t_close(closed int) RETURNS bigint LANGUAGE plpgsql AS
			'BEGIN LOCK @t_sale; RETURN (SELECT count(*) FROM @t_near WHERE sale = closed); END'`)
	var over atomic.Bool
	var buyers sync.WaitGroup
	stop := func() {
		over.Store(true)
		buyers.Wait()
	}
	defer stop()
	for i := range 8 {
		buyer, begin, table := s.another(i%2), bothLevels[i/2%2], []string{"@t_near", "@t_far"}[i/4]
		buyers.Go(func() {
			for n := 0; !over.Load(); n++ {
				sale, _, err := buyer.Rows(buyer.names.Replace(begin + "TABLE @t_sale"))
				if err == nil {
					_, err = buyer.Try(buyer.names.Replace(fmt.Sprintf("INSERT INTO %s VALUES (%d, %s), (-%[2]d, %[3]s); COMMIT", table, n, sale[0])))
				}
				if err != nil && testcluster.SQLState(err) != "40001" {
					t.Error(err)
					return
				}
				if err != nil {
					buyer.send("ROLLBACK")
				}
			}
		})
	}
	const near, far = "SELECT count(*) FROM @t_near WHERE sale = %[1]d;", "SELECT count(*) FROM @t_far WHERE sale = %[1]d;"
	closings := []string{
		"BEGIN; LOCK @t_sale;" + near,
		readCommitted + "LOCK @t_sale;" + near,
		readCommitted + "SELECT @t_close(%[1]d);",
		"BEGIN; ALTER TABLE @t_sale ALTER id SET DEFAULT %[1]d;" + near,
	}
	counted := map[int]string{}
	for sale := 1; sale <= 120; sale++ {
		s.Await("t", s.names.Replace(fmt.Sprintf("SELECT count(*) > 0 FROM @t_near WHERE sale = %d", sale)))
		counted[sale] = s.do(fmt.Sprintf(closings[sale%len(closings)]+far+"UPDATE @t_sale SET id = id + 1; COMMIT", sale))
	}
	stop()
	for sale, count := range counted {
		s.want(fmt.Sprintf(near+far, sale), count, "")
	}
}

// The new primary has not heard of the lock.
func TestWriterMeetsALockFromBeforeAFailover(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther()
	buyer := s.another(1)
	buyer.do(readCommitted + readSale)
	s.do("BEGIN; LOCK @t_sales; UPDATE @t_sales SET open = false; COMMIT")
	testcluster.Check(t, syscall.Kill(cluster.Primary(t, 1).PID, syscall.SIGKILL))
	cluster.Heal(t)
	s.another(1).do("SELECT FROM @t_other")
	buyer.do("INSERT INTO @t_other VALUES (@1)")
	buyer.want("COMMIT", "", "40001")
	buyer.do(readCommitted + readSale)
	buyer.do("INSERT INTO @t_other VALUES (@1); COMMIT")
}
