package transactions

import (
	"strings"
	"testing"
)

// withSale adds a sale for each of the keys, and orders.
func (s *session) withSale() *session {
	s.do(`CREATE TABLE @t_sales (id int PRIMARY KEY, open bool); SELECT create_distributed_table('@t_sales', 'id');
		CREATE TABLE @t_plain (id int);
		CREATE FUNCTION @t_buy(sale int) RETURNS void LANGUAGE sql AS 'INSERT INTO @t SELECT id, 1 FROM @t_sales WHERE id = sale AND open'`)
	return s
}

// behindClosing sends sql while another transaction has locked the orders and closed the sale @1, and returns what came of it.
func (s *session) behindClosing(begin, sql string) (rows, code string) {
	closer := s.another(1)
	s.do("DELETE FROM @t; DELETE FROM @t_sales;" + sql) // or the lock would already stop its description
	s.do("DELETE FROM @t; DELETE FROM @t_plain; INSERT INTO @t VALUES (@2, 0); DELETE FROM @t_sales; INSERT INTO @t_sales VALUES (@1, true)")
	closer.do("BEGIN; LOCK @t, @t_plain IN SHARE MODE; UPDATE @t_sales SET open = false WHERE id = @1")
	if begin != "" {
		s.do(begin)
	}
	id := s.ID()
	answered := start(func() { rows, code = s.send(sql) })
	s.another(1).AwaitBlocked(id)
	closer.do("COMMIT")
	answered()
	s.send("COMMIT")
	return rows, code
}

func TestSearchBehindAnInsertSeesTheTablesLastHolder(t *testing.T) {
	s := setUp(t, withTurns).withSale()
	for _, begin := range []string{"BEGIN", "BEGIN; SELECT FROM @t_plain", readCommitted + "SELECT"} {
		rows, code := s.behindClosing(begin, "INSERT INTO @t VALUES (@0, 1); SELECT open FROM @t_sales WHERE id = @1")
		if restarts := begin == "BEGIN; SELECT FROM @t_plain" && code == "40001"; !restarts && (rows != "f" || code != "") {
			t.Errorf("%s: got %q, %q", begin, rows, code)
		}
	}
}

// On PostgreSQL's default level a statement takes its snapshot once it has its tables' locks.
func TestWriteSeesTheLastHolderOfItsOwnTable(t *testing.T) {
	s := setUp(t, withTurns).withSale()
	for _, write := range []string{
		"INSERT INTO @t SELECT id, 1 FROM @t_sales WHERE id = @1 AND open",
		"INSERT INTO @t SELECT id, 1 FROM @t_sales WHERE open",
		"INSERT INTO @t SELECT @0, 1 FROM @t_sales WHERE id = @1 AND open",
		"INSERT INTO @t_plain SELECT id FROM @t_sales WHERE open",
		"UPDATE @t SET n = 1 WHERE id = @2 AND EXISTS (SELECT FROM @t_sales WHERE id = @1 AND open)",
		"SELECT @t_buy(@1)",
	} {
		for _, begin := range []string{"", "BEGIN", "BEGIN; SELECT FROM @t_sales", readCommitted + "SELECT", readCommitted + "INSERT INTO @t_sales SELECT generate_series(-20, -1)"} {
			_, code := s.behindClosing(begin, write)
			if code != "" && (code != "40001" || !strings.Contains(begin, ";")) {
				t.Errorf("%s; %s: %s", begin, write, code)
			}
			if s.int("SELECT (SELECT count(*) FROM @t WHERE n = 1) + (SELECT count(*) FROM @t_plain)") > 0 {
				t.Errorf("%s; %s: it wrote for a closed sale", begin, write)
			}
		}
	}
}

// The buyer holds the lock that any read takes, and the seller waits for it.
func TestLockSeesAHolderThatOnlyReadItsTable(t *testing.T) {
	s := setUp(t, withTurns).withSale()
	buyer := s.another(1)
	s.do("DELETE FROM @t; INSERT INTO @t_sales VALUES (@0, true)")
	buyer.do("BEGIN; INSERT INTO @t VALUES (@0, 1)")
	buyer.want("SELECT open FROM @t_sales, @t WHERE @t_sales.id = @0 AND @t.id = @0", "t", "")
	s.do("BEGIN; SELECT FROM @t_plain")
	locked := start(func() { s.want("LOCK @t_sales", "", "") })
	buyer.awaitBlocked()
	buyer.do("COMMIT")
	locked()
	s.wantOrRestart("SELECT count(*) FROM @t", "1")
}

func TestWriteOfSeveralStepsGoesOnAfterMaintenance(t *testing.T) {
	s := setUp(t, withTurns).withSale()
	s.do("INSERT INTO @t_sales SELECT generate_series(1, 9), true; CREATE MATERIALIZED VIEW @t_report AS SELECT 1")
	for _, job := range []string{
		"ANALYZE @t", "ANALYZE @t_sales", "REFRESH MATERIALIZED VIEW @t_report", "CREATE INDEX ON @t (n)", "BEGIN; LOCK @t; COMMIT",
		"DO $$BEGIN EXECUTE 'ALTER TABLE @t_plain ADD c int'; END$$",
	} {
		s.do("BEGIN; SELECT count(*) FROM @t_sales")
		s.another(0).do(job) // whose gateway then has the new catalog
		if _, code := s.send("INSERT INTO @t SELECT id + 1000, 0 FROM @t_sales"); code != "" {
			t.Errorf("after %s: %s", job, code)
		}
		s.do("ROLLBACK")
	}
}

func TestLockThatLetsReadersInTakesNothingOverFromThem(t *testing.T) {
	s := setUp(t, withTurns).withSale()
	s.do("INSERT INTO @t_sales VALUES (@0, true)")
	for _, lock := range []string{"LOCK @t_sales IN EXCLUSIVE MODE", "CREATE INDEX ON @t_sales (open)"} {
		s.want("BEGIN; SELECT n FROM @t WHERE id = @0", "0", "")
		s.another(1).do("BEGIN; UPDATE @t SET n = 1 WHERE id = @0; SELECT FROM @t_sales, @t WHERE @t_sales.id = @0 AND @t.id = @0; COMMIT")
		s.do(lock)
		s.want("SELECT n FROM @t WHERE id = @0", "0", "")
		s.do("ROLLBACK; UPDATE @t SET n = 0")
	}
}
