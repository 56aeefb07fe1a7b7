package load

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/distance"
	"github.com/sluicedb/sluice/test/testcluster"
)

const (
	tripShards = 8
	// A busy machine needs longer pauses, or its work would span several steps. Leases allow no more than the longest.
	firstPause, longestPause = 3 * time.Millisecond, 50 * time.Millisecond
	tries                    = 14
)

const market = `
	CREATE TABLE listings (event_id int, listing_id int, price int, sales int, status text, PRIMARY KEY (event_id, listing_id));
	CREATE TABLE holds (event_id int, hold_id int, PRIMARY KEY (event_id, hold_id));
	CREATE TABLE accounts (account_id int PRIMARY KEY, balance int);
	CREATE TABLE orders (account_id int, order_id int, PRIMARY KEY (account_id, order_id));
	SELECT create_distributed_table('listings', 'event_id'), create_distributed_table('holds', 'event_id'),
		create_distributed_table('accounts', 'account_id'), create_distributed_table('orders', 'account_id');
	INSERT INTO accounts SELECT generate_series(1, 200), 0;
	INSERT INTO listings SELECT %d, g, g, 0, 'open' FROM generate_series(1, 1000) g`

type statement struct {
	sql  string
	args []any
}

func do(sql string, args ...any) statement { return statement{sql, args} }

// sale makes the main job's transactions. Its event is on shard 0, its buyer on shard 1, and a seller on each of the others.
type sale struct {
	keys [tripShards]int
	// serial makes new rows' ids.
	serial int
}

func (s *sale) next() int {
	s.serial++
	return s.serial
}

func (s *sale) browse(string) []statement {
	return []statement{do("SELECT listing_id FROM listings WHERE event_id = $1 AND status = 'open' ORDER BY price, listing_id LIMIT 10", s.keys[0])}
}

func (s *sale) history(begin string) []statement {
	return []statement{do(begin + " READ ONLY"), do("SELECT balance FROM accounts WHERE account_id = $1", s.keys[1]),
		do("SELECT order_id FROM orders WHERE account_id = $1 ORDER BY order_id DESC LIMIT 10", s.keys[1]), do("COMMIT")}
}

func (s *sale) hold(begin string) []statement {
	return []statement{do(begin),
		do("SELECT listing_id FROM listings WHERE event_id = $1 AND status = 'open' ORDER BY price, listing_id LIMIT 1 FOR UPDATE SKIP LOCKED", s.keys[0]),
		do("UPDATE listings SET status = 'open' WHERE event_id = $1 AND listing_id = $2 AND status = 'open'", s.keys[0], 1),
		do("INSERT INTO holds VALUES ($1, $2)", s.keys[0], s.next()), do("COMMIT")}
}

func (s *sale) list(string) []statement {
	return []statement{do("INSERT INTO listings VALUES ($1, $2, 5000, 0, 'open')", s.keys[0], 1000+s.next())}
}

func (s *sale) reprice(string) []statement {
	return []statement{do("UPDATE listings SET price = $3 WHERE event_id = $1 AND listing_id = $2 AND status <> 'sold'", s.keys[0], 999, s.next())}
}

func (s *sale) checkout(begin string) []statement {
	all, sellers := []statement{do(begin)}, s.keys[2:]
	for i := range sellers {
		all = append(all, do("UPDATE listings SET status = 'sold', sales = sales + 1 WHERE event_id = $1 AND listing_id = $2", s.keys[0], 500+i))
	}
	for _, account := range s.keys[1:] {
		all = append(all, do("UPDATE accounts SET balance = balance + $2 WHERE account_id = $1", account, 1))
	}
	for range sellers {
		all = append(all, do("INSERT INTO orders VALUES ($1, $2)", s.keys[1], s.next()))
	}
	return append(all, do("COMMIT"))
}

func send(t *testing.T, conn *pgx.Conn, statements []statement, pipelined bool) {
	var batch pgx.Batch
	for i, s := range statements {
		if batch.Queue(s.sql, s.args...); !pipelined || i == len(statements)-1 {
			testcluster.Check(t, conn.SendBatch(t.Context(), &batch).Close())
			batch = pgx.Batch{}
		}
	}
}

// Every link, replication and the client's connection move in lockstep, and two steps make a round trip.
// A slow machine can only add steps, so a transaction that once stays within its limit needs no more.
func TestTheMainJobsRoundTrips(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Shards: tripShards, Replicas: 3, Gateways: 1})
	line := distance.NewLockstep(t.Context(), firstPause/4)
	for _, n := range c.Nodes() {
		testcluster.Check(t, c.Start(n.Name, "--listen-host="+distance.Hidden))
		testcluster.Check(t, line.Proxy(t.Context(), n.Addr))
		if n.Role != health.Gateway {
			testcluster.Check(t, line.Proxy(t.Context(), n.PeerAddr))
		}
	}
	c.Heal(t)
	var s sale
	session, conn := c.Session(t, 0), c.Connect(t, 0)
	for shard := range s.keys {
		s.keys[shard] = session.Int("SELECT min(g) FROM generate_series(1, 200) g WHERE sluice.shard_of(g) = %d", shard)
	}
	session.Run(market, s.keys[0])

	for _, kind := range []struct {
		name       string
		statements func(begin string) []statement
		pipelined  bool
		limit      int
	}{
		{"browse", s.browse, false, 2}, {"history", s.history, false, 7}, {"hold", s.hold, false, 12},
		{"list", s.list, false, 4}, {"reprice", s.reprice, false, 4},
		{"pipelined checkout", s.checkout, true, 5}, {"interactive checkout", s.checkout, false, 45},
	} {
		for _, level := range []string{"REPEATABLE READ", "READ COMMITTED"} {
			t.Run(fmt.Sprint(kind.name, " at ", level), func(t *testing.T) {
				var counts []float64
				for pause := firstPause; len(counts) < tries; pause = min(pause*4/3, longestPause) {
					line.SetPause(pause)
					before := line.Steps()
					send(t, conn, kind.statements("BEGIN ISOLATION LEVEL "+level), kind.pipelined)
					trips := float64(line.Steps()-before) / 2
					if counts = append(counts, trips); trips <= float64(kind.limit) {
						t.Log(counts)
						return
					}
				}
				t.Errorf("it took %v round trips, and may take %d", counts, kind.limit)
			})
		}
	}
}
