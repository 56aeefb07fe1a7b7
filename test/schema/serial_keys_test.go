package schema_test

import (
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/gateway/serial"
	"github.com/sluicedb/sluice/test/testcluster"
)

const loneInsert = "INSERT INTO su (v) VALUES ('a') RETURNING id"

// seasoned returns a session whose lone inserts get their keys from shard 0's node.
func seasoned(s session) session {
	for range serial.Trial + 2 {
		s.Run(loneInsert)
	}
	return s
}

func TestKeysFromTheNodeAreInOrder(t *testing.T) {
	for name, key := range map[string]string{"serial": "smallserial", "identity": "bigint GENERATED ALWAYS AS IDENTITY"} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.RunEach("CREATE TABLE su (id "+key+" PRIMARY KEY, v text, at timestamptz DEFAULT now())", "SELECT create_distributed_table('su', 'id')")
			sessions := []session{seasoned(s), seasoned(open(t, 1))}
			last := s.Int("SELECT max(id) FROM su")
			for i := range 40 {
				insert := []string{"INSERT INTO su (v) VALUES ($1)", "INSERT INTO su VALUES (DEFAULT, $1)"}[i/2%2]
				var id int
				testcluster.Check(t, sessions[i%2].QueryRow(t.Context(), insert+" RETURNING id", strconv.Itoa(i)).Scan(&id))
				if id <= last {
					t.Fatalf("got the key %d after %d", id, last)
				}
				last = id
				s.Want(strconv.Itoa(i), "SELECT v FROM su WHERE id = %d", id)
			}
			s.placed("su", "id", 2*(serial.Trial+2)+40)
			testcluster.Eventually(t, "a key that no backend knows", func() bool {
				s.Run(loneInsert)
				_, err := s.Try("DO $$BEGIN PERFORM currval('su_id_seq'); END$$")
				return testcluster.SQLState(err) == "0A000"
			})
		})
	}
}

func TestCurrvalAfterAKeyFromTheNode(t *testing.T) {
	// Other tests' tables would have lastval refused.
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	s := session{c.Session(t, 0)}
	s.RunEach("CREATE TABLE su (id serial PRIMARY KEY, v text); CREATE TABLE child (id serial, parent int)", "SELECT create_distributed_table('su', 'id')")
	id := seasoned(s).Run(loneInsert)
	s.Want(id, "SELECT lastval FROM (SELECT lastval()) AS named")
	s.Want(id, "SELECT currval(pg_get_serial_sequence('su', 'id'))")
	for range 2 {
		s.Want(id, "INSERT INTO child (parent) VALUES (currval('su_id_seq')) RETURNING parent")
	}
	s.Want("2", "SELECT lastval()")
	s.Want(s.Run("SELECT nextval('su_id_seq')"), "SELECT currval('su_id_seq')")
	s.Want(s.Run(loneInsert), "SELECT currval('su_id_seq')")

	other := seasoned(session{c.Session(t, 0)})
	other.Run("DISCARD SEQUENCES")
	other.Fails("0A000", "SELECT lastval()")
}

func TestAKeyFromTheNodeNeedsItsRights(t *testing.T) {
	s, _ := beginKeyed(t)
	clerk := s.reader(t, "key_clerk")
	s.Run("GRANT INSERT, SELECT ON su TO key_clerk; GRANT USAGE ON su_id_seq TO key_clerk")
	last := seasoned(clerk).Run(loneInsert)
	s.Run("REVOKE USAGE ON su_id_seq FROM key_clerk")
	clerk.Fails("42501", loneInsert, loneInsert, loneInsert)
	s.Want(last, "SELECT last_value FROM su_id_seq")
}

func TestTheNodeDrawsNoKeyUnderALock(t *testing.T) {
	locker, inserter := beginKeyed(t)
	seasoned(inserter)
	locker.RunEach("BEGIN", "LOCK TABLE su IN SHARE MODE", "SELECT setval('su_id_seq', 1000)")
	wait := inserter.Start(loneInsert)
	open(t, 0).Await("t", "SELECT count(*) > 0 FROM pg_locks WHERE relation = 'su'::regclass AND NOT granted")
	locker.Want("1001", "SELECT nextval('su_id_seq')")
	locker.Run("COMMIT")
	if id, err := wait(); id != "1002" {
		t.Errorf("the insert gave %q, %v", id, err)
	}
}

// A key that is on its way when the lock is granted would be given again.
func TestSetvalUnderALockBesideKeysFromTheNode(t *testing.T) {
	for name, constraint := range map[string]string{"keyed": "PRIMARY KEY", "unkeyed": ""} {
		t.Run(name, func(t *testing.T) {
			locker := begin(t)
			locker.RunEach(fmt.Sprintf("CREATE TABLE su (id serial %s, v text)", constraint), "SELECT create_distributed_table('su', 'id')")
			var stop atomic.Bool
			defer stop.Store(true)
			var inserters errgroup.Group
			for i := range 4 {
				s := seasoned(open(t, i%2))
				inserters.Go(func() (err error) {
					for err == nil && !stop.Load() {
						_, err = s.Try(loneInsert)
					}
					return err
				})
			}
			for range 100 {
				locker.restarting("BEGIN", "LOCK TABLE su IN SHARE MODE", "SELECT setval('su_id_seq', (SELECT max(id) FROM su))", "COMMIT")
			}
			stop.Store(true)
			testcluster.Check(t, inserters.Wait())
			locker.Want("0", "SELECT count(*) - count(DISTINCT id) FROM su")
		})
	}
}
