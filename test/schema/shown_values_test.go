package schema_test

import (
	"fmt"
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// Each batch shows a value that it does not commit. Its primary dies at once, before anything else can make the draw durable.
func TestAValueThatAWriteHasShownSurvivesAFailover(t *testing.T) {
	const insert = "INSERT INTO orders DEFAULT VALUES"
	for name, batches := range map[string][]string{
		"returned":            {"BEGIN; " + insert + " RETURNING id"},
		"read later":          {"BEGIN; " + insert, "SELECT id FROM orders"},
		"from dynamic code":   {"BEGIN; SELECT place()"},
		"in an error":         {insert + " RETURNING ('id ' || id)::int"},
		"in a commit's error": {"INSERT INTO orders (once) VALUES (1), (1) RETURNING id"},
	} {
		t.Run(name, func(t *testing.T) {
			c, s := startOrders(t)
			drawer, primary := c.Session(t, 0), c.Primary(t, 0)
			var shown string
			for _, sql := range batches {
				if rows, _, err := drawer.Rows(sql); len(rows) > 0 {
					shown = rows[0]
				} else if err != nil {
					shown = err.Error()
				}
			}
			testcluster.Check(t, c.Kill(primary.Name))
			s.wantOrderAfter(t, shown)
		})
	}
}

func TestAValueThatHasLeftEarlySurvivesAFailover(t *testing.T) {
	c, s := startOrders(t)
	drawer, primary := c.Session(t, 0), c.Primary(t, 0)
	// It never ends, since nobody reads on.
	const endless = "SELECT (SELECT nextval('orders_id_seq')), generate_series(1, 1e12)"
	result := drawer.PgConn().ExecParams(t.Context(), endless, nil, nil, nil, nil)
	if !result.NextRow() {
		t.Fatal(result.Close())
	}
	testcluster.Check(t, c.Kill(primary.Name))
	s.wantOrderAfter(t, string(result.Values()[0]))
}

func TestAValueOfASequenceThatIsNewerThanTheSnapshotSurvivesAFailover(t *testing.T) {
	c, s := startOrders(t)
	drawer, primary := c.Session(t, 0), c.Primary(t, 0)
	drawer.RunEach("BEGIN", "SELECT count(*) FROM orders", "DELETE FROM orders")
	s.Run("CREATE SEQUENCE newer")
	shown := drawer.Int("SELECT nextval('newer')")
	testcluster.Check(t, c.Kill(primary.Name))
	if again := s.Int("SELECT nextval('newer')"); again <= shown {
		t.Errorf("%d came after %d", again, shown)
	}
}

func TestADrawDoesNotWaitForASequenceThatOnlyAnEarlierTransactionUsed(t *testing.T) {
	c, s := startOrders(t)
	dropper := c.Session(t, 0)
	for range 5 { // a backend forgets its earlier draws once a second
		s.RunEach("CREATE SEQUENCE earlier", "BEGIN", "SELECT nextval('earlier')", "COMMIT")
		dropper.RunEach("BEGIN", "DROP SEQUENCE earlier")
		s.RunEach("BEGIN", "SELECT nextval('orders_id_seq')")
		dropper.Run("COMMIT")
		s.RunEach("SELECT nextval('orders_id_seq')", "COMMIT")
	}
}

func startOrders(t *testing.T) (*testcluster.Cluster, session) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 3, Gateways: 1})
	s := session{c.Session(t, 0)}
	s.RunEach(`CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY (START 700), once int UNIQUE DEFERRABLE INITIALLY DEFERRED)`,
		`CREATE FUNCTION place(OUT id int) LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'INSERT INTO ' || lower('ORDERS') || ' DEFAULT VALUES RETURNING id' INTO id; END $$`)
	return c, s
}

func (s session) wantOrderAfter(t *testing.T, shown string) {
	t.Helper()
	value, err := strconv.Atoi(regexp.MustCompile(`\b7\d\d\b`).FindString(shown))
	if err != nil {
		t.Fatalf("%q shows no value", shown)
	}
	if again := s.Int("SELECT nextval('orders_id_seq')"); again <= value {
		t.Errorf("%d came after %d", again, value)
	}
}

// To a deposed primary, standbys whose new primary has restarted the sequence look just like these.
func TestOnlyAConfirmedPrimaryCallsASequenceExhausted(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 1})
	s := session{c.Session(t, 0)}
	s.RunEach("CREATE SEQUENCE few MAXVALUE 2", "CREATE TABLE t (k int, id int DEFAULT nextval('few'))",
		"SELECT create_distributed_table('t', 'k')", "SELECT setval('few', 2)")
	insert, primary := fmt.Sprintf("INSERT INTO t (k) VALUES (%d)", s.keyOn(1)), c.Primary(t, 0)
	s.Fails("2200H", insert)
	s.Run("SET sluice.retry_timeout = '1ms'")
	for _, name := range []string{"shard-0-a", "shard-0-b", "shard-0-c"} {
		if name != primary.Name {
			testcluster.Check(t, c.Signal(name, syscall.SIGSTOP))
			defer func() { testcluster.Check(t, c.Signal(name, syscall.SIGCONT)) }()
		}
	}
	s.Fails("40001", insert)
}

// Shard 0 stores no row, and dies as soon as the key has been shown.
func TestASerialKeyOnAnotherShardSurvivesAFailover(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 1})
	s := session{c.Session(t, 0)}
	start := s.Int("SELECT min(g) FROM generate_series(700, 740) g WHERE sluice.shard_of(g) = 1")
	s.Run("CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY (START %d), note text); SELECT create_distributed_table('orders', 'id')", start)
	primary := c.Primary(t, 0)
	shown := s.Run("INSERT INTO orders (note) VALUES ('') RETURNING id")
	testcluster.Check(t, c.Kill(primary.Name))
	s.wantOrderAfter(t, shown)
}

func TestAnInsertWithASerialKeyKeepsWhatItsValuesMake(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE files (id serial, object oid)", "SELECT create_distributed_table('files', 'id')")
	for n := 1; n <= 5; n++ {
		s.Want("\\x00", "SELECT lo_get(%s)", s.Run("INSERT INTO files (object) VALUES (lo_from_bytea(0, '\\x00')) RETURNING object"))
	}
}
