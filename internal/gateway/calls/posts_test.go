package calls

import (
	"testing"

	"github.com/sluicedb/sluice/internal/shardwire"
)

func TestOnlyNeighboursThatAreAlikeAreMerged(t *testing.T) {
	const insert = `INSERT INTO t (a, b) VALUES ($1, f(')$1')); -- )`
	var p Posts
	for _, role := range []string{"a", "a", "a", "b", "a"} {
		p.Add(shardwire.Call{SQL: insert, Role: role, Types: []uint32{25}, Values: []*string{new(role)}})
	}
	for i, want := range []struct {
		sql, role string
		rows      int
	}{{`INSERT INTO t (a, b) VALUES ($1, f(')$1')), ($2, f(')$1'))`, "a", 2}, {insert, "a", 1}, {insert, "b", 1}, {insert, "a", 1}} {
		_, n := p.Alike()
		if got := p.Take(n); got.SQL != want.sql || got.Role != want.role || len(got.Values) != want.rows || len(got.Types) != want.rows {
			t.Errorf("call %d is %+v", i, got)
		}
	}
	if _, n := p.Alike(); n != 0 {
		t.Errorf("%d posts are left", n)
	}
}
