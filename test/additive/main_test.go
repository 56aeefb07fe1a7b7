// Package additive tests additions to columns that sluice.set_additive has declared.
package additive

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

var cluster *testcluster.Cluster

func TestMain(m *testing.M) { testcluster.Main(m, &cluster, testcluster.Options{Shards: 3}) }

const schema = `
	CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL, visits int NOT NULL DEFAULT 0, name text);
	CREATE TABLE orders (id int PRIMARY KEY, n serial);
	SELECT create_distributed_table('accounts', 'id'), create_distributed_table('orders', 'id');
	SELECT sluice.set_additive('accounts', 'balance', true);
	INSERT INTO accounts SELECT g, 0, 0, g FROM generate_series(1, 100) g`

// bank has two sessions, on different gateways, in a schema of their own.
type bank struct {
	*testing.T
	a, b testcluster.Session
}

func (k bank) connect(gateway int) testcluster.Session {
	s := cluster.Session(k.T, gateway)
	s.Run("SET search_path = %s", k.a.Run("SHOW search_path"))
	s.Run("SET default_transaction_isolation = '%s'", k.a.Run("SHOW default_transaction_isolation"))
	return s
}

var banks int

func open(t *testing.T, level string) bank {
	banks++
	k := bank{T: t, a: cluster.Session(t, 0)}
	k.a.RunEach(fmt.Sprintf("CREATE SCHEMA bank%d; SET search_path = bank%[1]d", banks), schema, "SET default_transaction_isolation = '"+level+"'")
	k.b = k.connect(1)
	return k
}

func atEachLevel(t *testing.T, test func(bank)) {
	for _, level := range []string{"repeatable read", "read committed"} {
		t.Run(level, func(t *testing.T) { test(open(t, level)) })
	}
}

func add(id, amount int) string {
	return fmt.Sprintf("UPDATE accounts SET balance = balance + %d WHERE id = %d", amount, id)
}

// wantLocked checks whether an account's row is locked, after the first session has run some statements.
func (k bank) wantLocked(want bool, id int, statements ...string) {
	k.Helper()
	k.a.RunEach(statements...)
	_, err := k.b.Try("BEGIN; SELECT FROM accounts WHERE id = %d FOR NO KEY UPDATE NOWAIT", id)
	if k.b.Run("ROLLBACK"); want != (err != nil) || err != nil && testcluster.SQLState(err) != "55P03" {
		k.Errorf("after %s, locking row %d gave %v", strings.Join(statements, "; "), id, err)
	}
}

func (k bank) wantBalance(id, balance int) {
	k.Helper()
	k.b.Want(fmt.Sprint(balance), "SELECT balance FROM accounts WHERE id = %d", id)
}
