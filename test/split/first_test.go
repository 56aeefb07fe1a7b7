package split_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestASchemaThatNeedsOneShardIsNotSplit(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE audit (id int, relation oid, name text)", "SELECT create_distributed_table('audit', 'id')",
		"CREATE FUNCTION name_it() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.name := NEW.relation::regclass::text; RETURN NEW; END$$",
		"CREATE TRIGGER name_it BEFORE INSERT ON audit FOR EACH ROW EXECUTE FUNCTION name_it()")
	if out, err := trySplit(c, 0); err == nil || !strings.Contains(out, "name_it") || c.Shards() != 1 {
		t.Fatalf("the split said: %s", out)
	}
	s.RunEach("INSERT INTO audit VALUES (1, 1259)", "DROP TRIGGER name_it ON audit")
	split(t, c, 0)
}

const signUps = `CREATE TABLE users (id bigserial PRIMARY KEY, email text); CREATE TABLE emails (email text PRIMARY KEY, id bigint);
	CREATE TABLE history (n serial, id bigint, email text);
	SELECT create_distributed_table('users', 'id'), create_distributed_table('emails', 'email'), create_distributed_table('history', 'id')`

func trigger(name, when, body string) string {
	return fmt.Sprintf("CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s; RETURN NEW; END$$; CREATE TRIGGER %[1]s %[3]s EXECUTE FUNCTION %[1]s()", name, body, when)
}

// Each use must work before the split and fail after it, or the split would have been refused for nothing.
func TestTheFirstSplitNamesAllThatItWouldStop(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s := c.Session(t, 0)
	s.RunEach(signUps, "INSERT INTO users (email) SELECT generate_series(1, 20)", "CREATE TABLE runs (n int)", "CREATE ROLE staff ROLE sluice; GRANT CREATE ON SCHEMA public TO staff",
		"CREATE TABLE lands (id int PRIMARY KEY); SELECT create_reference_table('lands')")
	const rows = "INSERT INTO @ (k) SELECT generate_series(1, 20)"
	cases := map[string]struct{ code, use string }{
		"rekeys":  {trigger("@", "BEFORE INSERT ON @ FOR EACH ROW", "NEW.k := NEW.k + 1"), rows},
		"sets":    {trigger("@", "AFTER INSERT ON @ FOR EACH ROW", "SET LOCAL app.seen = 1"), rows},
		"defers":  {trigger("@", "AFTER INSERT ON @ FOR EACH ROW", "SET CONSTRAINTS ALL DEFERRED"), rows},
		"batches": {trigger("@", "AFTER DELETE ON @ REFERENCING OLD TABLE gone FOR EACH ROW", "NULL"), "DELETE FROM @"},
		"pays": {`CREATE FUNCTION @_on(payer int) RETURNS void LANGUAGE sql AS 'INSERT INTO @ SELECT generate_series(1, 20)';
			SELECT create_distributed_function('@_on(int)', 'payer')`, "SELECT @_on(1)"},
		"recalls": {"CREATE FUNCTION @_last() RETURNS bigint LANGUAGE sql AS $$SELECT currval('history_n_seq')$$",
			"INSERT INTO history (id) VALUES (1); SELECT @_last()"},
		"migrates": {"CREATE FUNCTION @_once() RETURNS void LANGUAGE sql AS 'INSERT INTO runs VALUES (1); CREATE INDEX ON runs (n)'", "SELECT @_once()"},
		"counts": {`CREATE FUNCTION @_first(u bigint) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM users WHERE id = u';
			ALTER TABLE @ ALTER v SET DEFAULT @_first(1)`, "COPY @ (k) FROM STDIN"},
		"guards": {"ALTER TABLE @ ENABLE ROW LEVEL SECURITY; CREATE VIEW @_total AS SELECT count(*) FROM @; ALTER VIEW @_total OWNER TO staff; GRANT SELECT ON @ TO staff",
			"TABLE @_total"},
		"places": {"CREATE MATERIALIZED VIEW @_kept AS SELECT ctid::text AS place FROM users", "REFRESH MATERIALIZED VIEW @_kept"},
	}
	// These come to call the gateway.
	survivors := map[string]struct{ code, use string }{
		"claims":   {trigger("@", "AFTER INSERT ON @ FOR EACH ROW", "INSERT INTO emails VALUES (random(), NEW.k)"), rows},
		"moves":    {trigger("@", "AFTER INSERT ON @ FOR EACH ROW", "UPDATE @ SET k = k + 100 WHERE k = NEW.k"), rows},
		"locks":    {"ALTER TABLE @ ADD land int REFERENCES lands; CREATE FUNCTION @_land() RETURNS void LANGUAGE sql AS 'SELECT FROM lands FOR UPDATE'", "SELECT @_land()"},
		"measures": {"CREATE FUNCTION @_all() RETURNS bigint LANGUAGE sql AS $$SELECT pg_table_size('@')$$", "SELECT @_all()"},
	}
	maps.Copy(cases, survivors)
	use := func(name string) (err error) {
		if sql := strings.ReplaceAll(cases[name].use, "@", name); strings.HasPrefix(sql, "COPY") {
			_, err = s.PgConn().CopyFrom(t.Context(), strings.NewReader("1\n"), sql)
		} else {
			_, err = s.Try(sql)
		}
		return err
	}
	for name, test := range cases {
		s.Run(strings.ReplaceAll("CREATE TABLE @ (k int, v bigint); SELECT create_distributed_table('@', 'k'); "+test.code, "@", name))
		testcluster.Check(t, use(name))
	}
	out, err := trySplit(c, 0)
	if t.Log(out); err == nil || c.Shards() != 1 {
		t.Fatal("the split was not refused")
	}
	split(t, c, 0, "--force")
	for name := range cases {
		_, survives := survivors[name]
		if err := use(name); (err == nil) != survives || strings.Contains(out, " "+name) == survives {
			t.Errorf("%s: the refusal names it: %v; after the split it gives %v", name, strings.Contains(out, " "+name), err)
		}
	}
}

func TestTheFirstSplitTakesCodeThatStaysWithItsKey(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s := c.Session(t, 0)
	s.RunEach(signUps, trigger("tidies", "BEFORE INSERT OR UPDATE ON users FOR EACH ROW", "NEW.email := lower(NEW.email)"),
		trigger("records", "AFTER INSERT OR UPDATE ON users FOR EACH ROW", `INSERT INTO history (id) VALUES (coalesce(NEW.id, OLD.id));
			INSERT INTO history (id, email) VALUES (NEW.*); INSERT INTO history SELECT 0, (NEW).*; INSERT INTO history (id) SELECT id FROM users WHERE id = NEW.id`),
		"CREATE FUNCTION note(u bigint) RETURNS void LANGUAGE sql AS 'INSERT INTO history (id) VALUES (u)'; SELECT create_distributed_function('note(bigint)', 'u')",
		"CREATE TABLE lands (id serial PRIMARY KEY, name text); CREATE TABLE jobs (LIKE lands); SELECT create_reference_table('lands')",
		trigger("trims", "BEFORE INSERT ON lands FOR EACH ROW", "NEW.name := trim(NEW.name)"), trigger("marks", "AFTER INSERT ON jobs FOR EACH ROW", "SET LOCAL app.seen = 1"),
		"ALTER TABLE emails ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON emails USING (email = current_user)",
		"CREATE VIEW busiest AS SELECT u.email, count(*) FROM users u JOIN history USING (id) LEFT JOIN jobs ON name = u.email GROUP BY 1 ORDER BY 2 LIMIT 3",
		"CREATE MATERIALIZED VIEW kept AS TABLE busiest")
	split(t, c, 0)
	s.RunEach("INSERT INTO users (email) SELECT generate_series(1, 20)", "SELECT note(7)", "REFRESH MATERIALIZED VIEW kept")
	s.Want("81|3", "SELECT count(*), (SELECT count(*) FROM kept) FROM history")
}
