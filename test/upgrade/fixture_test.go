package upgrade

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

// feature is a part of one schema. In its work, @ is a number that grows by 100 with each round.
type feature struct {
	// since is the first release that can hold it.
	since               string
	tables, place, code string
	work                []string
}

var features = []feature{{
	since: first,
	tables: `CREATE TABLE fees (id int PRIMARY KEY, cents int); CREATE TABLE settings (id int PRIMARY KEY, n int);
		CREATE TABLE wallets (id int PRIMARY KEY, balance int CHECK (balance >= 0), visits int NOT NULL DEFAULT 0)`,
	place: "SELECT create_reference_table('fees'); SELECT create_distributed_table('wallets', 'id')",
	code: `CREATE FUNCTION doubled(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2 * n';
		CREATE FUNCTION settings_sum() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT sum(n) FROM settings';
		CREATE VIEW rich AS SELECT * FROM wallets WHERE balance > 5`,
	work: []string{
		"INSERT INTO fees VALUES (@, 3)", "INSERT INTO settings VALUES (@, 4)", "INSERT INTO wallets SELECT @ + g, g FROM generate_series(0, 12) g",
		"UPDATE wallets SET balance = balance - 2", "SELECT settings_sum()", "SELECT r.id, doubled(balance), cents FROM rich r, fees ORDER BY 1, 2, 3",
	},
}, {
	since: third,
	tables: `CREATE TYPE mood AS ENUM ('calm', 'keen'); CREATE DOMAIN cents AS int CHECK (VALUE >= 0);
		CREATE TABLE sales (k int, price cents, how mood) PARTITION BY LIST (how); CREATE TABLE keen PARTITION OF sales FOR VALUES IN ('keen');
		CREATE TABLE other PARTITION OF sales DEFAULT; CREATE TABLE trail (k int, what text)`,
	place: "SELECT create_distributed_table('sales', 'k'), create_distributed_table('trail', 'k')",
	code: `CREATE FUNCTION trace() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE r trail; BEGIN
			r.k := NEW.k; r.what := 'sold'; INSERT INTO trail VALUES (r.*); RETURN NULL; EXCEPTION WHEN OTHERS THEN RETURN NULL; END$$;
		CREATE TRIGGER trace AFTER INSERT ON sales FOR EACH ROW EXECUTE FUNCTION trace();
		CREATE FUNCTION credit(who int) RETURNS int LANGUAGE sql AS 'UPDATE wallets SET balance = balance + 1 WHERE id = who RETURNING balance'`,
	work: []string{
		"INSERT INTO sales SELECT @ + g, g, (enum_range(NULL::mood))[1 + mod(g, 2)] FROM generate_series(1, 12) g", "SELECT credit(@)",
		"SELECT k, how, what FROM sales JOIN trail USING (k) ORDER BY 1, 2, 3",
	},
}, {
	since: fourth,
	tables: `CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE); CREATE TABLE audit (id int, what text);
		CREATE TABLE orders (id int PRIMARY KEY, buyer int REFERENCES users ON DELETE CASCADE, number bigserial, fee int REFERENCES fees)`,
	place: `SELECT create_distributed_table('users', 'id'), create_distributed_table('orders', 'id');
		SELECT sluice.set_additive('wallets', 'visits', true); CREATE PUBLICATION changes FOR TABLE users, orders`,
	code: `CREATE FUNCTION audited() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (NEW.id, TG_NAME); RETURN NULL; END';
		CREATE TRIGGER at_once AFTER INSERT ON users FOR EACH ROW EXECUTE FUNCTION audited();
		CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT ON users INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audited();
		CREATE FUNCTION note(key int) RETURNS void LANGUAGE plpgsql AS $$BEGIN INSERT INTO trail SELECT key + g, 'noted' FROM generate_series(1, 8) g; END$$;
		CREATE FUNCTION ship() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM FROM fees FOR UPDATE; UPDATE settings SET n = n + 1; END';
		CREATE PROCEDURE pay(a int, b int) LANGUAGE plpgsql AS
			'BEGIN UPDATE wallets SET balance = balance - 1 WHERE id = a; UPDATE wallets SET balance = balance + 1 WHERE id = b; END';
		CREATE FUNCTION size_of(name text) RETURNS bigint LANGUAGE plpgsql AS $$DECLARE n bigint; BEGIN EXECUTE 'SELECT count(*) FROM ' || name INTO n; RETURN n; END$$;
		CREATE FUNCTION money() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT sum(balance) FROM wallets'`,
	work: []string{
		"INSERT INTO users SELECT @ + g, @ + g FROM generate_series(1, 12) g", "INSERT INTO users VALUES (@ + 50, 105)",
		"INSERT INTO orders SELECT @ + g, @ + 13 - g FROM generate_series(1, 12) g", "INSERT INTO orders VALUES (@ + 50, 0)",
		"UPDATE orders SET id = id + 20 WHERE id > @", "DELETE FROM users WHERE id IN (@ + 1, @ + 2)", "SELECT id FROM users WHERE email = '105'",
		"BEGIN; UPDATE wallets SET visits = visits + 1 WHERE id = 100; COMMIT", "SELECT sum(visits) FROM wallets",
		shipping(31), shipping(32), shipping(33), shipping(34), "SELECT settings_sum()",
		"SELECT note(@)", "CALL pay(@ + 9, @ + 4)", "SELECT size_of('orders'), money()", "SELECT count(*) - count(DISTINCT number) FROM orders",
		"SELECT id, buyer FROM orders ORDER BY 1", "SELECT * FROM audit ORDER BY 1, 2", "SELECT id, balance, what FROM wallets JOIN trail ON k = id ORDER BY 1, 3",
	},
}}

// shipping calls a function in a transaction that is already on some shard.
func shipping(order int) string {
	return fmt.Sprintf("BEGIN; INSERT INTO orders (id, number, fee) VALUES (-@%d, -@%[1]d, @); SELECT ship(); COMMIT", order)
}

// fixture has the same features on a cluster and on PostgreSQL.
type fixture struct {
	postgres testcluster.Session
	features []feature
	round    int
}

func newFixture(t *testing.T, s testcluster.Session, features []feature) *fixture {
	f := &fixture{postgres: testcluster.Dial(t, plainpg.Start(t)), features: features}
	for _, each := range features {
		f.postgres.RunEach(each.tables, each.code)
		s.RunEach(each.tables, each.place, each.code)
	}
	f.work(s, "the start")
	return f
}

// work runs a round on both. It has no DDL, which might mend what the step before has left undone.
func (f *fixture) work(s testcluster.Session, after string) {
	s.T.Helper()
	f.round++
	for _, each := range f.features {
		for _, sql := range each.work {
			sql = strings.ReplaceAll(sql, "@", strconv.Itoa(100*f.round))
			if got, want := answer(s, sql), answer(f.postgres, sql); got != want {
				s.T.Fatalf("after %s, %s\ngave %s\nwant %s", after, sql, got, want)
			}
		}
	}
}

func answer(s testcluster.Session, sql string) string {
	rows, tag, err := s.Rows(sql)
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code + " " + e.Message
	}
	return fmt.Sprint(rows, tag, err)
}
