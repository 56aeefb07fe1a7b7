package postgres

import (
	"errors"
	"testing"
)

func TestTableThatARuleHasMadeAViewLacksNoFile(t *testing.T) {
	a := open(t, 0, options(t))
	if a.Install.Version > 15 {
		t.Skip("this PostgreSQL has no such rule")
	}
	check(a.Init(a.ctx))
	a.promote(2)
	a.sql("CREATE TABLE v AS SELECT generate_series(1, 1000) k; DELETE FROM v")
	a.checkpoint()
	check(a.Vouch(a.ctx))
	a.sql(`CREATE RULE "_RETURN" AS ON SELECT TO v DO INSTEAD SELECT 1 AS k`)
	for range 2 { // the file is empty until a checkpoint removes it
		check(errors.Join(a.Vouch(a.ctx), a.Damage()))
		a.checkpoint()
	}
}
