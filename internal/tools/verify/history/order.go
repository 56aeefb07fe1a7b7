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
//   - a transaction's snapshots come in order, and before its commit, and so do the transactions of a pipeline;
//   - an event that was over before another was asked for comes first.
//
// Under one snapshot a write also counts as reading the version that it
// replaces, which rules out lost updates. The sequence exists unless these form a cycle.
//
// A read of one shard on a snapshot of its own is promised less. It must show
// every commit that was acknowledged or seen before it began, but it does not ask
// the oracle, so it may lack an unfinished commit that an older snapshot will
// show. Only the StrictOrder check puts it after everything that was over.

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
	// lone marks a read of one shard on a snapshot of its own.
	lone bool
}

type edge struct {
	from, to int32
	reason   reason
	cell     Cell
}

// graph's nodes are its events, followed by as many instants.
type graph struct {
	events []event
	edges  []edge
	// commits and lasts have each transaction's commit, and the last of its events.
	commits, lasts map[int64]int32
}

func (g *graph) add(e event) int32 {
	g.events = append(g.events, e)
	return int32(len(g.events) - 1)
}

func (c *checker) checkOrder(txns []*Txn) {
	g := &graph{commits: map[int64]int32{}, lasts: map[int64]int32{}}
	keys := map[int64]bool{}
	for _, t := range txns {
		if c.tookEffect(t) {
			g.commits[t.N] = g.add(event{txn: t, commit: true, from: t.LastSent, until: c.knownCommitted(t)})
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
	// A commit is also over once one that replaced its version is. Each cell's edges are in the order of its versions.
	for _, e := range slices.Backward(g.edges) {
		if earlier, later := &g.events[e.from], g.events[e.to]; e.reason == overwritten && later.until > earlier.from {
			earlier.until = min(earlier.until, later.until)
		}
	}
	c.Examined[Snapshot] += len(g.events) - len(g.commits)
	c.Examined[RealTime] += len(g.events)
	c.Examined[StrictOrder] += len(g.events)
	// Each check adds edges to the one before, so a cycle is charged to the weakest that it breaks.
	promised, strict := g.edgesInTime()
	edges := g.edges
	for i, check := range []Check{Snapshot, RealTime, StrictOrder} {
		edges = append(edges, [][]edge{nil, promised, strict}[i]...)
		if cycle := findCycle(2*len(g.events), edges); cycle != nil {
			c.broke(check, g.firstTxn(cycle), "%s", g.explain(cycle))
			return
		}
	}
}

// knownCommitted returns when any client was first told that t had committed.
func (c *checker) knownCommitted(t *Txn) Time {
	known := never
	if t.Outcome == Committed {
		known = t.End
	}
	if at, ok := c.heard[t.N]; ok && at > t.LastSent {
		known = min(known, at)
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
	previous, hasPrevious := g.lasts[t.Follows]
	own := map[int64]bool{}
	for i, s := range t.Statements {
		if i == 0 || t.PerStatement {
			// A transaction's one snapshot may move forward with each of its statements.
			from, until := t.Start, t.Statements[len(t.Statements)-1].Answered
			if t.PerStatement {
				from, until = s.Sent, s.Answered
			}
			snapshot := g.add(event{txn: t, from: from, until: until, lone: t.PerStatement && (s.Expected == 1 || s.OneShard)})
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
				if e := &g.events[commit]; s.Answered > e.from {
					e.until = min(e.until, s.Answered) // a commit that has been seen is over
				}
			}
			if commit, ok := g.commits[c.writer(cell.Key, cell.Version+1)]; ok && (!s.Write || !t.PerStatement) {
				g.edges = append(g.edges, edge{previous, commit, lacked, cell})
			}
		}
	}
	if commit, ok := g.commits[t.N]; ok {
		if g.lasts[t.N] = commit; hasPrevious {
			g.edges = append(g.edges, edge{from: previous, to: commit, reason: inOrder})
		}
	} else if hasPrevious {
		g.lasts[t.N] = previous
	}
}

// edgesInTime orders events that did not overlap. Going through a chain of
// instants takes three edges an event, not one for each pair.
func (g *graph) edgesInTime() (promised, strict []edge) {
	n := int32(len(g.events))
	byEnd := make([]int32, n)
	for i := range byEnd {
		byEnd[i] = int32(i)
	}
	slices.SortFunc(byEnd, func(a, b int32) int { return cmp.Compare(g.events[a].until, g.events[b].until) })
	for i, e := range byEnd {
		instant := n + int32(i)
		promised = append(promised, edge{from: e, to: instant, reason: inTime})
		if i > 0 {
			promised = append(promised, edge{from: instant - 1, to: instant, reason: inTime})
		}
		over := sort.Search(len(byEnd), func(j int) bool { return g.events[byEnd[j]].until >= g.events[e].from })
		if after := (edge{from: n + int32(over) - 1, to: e, reason: inTime}); over > 0 && g.events[e].lone {
			strict = append(strict, after)
		} else if over > 0 {
			promised = append(promised, after)
		}
	}
	for _, e := range g.edges {
		if read := g.events[e.from]; e.reason == lacked && read.lone && g.events[e.to].until < read.from {
			promised = append(promised, edge{from: e.to, to: e.from, reason: inTime})
		}
	}
	return promised, strict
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
