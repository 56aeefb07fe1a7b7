package postgres

import (
	"bytes"
	"errors"
	"io"
	"testing"
)

func TestMapsThatALossOfPowerHasTornAreNoDamage(t *testing.T) {
	a := open(t, 0, options(t))
	check(a.Init(a.ctx))
	a.promote(2)
	a.sql("CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 5000) v; CREATE INDEX ON t (v); CREATE TABLE sound AS TABLE t")
	a.sql("VACUUM t, sound")
	a.sql("DELETE FROM t WHERE v = 3000")
	a.checkpoint()
	table, sound := a.fileOf("t"), a.fileOf("sound")+visibilityMap
	before := must(a.root.ReadFile(sound))
	a = a.restartNode()
	for name, page := range map[string]int64{table + visibilityMap: 0, table + "_fsm": 2} {
		torn := must(a.root.ReadFile(name))[page*pageSize:][:pageSize]
		torn[pageSize-100] ^= 1
		a.overwrite(name, page, torn)
	}
	a.promote(3)
	a.expect("SET enable_seqscan = off; SET enable_bitmapscan = off; SELECT count(v) FROM t WHERE v > 0", "4999")
	a.sql("INSERT INTO t SELECT generate_series(1, 500)")
	check(errors.Join(a.WriteBase(a.ctx, io.Discard), a.running.Load().log.mark(a.ctx), a.Damage()))
	if !bytes.Equal(must(a.root.ReadFile(sound)), before) {
		t.Error("a sound map has changed")
	}
}
