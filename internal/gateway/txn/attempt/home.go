package attempt

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// The home lets go of its rows a durable write sooner than the participants, and holds those that
// it takes with its commit for no round trip at all. So it is the shard where others are likeliest to wait.

// chooseHome returns the member that should decide, or nil if any will do.
func (m *committer) chooseHome(members []*Stream) *Stream {
	home := m.home
	// Among hot rows, one that had to be waited for is the likeliest to have a queue.
	if home != nil && home.heat > 0 && !slices.ContainsFunc(members, func(s *Stream) bool { return s.adds }) {
		return home
	}
	for _, s := range members {
		if !m.homeIsFixed && s.outranks(home) {
			home = s
		}
	}
	return home
}

// outranks keeps to the order of package debt.
func (s *Stream) outranks(other *Stream) bool {
	switch {
	case other == nil:
		return s.heat > 0 || s.adds
	case s.heat != other.heat:
		return s.heat > other.heat
	}
	return s.adds && (!other.adds || s.Shard > other.Shard)
}

// pressingHeat is that of a row which is taken several times a second. Only its own shard sees the
// queue, and the row is held through the other shards' epochs too. See journal/hot-rows.md.
const pressingHeat = 2

func (a *Attempt) noteHeat(c *Call, done *shardwire.Done) {
	if done.Failure == shardwire.None {
		c.stream.heat = max(c.stream.heat, done.Heat)
		a.hot = a.hot || done.Heat >= pressingHeat
		a.env.HotRows().Learn(c.request.Statements, done)
	}
}

// recallHeat comes before a call goes with the commit. Only declared rows count: others may be
// held for long, and the participants' readers would wait while the home queues.
func (a *Attempt) recallHeat(c *Call) {
	for i := range c.request.Statements {
		if heat := a.heatOf(&c.request.Statements[i]); heat > 0 {
			c.stream.heat, c.stream.adds = max(c.stream.heat, heat), true
		}
	}
}

func (a *Attempt) heatOf(s *shardwire.Statement) shardwire.Heat {
	if !s.Adds() {
		return 0
	}
	return a.env.HotRows().Of(s.Access.Row)
}

// leaveToHome takes out of a whole transaction's turns a declared row that is hotter than all the others.
func (a *Attempt) leaveToHome(b *Batch, turns []turn) []turn {
	if !b.Commit || !b.Exempt() || a.history.tries >= patientTries {
		return turns
	}
	var hottest turn
	var most shardwire.Heat
	for i := range b.Statements {
		s := &b.Statements[i]
		if heat, row := a.heatOf(&s.Statement), (turn{s.Shard, s.Turn()}); heat > most {
			hottest, most = row, heat
		} else if heat == most && row != hottest {
			hottest = turn{}
		}
	}
	return slices.DeleteFunc(turns, func(t turn) bool { return t == hottest && t.row != 0 })
}
