// Package calls tests stored code that calls back, in the ways that a comparison with one PostgreSQL cannot.
package calls

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

var cluster *testcluster.Cluster

func TestMain(m *testing.M) { testcluster.Main(m, &cluster, testcluster.Options{}) }

const accounts = 8

// bank is a schema in which every transfer fires triggers that use other shards.
const bank = `
	CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL CHECK (balance >= 0));
	CREATE TABLE legs (id bigserial PRIMARY KEY, transfer uuid, account int REFERENCES accounts, amount int);
	CREATE TABLE outbox (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, leg bigint, who text);
	SELECT create_distributed_table('accounts', 'id'), create_distributed_table('legs', 'account'), create_distributed_table('outbox', 'id');
	INSERT INTO accounts SELECT generate_series(0, 7), 100;
	CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		UPDATE accounts SET balance = balance + NEW.amount WHERE id = NEW.account;
		INSERT INTO outbox (leg, who) VALUES (NEW.id, current_user);
		RETURN NULL; END $$;
	CREATE TRIGGER book AFTER INSERT ON legs FOR EACH ROW EXECUTE FUNCTION book();
	CREATE FUNCTION must_balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		IF (SELECT sum(amount) FROM legs WHERE transfer = NEW.transfer) <> 0 THEN RAISE 'unbalanced'; END IF;
		RETURN NULL; END $$;
	CREATE CONSTRAINT TRIGGER must_balance AFTER INSERT ON legs INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION must_balance();
	CREATE FUNCTION transfer(source int, target int, sum int) RETURNS boolean LANGUAGE plpgsql AS $$
		DECLARE key uuid := gen_random_uuid(); BEGIN
		INSERT INTO legs (transfer, account, amount) VALUES (key, target, sum), (key, source, -sum);
		RETURN true;
		EXCEPTION WHEN OTHERS THEN RETURN false; END $$;
	CREATE FUNCTION total() RETURNS int LANGUAGE plpgsql STABLE AS $$ DECLARE n int := 0; BEGIN
		FOR i IN 0..7 LOOP n := n + (SELECT balance FROM accounts WHERE id = i); END LOOP;
		RETURN n; END $$`

// audit gives "800|0|0" for books that are in order.
const audit = `SELECT (SELECT sum(balance) FROM accounts), (SELECT count(*) FROM legs) - (SELECT count(*) FROM outbox),
	(SELECT count(*) FROM accounts a WHERE balance <> 100 + (SELECT coalesce(sum(amount), 0) FROM legs WHERE account = a.id))`

func schemaOf(t *testing.T) string { return strings.ToLower(strings.Split(t.Name(), "/")[0]) }

// openBank makes the bank in a schema of the test's own.
func openBank(t *testing.T, c *testcluster.Cluster) testcluster.Session {
	s := join(t, c, 0)
	s.RunEach("DROP SCHEMA IF EXISTS "+schemaOf(t)+" CASCADE", "CREATE SCHEMA "+schemaOf(t), bank)
	return s
}

func join(t *testing.T, c *testcluster.Cluster, gateway int) testcluster.Session {
	s := c.Session(t, gateway)
	s.Run("SET search_path = " + schemaOf(t))
	return s
}
