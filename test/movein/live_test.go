package movein_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/test/testcluster"
)

const (
	shop = `CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, orders int NOT NULL DEFAULT 0, twice int GENERATED ALWAYS AS (2 * id) STORED);
		CREATE TABLE orders (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, buyer int NOT NULL REFERENCES users ON DELETE CASCADE, note text, paid bool);
		ALTER TABLE orders ALTER note SET STORAGE EXTERNAL;
		CREATE TABLE visits (who int, "What" json, day date) PARTITION BY LIST (day); CREATE TABLE other_visits PARTITION OF visits DEFAULT;
		ALTER TABLE other_visits REPLICA IDENTITY FULL;
		CREATE TABLE receipts (n bigserial PRIMARY KEY);
		CREATE FUNCTION count_order() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE users SET orders = orders + 1 WHERE id = NEW.buyer; RETURN NEW; END';
		CREATE TRIGGER counted AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION count_order();
		INSERT INTO users SELECT g, g FROM generate_series(0, 29) g`
	shopPlacement = `SELECT create_distributed_table('users', 'id'); SELECT create_distributed_table('orders', 'buyer');
		-- a comment
		SELECT create_distributed_table('visits', 'who');`
)

var shopping = []string{
	`INSERT INTO orders (buyer, note) VALUES (%[1]d, repeat(E'%[2]d\t\\\n', 1000))`,
	`INSERT INTO orders (buyer, note) VALUES (%[1]d, ''), (%[2]d, NULL)`,
	`UPDATE orders SET buyer = %[2]d WHERE id = (SELECT max(id) FROM orders WHERE buyer = %[1]d)`,
	`UPDATE orders SET paid = paid IS NOT TRUE WHERE buyer IN (%[1]d, %[2]d)`,
	`DELETE FROM users WHERE id = %[1]d; INSERT INTO users VALUES (%[1]d, NULL, %[2]d)`,
	`UPDATE users SET email = NULL WHERE email = '%[2]d'; UPDATE users SET email = '%[2]d' WHERE id = %[1]d`,
	`INSERT INTO visits VALUES (%[1]d, '{"a": 1}', NULL), (%[1]d, '{"a": 1}', NULL), (%[2]d, NULL, '2020-01-02')`,
	`UPDATE visits SET day = day + 1 WHERE who = %[1]d; DELETE FROM visits WHERE who = %[2]d AND day IS NULL`,
}

// shoppers write until they are refused for good, and add their commits to receipts.
func shoppers(t *testing.T, dsn string, receipts *atomic.Int64) (wait func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var all sync.WaitGroup
	for seed := range uint64(3) {
		s, random := testcluster.Dial(t, dsn), rand.New(rand.NewPCG(seed, 0))
		all.Go(func() {
			for alarm.Sleep(ctx, 20*time.Millisecond) {
				_, err := s.Try(shopping[random.IntN(len(shopping))]+"; INSERT INTO receipts DEFAULT VALUES", random.IntN(30), random.IntN(30))
				if err == nil {
					receipts.Add(1)
				} else if testcluster.SQLState(err) == "25006" {
					return
				}
			}
		})
	}
	t.Cleanup(func() { cancel(); all.Wait() })
	return all.Wait
}

func wantEqual(a, b testcluster.Session, receipts *atomic.Int64) {
	a.T.Helper()
	for _, table := range []string{"users", "orders", "visits", "receipts"} {
		sql := "SELECT md5(t::text) FROM " + table + " t ORDER BY 1"
		b.Want(a.Run(sql), sql)
	}
	b.Want(fmt.Sprint(receipts.Load()), "SELECT count(*) FROM receipts")
}

//test:load
func TestALiveDatabaseMovesInAndBackThroughCrashes(t *testing.T) {
	m, old, cluster := start(t, shop, shopPlacement)
	crashAt := func(flag string, moments ...string) {
		for _, said := range moments {
			process, wait := m.until(said, flag)
			_ = process.Kill() // unless it has finished
			if rest := wait(); strings.TrimSpace(rest) != "" {
				return // it got further, and would not say the next again
			}
		}
	}
	var receipts atomic.Int64
	wait := shoppers(t, m.from, &receipts)
	crashAt("--jobs=2", "preparing", "making tables", "copying rows", "building")
	_, ended := m.until("kB behind")
	for range 2 {
		old.Await("t", "SELECT count(*) > %d FROM receipts", receipts.Load()+150)
		m.must("--compare")
	}
	crashAt("--switch", "catching up", "switched")
	m.must("--switch")
	ended()
	wait()
	wantEqual(old, cluster, &receipts)
	old.Want("0", "SELECT count(*) FROM pg_replication_slots")
	cluster.Fails("23503", "INSERT INTO orders (buyer) VALUES (99)")
	cluster.Want("1", "INSERT INTO users VALUES (98); INSERT INTO orders (buyer) VALUES (98); SELECT orders FROM users WHERE id = 98")

	wait = shoppers(t, m.to, &receipts)
	cluster.Await("t", "SELECT count(*) > %d FROM receipts", receipts.Load()+100)
	m.must("--compare")
	crashAt("--back", "catching up", "switching back")
	m.must("--back")
	wait()
	wantEqual(cluster, old, &receipts)
	old.Want("0", "INSERT INTO receipts DEFAULT VALUES; INSERT INTO orders (buyer) VALUES (98); "+traces)
	cluster.Fails("2200H", "SELECT nextval('receipts_n_seq')")
	m.must("--finish")
	cluster.Want("0", traces)
}

func TestOneOfEqualRowsIsDeletedAndADifferenceIsFound(t *testing.T) {
	m, old, cluster := start(t, shop+"; INSERT INTO visits SELECT 1 FROM generate_series(1, 3)", shopPlacement)
	process, wait := m.until("following")
	old.RunEach("DELETE FROM other_visits WHERE ctid = '(0,2)'", "CREATE TEMP TABLE scratch (a serial PRIMARY KEY); DROP TABLE scratch",
		"TRUNCATE users CASCADE; INSERT INTO users VALUES (1)")
	cluster.Await("2|1", "SELECT count(*), (SELECT count(*) FROM users) FROM visits")
	testcluster.Check(t, process.Kill())
	wait()
	cluster.Run("UPDATE users SET email = 'stray'")
	m.fails("--compare", `"users" differs`, "1 of 4 tables differ")
}

func TestASwitchThatCannotStopAWriterLetsAllWriteOn(t *testing.T) {
	m, old, _ := start(t, shop, shopPlacement)
	process, wait := m.until("following")
	writer := testcluster.Dial(t, m.from)
	writer.Run("BEGIN; INSERT INTO receipts DEFAULT VALUES")
	m.fails("--switch", "stop the writes")
	writer.Run("UPDATE users SET orders = 1; INSERT INTO orders (buyer) VALUES (1); COMMIT")

	old.Run("ALTER TABLE users ADD CHECK (orders >= 0)")
	if said := wait(); !strings.Contains(said, "schema has changed (ALTER TABLE public.users)") {
		t.Errorf("process %d said:\n%s", process.Pid, said)
	}
	m.fails("--switch", "schema has changed")
	m.must("--finish")
	old.Want("0", traces)
}

func TestTheCheckListsEveryObstacleAndChangesNothing(t *testing.T) {
	m, old, cluster := start(t, shop+`; CREATE TABLE heap (a int); CREATE UNLOGGED TABLE cache (a int PRIMARY KEY); SELECT lo_create(1);
		CREATE TRIGGER eager AFTER INSERT ON heap EXECUTE FUNCTION count_order(); ALTER TABLE heap ENABLE ALWAYS TRIGGER eager, ADD CHECK (a > 0) NOT VALID;
		CREATE FOREIGN DATA WRAPPER far; CREATE ROLE app; ALTER TABLE orders OWNER TO app`, "SELECT create_distributed_table('receipts', 'missing');"+shopPlacement)
	m.fails("--check", "heap has no replica identity", "trigger eager, which", "is NOT VALID", "cache is unlogged", "large objects", "FOREIGN DATA WRAPPER far", `"missing"`)
	m.fails("--switch", "nothing was changed")
	old.Want("0", traces)
	cluster.Want("0; 0", traces+"; SELECT num_nonnulls(to_regclass('users'), to_regrole('app'))")

	old.Run("DROP TABLE heap, cache; SELECT lo_unlink(1); DROP FOREIGN DATA WRAPPER far; ALTER TABLE users ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY")
	m.placement = shopPlacement
	m.must("--switch")
	cluster.Want("app; 0", "SELECT tableowner FROM pg_tables WHERE tablename = 'orders'; SELECT count(*) FROM users")
}

func TestTheManualsCommandsMoveADatabase(t *testing.T) {
	m, _, cluster := start(t, shop, "")
	page, err := os.ReadFile("../../docs/import.md")
	testcluster.Check(t, err)
	shell := exec.CommandContext(t.Context(), "bash", "-ec", string(regexp.MustCompile("(?s)```sh\n(.*?)```").FindSubmatch(page)[1]))
	shell.Dir = t.TempDir()
	testcluster.Check(t, os.Symlink(m.command().Path, filepath.Join(shell.Dir, "sluice")))
	shell.Env = append(os.Environ(), "OLD="+m.from, "NEW="+m.to, "PATH="+shell.Dir+":"+os.Getenv("PATH"))
	if out, err := shell.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	cluster.Want("30|1", "SELECT count(*), (SELECT count(*) FROM pg_seclabels WHERE label = 'shard key') FROM users")
}

func TestColumnsGoByTheirNames(t *testing.T) {
	m, old, cluster := start(t, `CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE heir (b text, PRIMARY KEY (id)) INHERITS (t);
		ALTER TABLE t ADD a text; INSERT INTO heir VALUES (1, 'b', 'a')`, "")
	m.must("--switch")
	cluster.Want("a|b; a|b", "INSERT INTO heir (id, a, b) VALUES (2, 'a', 'b'); SELECT a, b FROM heir")
	m.must("--back")
	old.Want("a|b; a|b", "SELECT a, b FROM heir")
}

func TestThereIsNoWayBackPastRowsThatTheFeedLacks(t *testing.T) {
	m, _, cluster := start(t, "CREATE TABLE t (id int PRIMARY KEY)", "")
	m.must("--switch")
	cluster.Run("DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	m.fails("--back", `"t" differs`)
	cluster.Run("INSERT INTO t VALUES (2)")
}
