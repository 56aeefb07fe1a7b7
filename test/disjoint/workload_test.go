package disjoint

import "fmt"

// Both schemas have the same tables, which in the second are distributed by tenant.
var schemas = []string{"plain", "spread"}

// Every client has rowsEach accounts with each tenant.
const tenants, rowsEach = 4, 3

func setUp(schema string) string {
	sql := "CREATE SCHEMA " + schema + `;
		CREATE TABLE @accounts (tenant int, id int, owner int, name text, balance int DEFAULT 0, PRIMARY KEY (tenant, id), UNIQUE (tenant, name));
		CREATE TABLE @orders (tenant int, id int, owner int, account int, code text, PRIMARY KEY (tenant, id), UNIQUE (tenant, code));
		CREATE TABLE @lines (tenant int, of_order int, owner int);
		CREATE TABLE @carts (tenant int, owner int, product int, n int, PRIMARY KEY (tenant, owner, product));
		CREATE TABLE @jobs (tenant int, id bigserial, owner int, PRIMARY KEY (tenant, id));
		CREATE TABLE @notes (tenant int, id int, owner int, body text, PRIMARY KEY (tenant, id));
		CREATE TABLE @audit (tenant int, id bigserial, owner int, what text, PRIMARY KEY (tenant, id));
		CREATE TABLE @scratch (tenant int, n int);
		CREATE INDEX ON @lines (tenant, of_order);
		CREATE INDEX ON @audit (tenant, owner);
`
	for _, table := range []string{"accounts", "orders", "lines", "carts", "jobs", "notes", "audit", "scratch"} {
		if schema == "spread" {
			sql += "SELECT create_distributed_table('@" + table + "', 'tenant');\n"
		}
	}
	return sql + fmt.Sprintf(`ALTER TABLE @orders ADD FOREIGN KEY (tenant, account) REFERENCES @accounts;
		ALTER TABLE @lines ADD FOREIGN KEY (tenant, of_order) REFERENCES @orders ON DELETE CASCADE;
		CREATE FUNCTION @note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			DELETE FROM @audit WHERE tenant = NEW.tenant AND owner = NEW.owner AND what <> NEW.body; INSERT INTO @audit (tenant, owner, what) VALUES (NEW.tenant, NEW.owner, NEW.body); RETURN NEW; END$$;
		CREATE TRIGGER note AFTER UPDATE ON @notes FOR EACH ROW EXECUTE FUNCTION @note();
		INSERT INTO @accounts SELECT t, 100 * o + n, o, 'account ' || 100 * o + n FROM generate_series(1, %d) t, generate_series(0, %d) o, generate_series(0, %d) n;
		INSERT INTO @notes SELECT tenant, id, owner FROM @accounts;
		CREATE MATERIALIZED VIEW @totals AS SELECT 1 AS n`, tenants, clients-1, rowsEach-1)
}

type kind byte

const (
	unchecked kind = iota
	// deposits adds one to the client's balances, which sumsOwn adds up.
	deposits
	sumsOwn
	readsOthers
	// mayFail may meet one of the client's own keys, and is sent statement by statement.
	mayFail
)

// action is some statements. The names after $ get one value each: $row is one of the client's
// accounts and notes, $spare an id that only it uses, and $new one that nobody has used.
type action struct {
	sql  string
	kind kind
}

const (
	ownRow   = " WHERE tenant = $tenant AND id = $row"
	ownRows  = " WHERE tenant = $tenant AND owner = $me"
	deposit  = "UPDATE @accounts SET balance = balance + 1"
	addOrder = "INSERT INTO @orders VALUES ($tenant, $spare, $me, $row, 'code $spare')"
)

var actions = []action{
	{"SELECT * FROM @accounts" + ownRow, unchecked},
	{"SELECT sum(balance) FROM @accounts WHERE owner = $me", sumsOwn},
	{"SELECT count(*) FROM @orders" + ownRows, unchecked},
	{"SELECT count(*) FROM @orders o JOIN @lines l ON (l.tenant, l.of_order) = (o.tenant, o.id) WHERE o.owner = $me", unchecked},
	{"SELECT count(*) FROM @audit" + ownRows, unchecked},
	{"SELECT * FROM @carts" + ownRows, unchecked},
	{"SELECT sum(balance) FROM @accounts WHERE owner <> $me", readsOthers},
	{"SELECT count(*), max(id) FROM @jobs WHERE owner <> $me", readsOthers},

	{deposit + ownRow, deposits},
	{deposit + " WHERE tenant = $tenant AND name = 'account $row'", deposits},
	{deposit + ", name = 'account $row', owner = $me, id = $row" + ownRow, deposits},
	{"SELECT * FROM @accounts" + ownRow + " FOR UPDATE; " + deposit + ownRow, deposits},
	{"SAVEPOINT s; SELECT * FROM @accounts" + ownRow + " FOR UPDATE; " + deposit + ownRow + "; RELEASE s", deposits},
	{"SAVEPOINT s; " + deposit + ownRows + "; ROLLBACK TO s; RELEASE s", unchecked},
	{"SELECT FROM @accounts" + ownRows + " FOR UPDATE", unchecked},
	{"SELECT FROM @accounts WHERE owner = $me FOR SHARE", unchecked},
	{"SELECT FROM @jobs" + ownRows + " ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED", unchecked},

	{addOrder + " ON CONFLICT DO NOTHING; INSERT INTO @lines VALUES ($tenant, $spare, $me)", unchecked},
	{"SAVEPOINT s; " + addOrder + "; ROLLBACK TO s; RELEASE s", mayFail},
	{"INSERT INTO @orders SELECT $tenant, 10 * $new + 10000 + g, $me, $row, 'bulk $new ' || g FROM generate_series(1, 3) g", unchecked},
	{"UPDATE @orders SET code = 'changed $new' WHERE tenant = $tenant AND id = $spare", unchecked},
	{"DELETE FROM @orders WHERE tenant = $tenant AND id = $spare", unchecked},
	{"DELETE FROM @orders" + ownRows, unchecked},

	{"INSERT INTO @carts VALUES ($tenant, $me, $spare, 1) ON CONFLICT (tenant, owner, product) DO UPDATE SET n = carts.n + 1", unchecked},
	{"DELETE FROM @carts" + ownRows + "; INSERT INTO @carts VALUES " + eightProducts(), unchecked},
	{"DELETE FROM @carts WHERE owner = $me", unchecked},
	{"INSERT INTO @jobs (tenant, owner) VALUES ($tenant, $me)", unchecked},
	{"DELETE FROM @jobs" + ownRows, unchecked},
	{"UPDATE @notes SET body = 'note $new'" + ownRow, unchecked},

	{"SELECT pg_advisory_xact_lock($me)", unchecked},
	{"SELECT pg_advisory_xact_lock_shared(-1)", unchecked},
	{"LOCK @carts IN ROW EXCLUSIVE MODE", unchecked},
}

func eightProducts() (values string) {
	for product := range 8 {
		values += fmt.Sprintf(", ($tenant, $me, -%d, 1)", product+1)
	}
	return values[2:]
}

var maintenance = []string{
	"ANALYZE @accounts", "ANALYZE @orders, @jobs", "VACUUM (ANALYZE) @carts", "VACUUM @orders, @lines, @audit",
	"REFRESH MATERIALIZED VIEW @totals", "TRUNCATE @scratch", "INSERT INTO @scratch VALUES ($tenant, 1)", "VACUUM FULL @scratch",
	"BEGIN; LOCK @scratch; DELETE FROM @scratch; COMMIT", "CREATE INDEX i$new ON @scratch (n); DROP INDEX @i$new",
}
