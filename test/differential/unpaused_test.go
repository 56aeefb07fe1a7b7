package differential

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

const shop = `
	CREATE TABLE kinds (id int PRIMARY KEY, name text);
	CREATE TABLE accounts (id int PRIMARY KEY, entries int DEFAULT 0, kind int REFERENCES kinds ON DELETE CASCADE, edits int DEFAULT 0);
	CREATE TABLE ledger (id bigserial, account int REFERENCES accounts ON DELETE CASCADE, amount int);
	CREATE TABLE notes (account int, body text, shown bool);
	CREATE TABLE cards (account int, pin int, blocked bool);
	CREATE TABLE outbox (account int, id int, sent bool DEFAULT false);
	CREATE TABLE totals (amount bigint)`

const shopPlacement = `SELECT create_reference_table('kinds'), create_distributed_table('accounts', 'id'), create_distributed_table('ledger', 'account'),
	create_distributed_table('notes', 'account'), create_distributed_table('cards', 'account'), create_distributed_table('outbox', 'account')`

const shopCode = `
	CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.edits := OLD.edits + 1; RETURN NEW; END';
	CREATE TRIGGER touch BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION touch();
	CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE accounts SET entries = entries + 1 WHERE id = NEW.account; RETURN NULL; END';
	CREATE TRIGGER tally AFTER INSERT ON ledger FOR EACH ROW EXECUTE FUNCTION tally();
	CREATE FUNCTION charge(who int) RETURNS int LANGUAGE sql AS 'INSERT INTO outbox VALUES (who, -who) RETURNING id';
	CREATE FUNCTION balance(who int) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT sum(amount) FROM ledger WHERE account = who';
	ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
	CREATE POLICY visible ON notes USING (shown);
	CREATE VIEW busy AS SELECT id, entries, kind FROM accounts WHERE id % 3 > 0;
	CREATE VIEW statements AS SELECT a.id AS holder, name, amount FROM accounts a JOIN ledger ON account = a.id JOIN kinds k ON k.id = kind;
	CREATE VIEW balances AS SELECT account, sum(amount) AS balance FROM ledger GROUP BY account;
	CREATE VIEW takings AS SELECT sum(amount) AS amount FROM ledger;
	CREATE VIEW amounts AS SELECT amount FROM ledger;
	CREATE VIEW named_kinds AS SELECT * FROM kinds WHERE name <> '';
	INSERT INTO kinds VALUES (1, 'a'), (2, 'b'), (3, 'c');
	INSERT INTO accounts SELECT g, 0, 1 + g % 2 FROM generate_series(1, 60) g;
	INSERT INTO ledger (account, amount) SELECT 1 + g % 60, g FROM generate_series(1, 120) g;
	INSERT INTO notes SELECT g, 'x', g % 2 = 0 FROM generate_series(1, 60) g;
	INSERT INTO cards SELECT g, g, false FROM generate_series(1, 60) g;
	INSERT INTO outbox SELECT g, g FROM generate_series(1, 60) g;
	ALTER TABLE notes FORCE ROW LEVEL SECURITY;
	GRANT SELECT (account, blocked) ON cards TO PUBLIC`

var shopWrites = []string{
	"UPDATE accounts SET entries = entries + 1 WHERE kind = 1",
	"UPDATE accounts SET entries = entries + 1 WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12)",
	"INSERT INTO ledger (account, amount) VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 5), (6, 6), (7, 7), (8, 8)",
	"INSERT INTO ledger (account, amount) SELECT id, 7 FROM accounts WHERE kind = 2",
	"INSERT INTO accounts SELECT g FROM generate_series(50, 70) g ON CONFLICT (id) DO UPDATE SET entries = accounts.entries + 5",
	"DELETE FROM accounts WHERE entries > 3 AND id % 7 = 0",
	"SELECT sum(charge(id)) FROM accounts WHERE kind = 1",
	"UPDATE accounts SET entries = balance(id) WHERE kind = 2",
	"UPDATE notes SET body = body || 'y'",
	"UPDATE cards SET blocked = true WHERE account % 5 = 0",
	"UPDATE kinds SET name = name || '!' WHERE id = 1",
	"UPDATE busy SET entries = entries + 1 WHERE kind = 1",
	"DELETE FROM busy WHERE id % 11 = 0",
	"INSERT INTO outbox SELECT holder, 1000 + amount FROM statements WHERE name = 'b'",
	"UPDATE accounts SET entries = balance FROM balances WHERE account = id",
	"INSERT INTO totals SELECT amount FROM takings",
	"INSERT INTO totals SELECT count(*) FROM amounts",
	"UPDATE accounts SET entries = 0 WHERE kind IN (SELECT id FROM named_kinds) AND id % 4 = 0",
	"MERGE INTO accounts a USING cards c ON a.id = c.account WHEN MATCHED THEN UPDATE SET entries = a.entries + pin WHEN NOT MATCHED THEN INSERT (id) VALUES (c.account)",
	"WITH next AS (SELECT account, id FROM outbox WHERE NOT sent ORDER BY id, account LIMIT 20 FOR UPDATE SKIP LOCKED) UPDATE outbox o SET sent = true FROM next n WHERE (o.account, o.id) = (n.account, n.id)",
	"SELECT id FROM outbox WHERE NOT sent ORDER BY id, account LIMIT 30 FOR UPDATE",
	"SELECT count(*) FROM (SELECT xmin FROM accounts) a",
}

// Both halves keep each other's rows throughout, so a statement that waited would time out.
func TestWritesDoNotWaitForASplitsDeletion(t *testing.T) {
	for parent := range 2 {
		t.Run(fmt.Sprint("shard", parent), func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1, Splits: 1})
			p := connect(t, c.DSNs()[0], reference.DSN(t), fmt.Sprint("unpaused", parent))
			// Policies do not hold for the reference server's superuser.
			p.must(p.plain, fmt.Sprintf("CREATE ROLE unpaused%d; GRANT ALL ON SCHEMA unpaused%[1]d TO unpaused%[1]d; SET ROLE unpaused%[1]d", parent))
			p.both(shop)
			p.must(p.sluice, shopPlacement)
			p.both(shopCode)
			finish := c.SplitAndHold(t, parent)
			p.must(p.sluice, "SET lock_timeout = '2s'")
			agreeOnRows := func() {
				for _, rows := range []string{"* FROM kinds", "* FROM accounts", "account, amount FROM ledger", "* FROM notes", "account, blocked FROM cards", "* FROM outbox", "* FROM totals"} {
					p.agree(statement{sql: "SELECT " + rows})
				}
			}
			for _, write := range shopWrites {
				p.agree(statement{sql: write})
				if agreeOnRows(); t.Failed() {
					t.Fatal("after", write)
				}
			}
			input := []byte(strings.Repeat("1\t1\n2\t2\n3\t3\n4\t4\n5\t5\n6\t6\n8\t8\n9\t9\n", 3))
			const load = "COPY ledger (account, amount) FROM STDIN"
			if got, want := p.copyIn(p.sluice, load, input, len(input)), p.copyIn(p.plain, load, input, len(input)); !got.equals(want) || got.err != nil {
				t.Errorf("COPY gave %v, and on PostgreSQL %v", got, want)
			}
			finish()
			agreeOnRows()
		})
	}
}
