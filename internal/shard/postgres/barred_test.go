package postgres

import (
	"testing"
	"time"
)

func TestOnlyALockOnACatalogMakesAFenceDoWithoutALogin(t *testing.T) {
	for sql, want := range map[string]bool{"BEGIN; LOCK t": false, "BEGIN; LOCK pg_authid; COMMIT": false, "BEGIN; LOCK pg_shseclabel": true} {
		t.Run(sql, func(t *testing.T) {
			t.Parallel()
			a := primaryWith(t, smallOptions(t))
			a.sql("CREATE TABLE t (v int)")
			flusher := a.session()
			must(query(a.ctx, a.session(), sql))
			must(query(a.ctx, flusher, flushLog+"SELECT 1"))
			a = a.restartNode()
			check(a.recover(a.ctx))
			if got := must(a.search.locksCatalog(a.ctx)); got != want {
				t.Errorf("a catalog counts as locked: %v", got)
			}
		})
	}
}

func TestSlowLoginCostsNoFurtherReplay(t *testing.T) {
	a := primaryWith(t, smallOptions(t)).restartNode()
	check(a.recover(a.ctx))
	recovered := a.running.Load()
	must(recovered.log.await(a.ctx, func(state progress) bool { return state.readable }))
	time.AfterFunc(loginPatience+time.Second, a.stallTracker())
	if must(a.position(a.ctx)); a.running.Load() != recovered {
		t.Error("PostgreSQL has been started again")
	}
}
