package health

import "testing"

func TestMembersThatMissedAnElectionDoNotCount(t *testing.T) {
	member := func(state string, term uint64) Node {
		return Node{State: state, Healthy: true, Member: &Member{Term: term, Primary: state == "leading", CaughtUp: true}}
	}
	for name, c := range map[string]struct {
		nodes  []Node
		counts []bool
	}{
		"all is well":               {[]Node{member("leading", 3), member("following", 3)}, []bool{true, true}},
		"deposed unawares":          {[]Node{member("leading", 2), member("leading", 3), member("following", 2)}, []bool{false, true, false}},
		"not yet checked by leader": {[]Node{member("fencing", 3), member("leading", 3), member("waiting", 3)}, []bool{false, true, false}},
		"during an election":        {[]Node{member("waiting", 3), member("fencing", 3), member("leading", 2)}, []bool{true, true, false}},
	} {
		report := Report{Nodes: c.nodes}
		report.reconcile()
		for i, n := range report.Nodes {
			if want := c.counts[i]; n.CaughtUp != want || n.Healthy != want || n.Primary != (want && n.State == "leading") {
				t.Errorf("%s: member %d is %+v", name, i, *n.Member)
			}
		}
	}
}
