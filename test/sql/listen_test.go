package sql_test

import (
	"context"
	"flag"
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

// hears waits for these payloads, in order.
func (c client) hears(want string) {
	c.T.Helper()
	ctx, cancel := context.WithTimeout(c.T.Context(), time.Minute)
	defer cancel()
	for payload := range strings.FieldsSeq(want) {
		n, err := c.WaitForNotification(ctx)
		if testcluster.Check(c.T, err); n.Payload != payload {
			c.T.Fatalf("heard %q in place of %q", n.Payload, payload)
		}
	}
}

// A statement trigger runs on each shard, and may do nothing by which that could be told.
func TestCopyFiresAStatementTriggerAsInsertDoes(t *testing.T) {
	c, listener := connect(t), connect(t)
	c.RunEach("CREATE TABLE announced (k serial, n int); SELECT create_distributed_table('announced', 'k')",
		"CREATE TABLE announced_copies (k serial, n int); SELECT create_reference_table('announced_copies')",
		"CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('loads', TG_WHEN); RETURN NULL; END $$",
		"CREATE FUNCTION announce_aloud() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('loads', count(*)::text) FROM announced_copies; RETURN NULL; END $$",
		"CREATE TRIGGER before BEFORE INSERT ON announced EXECUTE FUNCTION announce(); CREATE TRIGGER after AFTER INSERT ON announced EXECUTE FUNCTION announce()",
		"CREATE TRIGGER after AFTER INSERT ON announced_copies EXECUTE FUNCTION announce_aloud()")
	listener.Run("LISTEN loads")
	for _, load := range []struct {
		table string
		rows  int
		heard string
	}{{"announced", 0, "BEFORE AFTER"}, {"announced", 20, "BEFORE AFTER"}, {"announced", 120000, "BEFORE AFTER"}, {"announced_copies", 120000, "120000"}} {
		_, err := c.PgConn().CopyFrom(t.Context(), strings.NewReader(strings.Repeat("1000000000\n", load.rows)), "COPY "+load.table+" (n) FROM STDIN")
		testcluster.Check(t, err)
		c.Run("NOTIFY loads, 'end'")
		listener.hears(load.heard + " end")
	}
	c.Run("DROP TABLE announced, announced_copies")
}

func TestNotifications(t *testing.T) {
	c, slow, listener := connect(t), connect(t), connect(t)
	c.table("noisy", 0)
	c.RunEach("CREATE TABLE noisy_copies (id int)", "SELECT create_reference_table('noisy_copies')",
		"CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('news', NEW.id::text); NOTIFY news, 'row'; RETURN NEW; END $$",
		"CREATE TRIGGER tell AFTER INSERT ON noisy FOR EACH ROW EXECUTE FUNCTION tell()",
		"CREATE TRIGGER tell AFTER INSERT ON noisy_copies FOR EACH ROW EXECUTE FUNCTION tell()", "NOTIFY news, 'early'")
	listener.RunEach("BEGIN; LISTEN other; ROLLBACK", "LISTEN news; NOTIFY news, 'own'")
	listener.hears("own")

	slow.Run("BEGIN; NOTIFY news, 'slow'")
	c.RunEach("NOTIFY other, 'unheard'", "BEGIN; NOTIFY news, 'undone'; ROLLBACK", "BEGIN; SAVEPOINT s; NOTIFY news, 'undone'; ROLLBACK TO s; NOTIFY news, 'kept'; COMMIT",
		"INSERT INTO noisy SELECT generate_series(1, 20), 1", "INSERT INTO noisy_copies VALUES (2)")
	slow.Run("COMMIT")
	listener.hears("kept 1 row 2 row slow")

	var want []string
	for k := range 30 {
		c.Run("INSERT INTO noisy VALUES (%d, %[1]d)", k)
		want = append(want, strconv.Itoa(k), "row")
	}
	listener.hears(strings.Join(want, " "))

	listener.Run("UNLISTEN *; LISTEN other")
	c.RunEach("NOTIFY news, 'unheard'", "DO $$ BEGIN NOTIFY other, 'last'; END $$")
	n, err := listener.WaitForNotification(t.Context())
	if err != nil || n.Payload != "last" || n.PID != c.PgConn().PID() {
		t.Errorf("got %+v, %v", n, err)
	}
}

func TestATransactionsNotificationsComeInTheOrderOfItsStatements(t *testing.T) {
	c, listener := connect(t), connect(t)
	c.RunEach("CREATE TABLE tardy (k int, pause float8, word text)", "SELECT create_distributed_table('tardy', 'k')",
		`CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			PERFORM pg_sleep(NEW.pause); PERFORM pg_notify('order', NEW.word), pg_notify('order', 'after_' || NEW.word); RETURN NEW; END $$`,
		"CREATE TRIGGER dawdle BEFORE INSERT ON tardy FOR EACH ROW EXECUTE FUNCTION dawdle()")
	defer c.Run("DROP TABLE tardy; DROP FUNCTION dawdle")
	listener.Run(`LISTEN "order"`)
	for _, begin := range []string{"", "BEGIN ISOLATION LEVEL READ COMMITTED;"} {
		sql, want := begin, ""
		for k := range 8 {
			sql += fmt.Sprintf("INSERT INTO tardy VALUES (%d, %g, '%[1]d');", k, float64(8-k)/100)
			want += fmt.Sprintf("%d after_%[1]d ", k)
		}
		c.Run(sql + `NOTIFY "order", 'last'; COMMIT`)
		listener.hears(want + "last")
	}
}

const criers = `CREATE TABLE criers (k int PRIMARY KEY); SELECT create_distributed_table('criers', 'k');
	CREATE FUNCTION cry() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		PERFORM pg_notify('cries', NEW.k::text), pg_notify('cries', '"' || NEW.k || ',''\'); RETURN NEW; END $$;
	CREATE FUNCTION try_to_cry() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		BEGIN PERFORM pg_notify('cries', 'undone'); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END;
		PERFORM pg_notify('cries', NEW.k::text), pg_notify('cries', '"' || NEW.k || ',''\'); RETURN NEW; END $$`

func cries(from, to, step int) (payloads string) {
	for k := from; k <= to; k += step {
		payloads += fmt.Sprintf(`%d "%[1]d,'\ `, k)
	}
	return payloads
}

func TestAnInsertNotifiesInTheOrderOfItsRows(t *testing.T) {
	c, listener := connect(t), connect(t)
	c.Run("%s", criers)
	defer c.Run("DROP TABLE criers; DROP FUNCTION cry, try_to_cry")
	listener.Run("LISTEN cries")
	for _, trigger := range []string{
		"TRIGGER cry AFTER INSERT ON criers FOR EACH ROW EXECUTE FUNCTION cry()",
		"TRIGGER cry AFTER INSERT ON criers FOR EACH ROW EXECUTE FUNCTION try_to_cry()",
		"CONSTRAINT TRIGGER cry AFTER INSERT ON criers INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION cry()",
		"TRIGGER cry BEFORE INSERT ON criers FOR EACH ROW EXECUTE FUNCTION cry()",
	} {
		t.Log(trigger)
		c.RunEach("TRUNCATE criers", "CREATE "+trigger, "INSERT INTO criers VALUES (1), (3), (5), (7), (9), (11)")
		listener.hears(cries(1, 11, 2))
		c.Run("NOTIFY cries, 'first'; INSERT INTO criers SELECT generate_series(20, 40); SET CONSTRAINTS ALL IMMEDIATE; NOTIFY cries, 'last'")
		listener.hears("first " + cries(20, 40, 1) + "last")
		c.Run("DO $$ BEGIN INSERT INTO criers SELECT generate_series(50, 70); END $$")
		listener.hears(cries(50, 70, 1))
		c.Run("INSERT INTO criers SELECT generate_series(1, 12) ON CONFLICT DO NOTHING")
		if strings.Contains(trigger, "BEFORE") {
			listener.hears(cries(1, 12, 1))
		} else {
			listener.hears(cries(2, 12, 2))
		}
		c.Run("DROP TRIGGER cry ON criers")
	}
	c.Run("TRUNCATE criers; INSERT INTO criers VALUES (5), (4), (3), (2), (1), (6) RETURNING pg_notify('cries', k::text)")
	listener.hears("5 4 3 2 1 6")
	c.RunEach("CREATE TRIGGER cry AFTER INSERT ON criers FOR EACH ROW EXECUTE FUNCTION cry()", "CREATE TRIGGER try AFTER UPDATE ON criers FOR EACH ROW EXECUTE FUNCTION try_to_cry()",
		"ALTER TABLE criers ADD n int", "INSERT INTO criers SELECT generate_series(1, 9) ON CONFLICT (k) DO UPDATE SET n = 1", "DROP TRIGGER cry ON criers; DROP TRIGGER try ON criers")
	listener.hears(cries(1, 9, 1))
	c.RunEach("TRUNCATE criers", "CREATE TRIGGER cry AFTER INSERT ON criers FOR EACH ROW EXECUTE FUNCTION cry()",
		"CREATE FUNCTION begin_to_cry() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NOTIFY cries, 'first'; RETURN NULL; END $$",
		"CREATE TRIGGER first BEFORE INSERT ON criers EXECUTE FUNCTION begin_to_cry()", "INSERT INTO criers SELECT generate_series(1, 9)",
		"DROP FUNCTION begin_to_cry CASCADE; DROP TRIGGER cry ON criers")
	listener.hears("first " + cries(1, 9, 1))
	c.RunEach("TRUNCATE criers", `CREATE FUNCTION sift() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			PERFORM pg_notify('cries', 'before' || NEW.k); RETURN CASE WHEN mod(NEW.k, 2) = 0 THEN NEW END; END $$`,
		"CREATE TRIGGER cry AFTER INSERT ON criers FOR EACH ROW EXECUTE FUNCTION cry()",
		"CREATE TRIGGER sift BEFORE INSERT ON criers FOR EACH ROW EXECUTE FUNCTION sift()", "INSERT INTO criers SELECT generate_series(1, 9)", "DROP FUNCTION sift CASCADE")
	listener.hears("before1 before2 before3 before4 before5 before6 before7 before8 before9 " + cries(2, 8, 2))
}

func TestACopyNotifiesInTheOrderOfItsRows(t *testing.T) {
	c, listener := connect(t), connect(t)
	c.Run(`%s; ALTER TABLE criers ADD n serial, ADD filling text; CREATE TRIGGER cry AFTER INSERT ON criers FOR EACH ROW EXECUTE FUNCTION cry();
		CREATE FUNCTION count_and_cry() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			PERFORM pg_notify('cries', NEW.k || ':' || count(*)) FROM criers WHERE k = NEW.k; RETURN NEW; END $$`, criers)
	defer c.Run("DROP TABLE criers; DROP FUNCTION cry, try_to_cry, count_and_cry")
	listener.Run("LISTEN cries")
	load := func(rows, width int, condition string) {
		var input strings.Builder
		for k := 1; k <= rows; k++ {
			fmt.Fprintf(&input, "%d\t%s\n", k, strings.Repeat("x", width))
		}
		c.Run("TRUNCATE criers")
		_, err := c.PgConn().CopyFrom(t.Context(), strings.NewReader(input.String()), "COPY criers (k, filling) FROM STDIN"+condition)
		testcluster.Check(t, err)
	}
	load(12, 1, " WHERE mod(k, 2) = 1")
	listener.hears(cries(1, 12, 2))
	load(70, 1<<20-100, "") // which is more than the gateway would hold
	listener.hears(cries(1, 70, 1))
	c.Want("70", "SELECT count(*) FROM criers WHERE n = k + (SELECT min(n) - 1 FROM criers)")

	c.Run("CREATE OR REPLACE TRIGGER cry AFTER INSERT ON criers FOR EACH ROW EXECUTE FUNCTION count_and_cry()")
	load(8, 1, "")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	disordered := false
	for k := 1; k <= 8; k++ {
		n, err := listener.WaitForNotification(ctx)
		testcluster.Check(t, err)
		disordered = disordered || n.Payload != fmt.Sprint(k, ":1")
	}
	testcluster.KnownBug(t, "notifications-follow-clocks", disordered)
}

var outage = flag.Duration("outage", 11*time.Second, "how long a shard is down under a listener")

func TestAListenerOutlastsAnOutageUnlessItsNotificationsArePurged(t *testing.T) {
	retention := []string{"--retention=2m"} // shards purge every 5 s
	small := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 2, ShardFlags: retention, GatewayFlags: retention})
	c, listener := small.Session(t, 0), small.Session(t, 1)
	zero := testcluster.Dial(t, small.SocketDSN(small.Primary(t, 0)))
	purged := func() {
		zero.Await("0", "SELECT count(*) FROM sluice.notifications WHERE channel = 'other'")
		c.Run("UPDATE anchor SET n = 1") // snapshots show the purge only with a later commit
	}
	hears := func(want string) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		n, err := listener.WaitForNotification(ctx)
		got := testcluster.SQLState(err)
		if err == nil {
			got = n.Payload
		}
		if got != want {
			t.Fatalf("got %q (%v), want %q", got, err, want)
		}
	}
	c.Run("CREATE TABLE anchor AS SELECT 1 AS n")
	const flood = "SELECT count(pg_notify('other', g || repeat('x', 7000))) FROM anchor, generate_series(1, 6000) g"
	c.Run(flood) // its purge is no loss to a later listener
	listener.Run("LISTEN news")
	c.Run("NOTIFY news, 'before'")
	hears("before")
	writer := small.Session(t, 0)
	writer.Run("LISTEN own")

	testcluster.Check(t, small.Kill(small.Primary(t, 1).Name))
	c.Run("SELECT pg_notify('news', 'meanwhile') FROM anchor")
	writer.Run("SET sluice.retry_timeout = '1h'; UPDATE anchor SET n = 2; SELECT pg_notify('own', '') FROM anchor") // it waits for no other shard
	purged()
	time.Sleep(*outage)
	small.Heal(t)
	hears("meanwhile")

	testcluster.Check(t, small.Signal("gateway-1", syscall.SIGSTOP))
	resume := func() { testcluster.Check(t, small.Signal("gateway-1", syscall.SIGCONT)) }
	defer resume()
	c.Run("SELECT pg_notify('news', 'lost') FROM anchor; " + flood)
	purged()
	resume()
	hears("57P01")
}

func TestAFunctionThatABlockBuildsNotifiesAtOnce(t *testing.T) {
	c, listener := connect(t), connect(t)
	listener.RunEach(`LISTEN built`, `LISTEN "Built It"`)
	c.Run(`DO $do$ BEGIN
		EXECUTE format('CREATE FUNCTION built_in_sql() RETURNS void LANGUAGE sql AS %L', $q$NOTIFY built, 'one'$q$);
		EXECUTE format('CREATE FUNCTION built_in_plpgsql() RETURNS void LANGUAGE plpgsql AS %L', $q$DECLARE notify text := '; NOTIFY built';
			BEGIN NOTIFY Built, 'two' -- it's a comment
			; IF notify <> '' THEN notify "Built It" , $$th;ree$$; END IF; NOTIFY unheard; END$q$);
		PERFORM built_in_sql(), built_in_plpgsql(); END $do$`)
	listener.hears("one two th;ree")
}
