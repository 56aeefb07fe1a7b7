package additive

import (
	"bytes"
	"os/exec"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestNothingMayDependOnAnAdditiveColumnsValue(t *testing.T) {
	k := open(t, "repeatable read")
	for _, ddl := range []string{
		"ALTER TABLE accounts ADD CHECK (balance >= 0)", "ALTER TABLE accounts ADD CHECK (accounts IS NOT NULL) NOT VALID",
		"ALTER TABLE accounts ADD UNIQUE (id, balance)", "ALTER TABLE accounts ADD UNIQUE (name, balance)",
		"CREATE UNIQUE INDEX ON accounts (id) WHERE balance > 0", "ALTER TABLE accounts ADD FOREIGN KEY (balance) REFERENCES orders NOT VALID",
		"ALTER TABLE accounts ADD twice int GENERATED ALWAYS AS (2 * balance) STORED", "ALTER TABLE accounts ALTER balance TYPE text",
		"CREATE DOMAIN amount AS int; ALTER TABLE accounts ALTER balance TYPE amount",
	} {
		k.a.Fails("0A000", ddl)
		k.a.RunEach("BEGIN", "SELECT sluice.set_additive('accounts', 'balance', false)", ddl)
		k.a.Fails("0A000", "SELECT sluice.set_additive('accounts', 'balance', true)")
		k.a.Run("ROLLBACK")
	}
	k.a.Fails("0A000", "CREATE UNIQUE INDEX CONCURRENTLY ON accounts (id, balance)", "CREATE UNIQUE INDEX CONCURRENTLY ON accounts (name, balance)",
		"SELECT sluice.set_additive('accounts', 'id', true)")
	k.a.Want("1", "SELECT count(*) FROM pg_index WHERE indrelid = 'accounts'::regclass")
	k.a.Fails("42703", "SELECT sluice.set_additive('accounts', 'nothing', true)")
	k.a.Fails("22004", "SELECT sluice.set_additive('accounts', 'visits', NULL)")
	k.a.Fails("42501", "CREATE ROLE stranger; GRANT stranger TO sluice; GRANT ALL ON SCHEMA "+k.a.Run("SHOW search_path")+" TO stranger;"+
		"SET LOCAL ROLE stranger; SELECT sluice.set_additive('accounts', 'visits', true)")
}

func TestADeclarationFollowsItsColumn(t *testing.T) {
	k := open(t, "repeatable read")
	for _, step := range []struct {
		ddl   string
		locks bool
	}{
		{"ALTER TABLE accounts RENAME balance TO total", false},
		{"ALTER TABLE accounts ALTER total TYPE numeric(12, 2)", false},
		{"CREATE INDEX ON accounts (total); ALTER TABLE accounts ADD UNIQUE (name), ADD CHECK (visits >= 0)", false},
		{"ALTER TABLE orders ADD FOREIGN KEY (n) REFERENCES accounts DEFERRABLE INITIALLY DEFERRED", false},
		{"CREATE PUBLICATION totals FOR TABLE accounts", false},
		{"DROP PUBLICATION totals", false},
		{"ALTER TABLE accounts ENABLE ROW LEVEL SECURITY", true},
		{"ALTER TABLE accounts DISABLE ROW LEVEL SECURITY", false},
		{"CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'; CREATE TRIGGER g AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION f()", true},
		{"DROP TRIGGER g ON accounts", false},
		{"SELECT sluice.set_additive('accounts', 'total', false)", true},
		{"DO $$ BEGIN PERFORM sluice.set_additive('accounts', 'total', true); END $$", false},
		{"ALTER TABLE accounts DROP total, ADD total int", true},
	} {
		k.wantLocked(step.locks, 1, step.ddl, "BEGIN", "UPDATE accounts SET total = total + 1 WHERE id = 1")
		k.a.RunEach("UPDATE accounts SET total = total - 1 WHERE id = 2", "COMMIT")
	}
}

func TestPlainAndPartitionedTablesCanBeDeclared(t *testing.T) {
	k := open(t, "repeatable read")
	k.a.RunEach("DROP TABLE accounts", "CREATE TABLE accounts (id int PRIMARY KEY, balance int) PARTITION BY RANGE (id)",
		"SELECT sluice.set_additive('accounts', 'balance', true)", "CREATE TABLE part PARTITION OF accounts DEFAULT", "INSERT INTO accounts VALUES (1, 0)")
	k.a.Fails("0A000", "ALTER TABLE part ADD CHECK (balance >= 0)")
	k.wantLocked(false, 1, "BEGIN", add(1, 1))
	k.wantLocked(false, 1, "COMMIT", "SELECT create_distributed_table('accounts', 'id')", "BEGIN", add(1, 1))
	k.a.Want("2", "SELECT balance FROM part WHERE id = 1 FOR UPDATE")
}

func TestADeclarationSurvivesADumpAndASplit(t *testing.T) {
	path := open(t, "repeatable read").a.Run("SHOW search_path")
	dump, err := exec.Command("pg_dump", "-n", path, cluster.DSNs()[0]).Output()
	testcluster.Check(t, err)
	target := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1, Splits: 1})
	restore := exec.Command("psql", "-Xq", "-v", "ON_ERROR_STOP=1", target.DSNs()[0])
	restore.Stdin = bytes.NewReader(dump)
	if out, err := restore.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	connect := func() testcluster.Session {
		s := target.Session(t, 0)
		s.Run("SET search_path = " + path)
		return s
	}

	// No split waits for a debt, and none is paid to the copy of a row that has moved.
	var debtors []testcluster.Session
	for id := range 8 {
		debtors = append(debtors, connect())
		debtors[id].RunEach("BEGIN", add(id+1, 1))
	}
	finish := target.SplitAndHold(t, 0)
	for _, s := range debtors {
		s.Fails("40001", "COMMIT")
	}
	k := bank{t, connect(), connect()}
	for id := range 8 {
		k.wantLocked(false, id+1, "BEGIN", add(id+1, 1))
		k.a.Run("COMMIT")
	}
	finish()
	k.a.Want("8", "SELECT sum(balance) FROM accounts")
}
