package twins_test

import (
	"os"
	"path/filepath"
	"sync"

	"github.com/sluicedb/sluice/test/testcluster"
)

// step is a place at which shard 0 can hold a move: in a function, once a condition holds.
type step struct{ name, function, condition string }

var (
	making    = step{"making", "make_twins", "true"}
	logging   = step{"logging", "start_log", "true"}
	starting  = step{"starting", "read_rows", "true"}
	copying   = step{"copying", "read_rows", "EXISTS (SELECT FROM sluice.twins t WHERE copied > '(0,0)' AND NOT sluice.is_own(t.tableoid, t.ctid, t.xmin))"}
	indexing  = step{"indexing", "index_twin", "EXISTS (SELECT FROM sluice.twins WHERE copied > '(0,0)')"}
	following = step{"following", "take_changes", "true"}
	switching = step{"switching", "swap_twin", "true"}
	clearing  = step{"clearing", "drop_twins", "true"}
	steps     = []step{making, logging, starting, copying, indexing, following, switching, clearing}
)

func (s scene) gate(at step) string { return filepath.Join(s.cluster.Dir, "gate-"+at.name) }

// addGates has shard 0 wait at each step while that has a file. While copying has one, each round is a transaction.
func (s scene) addGates() {
	first := testcluster.Dial(s.T, s.cluster.SocketDSN(s.cluster.Primary(s.T, 0)))
	defer first.Close(s.T.Context())
	for _, at := range steps {
		first.Run(`CREATE FUNCTION pg_sluice.gate_%[1]s() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
				PERFORM pg_sleep(0.3) WHERE '%[1]s' = 'copying' AND (pg_stat_file('%[2]s', true)).size = 0;
				WHILE (pg_stat_file('%[2]s', true)).size = 0 AND %[3]s LOOP PERFORM pg_sleep(0.01), sluice.backend_lock_shared(77, 77); END LOOP;
			END $$;
			UPDATE pg_proc SET prosrc = replace(prosrc, 'PERFORM sluice.authorize', 'PERFORM pg_sluice.gate_%[1]s(); PERFORM sluice.authorize') WHERE oid = 'sluice.%[4]s'::regproc`,
			at.name, s.gate(at), at.condition, at.function)
	}
}

// holdAt closes a gate, calls reach, and returns once a move waits there.
func (s scene) holdAt(at step, reach func()) (open func()) {
	s.T.Helper()
	first := testcluster.Dial(s.T, s.cluster.SocketDSN(s.cluster.Primary(s.T, 0)))
	defer first.Close(s.T.Context())
	testcluster.Check(s.T, os.WriteFile(s.gate(at), nil, 0o644))
	s.T.Cleanup(func() { _ = os.Remove(s.gate(at)) })
	reach()
	first.Await("1", `SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE classid = 77 AND query ~ '%s'`, at.function)
	return func() { testcluster.Check(s.T, os.Remove(s.gate(at))) }
}

// startHeld starts a move, and returns once it waits at a step.
func (s scene) startHeld(at step, call string) (open func(), wait func() (string, error)) {
	s.T.Helper()
	open = s.holdAt(at, func() {
		wait = sync.OnceValues(s.Start("SELECT %s", call))
		go func() {
			if _, err := wait(); err != nil && s.T.Context().Err() == nil {
				s.T.Logf("%s has ended with %v", call, err)
			}
		}()
	})
	return open, wait
}
