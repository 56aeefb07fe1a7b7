package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
)

// The order check looks for one sequence of all snapshots and commits that
// explains every read. Each fact in the record puts one event before another:
//
//   - a commit comes before a snapshot that shows it, and after one that lacks it;
//   - commits to one cell come in the order of its versions;
//   - a transaction's snapshots come in order, and before its commit;
//   - an event that was over before another was asked for comes first.
//
// Under one snapshot a write also counts as reading the version that it
// replaces, which rules out lost updates. The sequence exists unless these form a cycle.

type reason byte

const (
	shown reason = iota
	lacked
	overwritten
	inOrder
	inTime
)

// event is a snapshot or a commit, which happened between from and until.
type event struct {
	txn         *Txn
	commit      bool
	from, until Time
}

type edge struct {
	from, to int32
	reason   reason
	cell     Cell
}

// graph's nodes are its events, followed by instants if there are edges in time.
type graph struct {
	events  []event
	edges   []edge
	commits map[int64]int32 // by transaction
}

func (g *graph) add(e event) int32 {
	g.events = append(g.events, e)
	return int32(len(g.events) - 1)
}

func (c *checker) checkOrder(txns []*Txn) {
	g := &graph{commits: map[int64]int32{}}
	keys := map[int64]bool{}
	for _, t := range txns {
		if c.tookEffect(t) {
			g.commits[t.N] = g.add(event{t, true, t.LastSent, c.knownCommitted(t)})
			for _, key := range t.Keys {
				keys[key] = true
			}
		}
	}
	for key := range keys {
		list := c.Final[key]
		for i := 1; i < len(list); i++ {
			earlier, ok1 := g.commits[list[i-1]]
			if later, ok2 := g.commits[list[i]]; ok1 && ok2 && earlier != later {
				g.edges = append(g.edges, edge{earlier, later, overwritten, Cell{Key: key, Version: int32(i)}})
			}
		}
	}
	for _, t := range txns {
		c.addSnapshots(g, t)
	}
	c.Examined[Snapshot] += len(g.events) - len(g.commits)
	c.Examined[RealTime] += len(g.events)
	if cycle := findCycle(len(g.events), g.edges); cycle != nil {
		c.broke(Snapshot, g.firstTxn(cycle), "%s", g.explain(cycle))
	} else if cycle := findCycle(g.addTime(), g.edges); cycle != nil {
		c.broke(RealTime, g.firstTxn(cycle), "%s", g.explain(cycle))
	}
}

// knownCommitted returns when any client was first told that t had committed.
func (c *checker) knownCommitted(t *Txn) Time {
	known := never
	if t.Outcome == Committed {
		known = t.End
	}
	for _, lookup := range c.lookups[t.N] {
		// A commit cannot be known before it is sent; the lookup check reports an answer that says so.
		if lookup.Answer == string(Committed) && lookup.Answered > t.LastSent {
			known = min(known, lookup.Answered)
		}
	}
	return known
}

func (c *checker) addSnapshots(g *graph, t *Txn) {
	previous, hasPrevious := g.commits[t.Follows]
	own := map[int64]bool{}
	for i, s := range t.Statements {
		if i == 0 || t.PerStatement {
			from := t.Start
			if t.PerStatement {
				from = s.Sent
			}
			snapshot := g.add(event{t, false, from, s.Answered})
			if hasPrevious {
				g.edges = append(g.edges, edge{from: previous, to: snapshot, reason: inOrder})
			}
			previous, hasPrevious = snapshot, true
		}
		for _, cell := range s.Cells {
			if own[cell.Key] {
				continue
			}
			if s.Write {
				own[cell.Key] = true
				cell.Version--
			} else if int64(cell.Writer) != c.writer(cell.Key, cell.Version) {
				continue // reported as a dirty read
			}
			if commit, ok := g.commits[c.writer(cell.Key, cell.Version)]; ok {
				g.edges = append(g.edges, edge{commit, previous, shown, cell})
			}
			if commit, ok := g.commits[c.writer(cell.Key, cell.Version+1)]; ok && (!s.Write || !t.PerStatement) {
				g.edges = append(g.edges, edge{previous, commit, lacked, cell})
			}
		}
	}
	if commit, ok := g.commits[t.N]; ok && hasPrevious {
		g.edges = append(g.edges, edge{from: previous, to: commit, reason: inOrder})
	}
}

// addTime orders events that did not overlap, and returns the new number of nodes.
// Going through a chain of instants takes three edges an event, not one for each pair.
func (g *graph) addTime() (nodes int) {
	n := int32(len(g.events))
	byEnd := make([]int32, n)
	for i := range byEnd {
		byEnd[i] = int32(i)
	}
	slices.SortFunc(byEnd, func(a, b int32) int { return cmp.Compare(g.events[a].until, g.events[b].until) })
	for i, e := range byEnd {
		instant := n + int32(i)
		g.edges = append(g.edges, edge{from: e, to: instant, reason: inTime})
		if i > 0 {
			g.edges = append(g.edges, edge{from: instant - 1, to: instant, reason: inTime})
		}
		if over := sort.Search(len(byEnd), func(j int) bool { return g.events[byEnd[j]].until >= g.events[e].from }); over > 0 {
			g.edges = append(g.edges, edge{from: n + int32(over) - 1, to: e, reason: inTime})
		}
	}
	return 2 * len(g.events)
}

func (g *graph) firstTxn(cycle []edge) *Txn {
	return g.events[slices.MinFunc(cycle, func(a, b edge) int { return cmp.Compare(a.from, b.from) }).from].txn
}

func (g *graph) explain(cycle []edge) string {
	name := func(node int32) string {
		if e := g.events[node]; !e.commit {
			return fmt.Sprintf("T%d's snapshot", e.txn.N)
		}
		return fmt.Sprintf("T%d's commit", g.events[node].txn.N)
	}
	lines := []string{"no order of events explains this:"}
	var txns []string
	for i, e := range cycle {
		if int(e.from) >= len(g.events) {
			continue
		}
		for j := i; int(e.to) >= len(g.events); j++ {
			e.to = cycle[j%len(cycle)].to
		}
		lines = append(lines, fmt.Sprintf("%s comes before %s, %s", name(e.from), name(e.to), g.why(e)))
		if txn := g.events[e.from].txn.String(); !slices.Contains(txns, txn) {
			txns = append(txns, txn)
		}
	}
	return strings.Join(append(lines, txns...), "\n  ")
}

func (g *graph) why(e edge) string {
	switch e.reason {
	case shown:
		return fmt.Sprintf("which shows its version %d of cell %d", e.cell.Version, e.cell.Key)
	case lacked:
		return fmt.Sprintf("which replaced the version %d of cell %d that it shows", e.cell.Version, e.cell.Key)
	case overwritten:
		return fmt.Sprintf("which replaced its version %d of cell %d", e.cell.Version, e.cell.Key)
	case inOrder:
		return "in the session's own order"
	}
	return fmt.Sprintf("being over at %s while that was asked for at %s", seconds(g.events[e.from].until), seconds(g.events[e.to].from))
}
