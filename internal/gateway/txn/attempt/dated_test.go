package attempt

import (
	"testing"

	"github.com/sluicedb/sluice/internal/shardwire"
)

func (*port) Beaten() bool { return true }

func TestWhichRequestsAreDated(t *testing.T) {
	plain := func(s Statement, change func(*shardwire.Access)) Statement {
		s.Access.Code = shardwire.NoCode
		if change != nil {
			change(&s.Access)
		}
		return s
	}
	keyed := plain(update(0, 5), nil)
	for name, c := range map[string]struct {
		first, next Statement
		between     func(*script)
		dated       bool
	}{
		"a keyed write after another":                 {keyed, plain(update(1, 6), nil), nil, true},
		"an insert after one":                         {keyed, plain(insert(1), nil), nil, true},
		"a write after a read":                        {plain(read(0, tableB), nil), keyed, nil, true},
		"the first query after a lock":                {lock(0), plain(update(1, 6), nil), nil, false},
		"a write after the feed's position was taken": {keyed, plain(update(1, 6), nil), func(s *script) { s.Horizon() }, false},
		"code":           {keyed, update(1, 6), nil, false},
		"a draw":         {keyed, plain(insert(1), func(a *shardwire.Access) { a.Sequences = shardwire.Draws }), nil, false},
		"a system table": {plain(read(0, tableB), nil), plain(read(1, shardwire.UnknownTables), nil), nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, RepeatableRead)
			s.start(&Run{Batch: Batch{Statements: []Statement{c.first}}, Late: true})
			s.ticked(10)
			s.succeed(c.first.Shard)
			if c.between != nil {
				c.between(s)
			}
			s.batch(c.next)
			if dated := s.waiting(c.next.Shard).request.Flags.Has(shardwire.Dated); dated != c.dated {
				t.Errorf("Dated is %v", dated)
			}
		})
	}
}
