package postgres

import (
	"testing"
	"time"
)

func TestAPrimaryThatHandsOverNeedsNoRewind(t *testing.T) {
	a, b := pair(t, options(t), options(t))
	check(b.follow(a, 2))
	a.sql("CREATE TABLE t AS SELECT 'nobody waited for this' v")
	a.HandOver(time.Minute)
	history := b.promote(3)
	b.expect("SELECT v FROM t", "nobody waited for this")
	if at := a.fence(); !history.Contains(at) {
		t.Errorf("the old primary is at %v, off %+v", at, history)
	}
}
