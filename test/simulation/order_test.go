package simulation

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
)

// order asks whether one order of all commits and snapshots explains what the clients saw. It is a graph
// of what must come before what, and each check adds its own edges: the first to close a cycle is broken.
type order struct {
	*truth
	world   *world
	moments []*point
	commits map[*try]*point
	points  []*point
	gaps    []gap
}

// point is a commit, a snapshot or a moment.
type point struct {
	kind string
	of   *try
	op   *op
	next []edge
}

type edge struct {
	to *point
	by check
}

func (p *point) before(later *point, by check) {
	if p != nil && later != nil && p != later {
		p.next = append(p.next, edge{later, by})
	}
}

func (o *order) add(kind string, of *try, op *op) *point {
	p := &point{kind: kind, of: of, op: op}
	o.points = append(o.points, p)
	return p
}

func (w *world) checkOrder(t *truth) {
	o := &order{truth: t, world: w, commits: map[*try]*point{}}
	var tries []*try
	for _, txn := range w.transactions {
		tries = append(tries, txn.tries...)
	}
	for i := range w.moments + 1 {
		o.moments = append(o.moments, o.add("", nil, nil))
		o.moments[max(i-1, 0)].before(o.moments[i], realTime)
	}
	for _, try := range tries {
		if try.committed && try.writes() != nil {
			o.addCommit(try)
		}
	}
	for _, row := range t.rows {
		for i, write := range t.versions[row][1:] {
			o.commits[t.versions[row][i].by].before(o.commits[write.by], snapshots)
		}
	}
	for _, try := range tries {
		o.addSnapshots(try)
		o.addLockRule(try, tries)
		o.addMissingParents(try)
		o.addSerial(try)
		o.checkOwnWrites(try)
	}
	checks := []check{snapshots, realTime, lockRule, serial}
	for i, c := range checks {
		if cycle := o.cycle(checks[:i+1]); cycle != "" {
			w.broke(c, "no order explains this: %s", cycle)
			return
		}
	}
	o.checkGaps()
}

func (o *order) addCommit(t *try) {
	commit := o.add("commit", t, nil)
	o.commits[t] = commit
	o.moments[t.commitSent].before(commit, realTime)
	if t.committedBy != 0 {
		commit.before(o.moments[t.committedBy], realTime)
	}
}

// observe puts a snapshot after the writers of what r saw of some rows, and before their next writers.
func (o *order) observe(snapshot *point, r *result, rows []rowID, by check) {
	seen := r.observed()
	for _, row := range rows {
		later := o.versions[row]
		if i := slices.IndexFunc(seen, func(w *write) bool { return w.row == row }); i >= 0 {
			if seen[i].by == r.by {
				continue
			}
			o.commits[seen[i].by].before(snapshot, by)
			later = later[slices.Index(later, seen[i]):]
			later = slices.DeleteFunc(slices.Clone(later), func(w *write) bool { return w.by == seen[i].by })
			if r.trial {
				o.avoidGaps(snapshot, later, by)
				continue
			}
		}
		if len(later) > 0 && later[0].by == nil {
			o.world.broke(snapshots, "%s does not see %v, which was always there", r.by, row)
		} else if len(later) > 0 {
			snapshot.before(o.commits[later[0].by], by)
		}
	}
}

// searched returns the rows that r has looked for, whether or not they were there yet.
func (o *order) searched(r *result) (rows []rowID) {
	for _, row := range o.rows {
		if r.op.searches() && r.op.covers(row) && row.key%o.world.shape.shards == r.op.shard {
			rows = append(rows, row)
		}
	}
	return rows
}

// sight is what one snapshot has to explain.
type sight struct {
	result *result
	rows   []rowID
}

// sights splits one of a client's statements into those that each have one snapshot at READ COMMITTED.
// A write follows its row, and each query inside a function has its own. The last is the statement's.
func (o *order) sights(parts []*result) (all [][]sight) {
	var shared []sight
	for _, r := range parts {
		for _, inner := range r.flat() {
			rows := o.searched(inner)
			if s := (sight{inner, rows}); inner == r && (!r.op.pointed() || r.op.verb == read) {
				shared = append(shared, s)
			} else if rows != nil {
				all = append(all, []sight{s})
			}
		}
	}
	return append(all, shared)
}

// statements groups what a client was shown.
func (t *try) statements() (all [][]*result) {
	for _, r := range t.shown() {
		if !r.op.joined || all == nil {
			all = append(all, nil)
		}
		all[len(all)-1] = append(all[len(all)-1], r)
	}
	return all
}

func (o *order) addSnapshots(t *try) {
	statements := t.statements()
	if t.level == attempt.RepeatableRead && statements != nil {
		o.addRepeatable(t)
		return
	}
	var last *point
	for _, parts := range statements {
		end := o.add("end", t, parts[0].op)
		var snapshot *point
		for _, sights := range o.sights(parts) {
			snapshot = o.add("snapshot", t, parts[0].op)
			for _, s := range sights {
				o.observe(snapshot, s.result, s.rows, snapshots)
			}
			last.before(snapshot, snapshots)
			o.moments[parts[0].sent].before(snapshot, realTime)
			snapshot.before(end, snapshots)
		}
		for _, r := range parts {
			for _, write := range r.reached {
				if write.by != t {
					o.commits[write.by].before(end, snapshots)
					o.commits[o.inserter(write)].before(snapshot, snapshots)
				}
			}
		}
		end.before(o.moments[parts[len(parts)-1].shown], realTime)
		last = end
	}
	last.before(o.commits[t], snapshots)
}

// inserter returns who made the row of which w is a version. A statement follows only the rows that are in its snapshot.
func (o *order) inserter(w *write) *try {
	versions := o.versions[w.row]
	i := slices.Index(versions, w)
	for i > 0 && !versions[i-1].deletes {
		i--
	}
	return versions[i].by
}

// addRepeatable gives all of t one snapshot, which may have been taken at any time until its last result.
func (o *order) addRepeatable(t *try) {
	shown := t.shown()
	snapshot, last := o.add("snapshot", t, nil), shown[len(shown)-1].shown
	o.moments[t.began].before(snapshot, realTime)
	snapshot.before(o.moments[last], realTime)
	snapshot.before(o.commits[t], snapshots)
	for _, r := range shown {
		for _, part := range r.flat() {
			o.observe(snapshot, part, o.searched(part), snapshots)
			for _, write := range slices.Concat(part.observed(), part.reached) {
				if write.by != t {
					o.commits[write.by].before(o.moments[r.shown], realTime)
				}
			}
			for _, write := range part.reached {
				if write.by != t {
					o.commits[write.by].before(snapshot, snapshots)
				}
			}
		}
	}
}

// addSerial requires that t could have run all at once, at its commit.
func (o *order) addSerial(t *try) {
	if !t.serializable || o.commits[t] == nil {
		return
	}
	for _, r := range t.results {
		for _, part := range r.flat() {
			o.observe(o.commits[t], part, o.searched(part), serial)
		}
	}
}

// addMissingParents requires that a foreign key's error is right at some point no earlier than the client's snapshot.
func (o *order) addMissingParents(t *try) {
	for _, r := range t.hints {
		if r.op == nil {
			continue
		}
		look := o.add("check of a foreign key", t, r.op)
		o.observe(look, r, o.searched(r), realTime)
		if t.level != attempt.RepeatableRead {
			o.moments[r.sent].before(look, realTime)
			continue
		}
		o.moments[t.began].before(look, realTime)
		for _, earlier := range t.shown() {
			for _, write := range earlier.observed() {
				if earlier.shown < r.shown && write.by != t {
					o.commits[write.by].before(look, realTime)
				}
			}
		}
	}
}

// addLockRule requires that what follows a lock is also right at some point after the commits of its earlier holders.
func (o *order) addLockRule(t *try, tries []*try) {
	var holders []*point
	for _, parts := range t.statements() {
		var taken []*point
		for _, r := range parts {
			known := slices.Concat(holders, o.creditors(t, r, tries))
			for _, part := range r.flat() {
				lockers := o.earlierLockers(part, tries)
				known, taken = append(known, lockers...), append(taken, lockers...)
				for _, row := range o.searched(part) {
					if known == nil || r.fetched {
						break
					}
					later := o.add("sight after a lock", t, part.op)
					o.observe(later, part, []rowID{row}, lockRule)
					for _, holder := range known {
						holder.before(later, lockRule)
					}
				}
				if !slices.Contains(t.undone, r.op) {
					now, later := o.earlierHolders(part, r.op, tries)
					known, taken = append(known, now...), slices.Concat(taken, now, later)
				}
			}
		}
		holders = append(holders, taken...)
	}
	for _, holder := range holders {
		holder.before(o.commits[t], lockRule)
	}
}

// earlierHolders leaves out the lock that r has as a plain read, and an insert's on its new row. Code runs on one
// shard, so it is later statements that must see a holder which had let go of its lock and has written only elsewhere.
func (o *order) earlierHolders(r *result, statement *op, tries []*try) (now, later []*point) {
	inCode, announced := statement != r.op, !r.by.onlyDDL() && !slices.Contains(r.by.unfinished, statement)
	for _, own := range r.locks {
		ownRow := slices.ContainsFunc(r.reached, func(w *write) bool { return w.row == own.on && w.by == r.by })
		if own.mode == accessShare || r.op.verb == insert && own.mode == exclusive || ownRow {
			continue
		}
		held := func(by *try, lapsed bool) bool {
			return slices.ContainsFunc(by.effective(), func(other *result) bool {
				return slices.ContainsFunc(other.flat(), func(part *result) bool {
					return slices.ContainsFunc(part.locks, func(g grant) bool {
						// A writer may get its table on one shard while a LOCK already has it on another, and waits.
						// Code locks only its own shard's rows, and is spread to readers elsewhere.
						everywhere := inCode && g.mode == accessShare || !inCode && own.mode >= exclusive && !r.by.hadBefore(own, part.op.shard, g)
						meets := part.op.shard == r.op.shard || everywhere
						earlier := g.moment < own.moment || part.op.shard == r.op.shard && g.readBefore(own)
						return meets && part.lapses(g) == lapsed && earlier && g.conflicts(own.lock) && !r.by.forfeits(own, g)
					})
				})
			})
		}
		for _, other := range tries {
			switch commit := o.commits[other]; {
			case other == r.by || commit == nil:
			case held(other, false):
				now = append(now, commit)
			case !announced || !held(other, true):
			case inCode && !other.wroteOn(r.op.shard, o.world.shape.shards):
				later = append(later, commit)
			default:
				now = append(now, commit)
			}
		}
	}
	return now, later
}

// hadBefore reports whether t had a lock on a shard before another was granted a conflicting one there, and so had lost it.
func (t *try) hadBefore(own grant, shard int, other grant) bool {
	return slices.ContainsFunc(t.effective(), func(r *result) bool {
		return r != nil && r.op.shard == shard && slices.ContainsFunc(r.locks, func(g grant) bool { return g.lock == own.lock && g.moment < other.moment })
	})
}

// forfeits reports whether t got a lock from a deposed primary, and another from its successor. The first cannot know of
// that, so t's restart may come as late as the commit. It must come, unless the COMMIT was sent before the other had the lock.
func (t *try) forfeits(own, other grant) bool {
	succeeded := t.committedBy != 0 && t == t.tries[len(t.tries)-1]
	return own.term < other.term && (!succeeded || t.commitSent < other.moment)
}

func (o *order) checkOwnWrites(t *try) {
	var own []*write
	for _, r := range t.shown() {
		for _, part := range r.flat() {
			for i, mine := range own {
				latest := !slices.ContainsFunc(own[i+1:], func(later *write) bool { return later.row == mine.row })
				looked := part.op.searches() && part.op.covers(mine.row) && mine.row.key%o.world.shape.shards == part.op.shard
				sees := slices.Contains(part.saw, mine)
				if slices.Contains(t.undone, r.op) { // it may see a later one, which is gone too
					sees = slices.ContainsFunc(part.saw, func(w *write) bool { return w.row == mine.row && w.by == t })
				}
				if latest && looked && !sees && !r.fetched && !r.trial {
					o.world.broke(snapshots, "%s does not see its own write of %v", t, mine.row)
				}
			}
			if !slices.Contains(t.undone, r.op) {
				own = append(own, part.applied().wrote...)
			}
		}
	}
}

// cycle describes a cycle among the edges of some checks, or returns nothing.
func (o *order) cycle(checks []check) string {
	var path []*point
	open, done := map[*point]bool{}, map[*point]bool{}
	var visit func(*point) bool
	visit = func(p *point) bool {
		if open[p] {
			path = path[slices.Index(path, p):]
			return true
		}
		if done[p] {
			return false
		}
		open[p], path = true, append(path, p)
		for _, e := range p.next {
			if slices.Contains(checks, e.by) && visit(e.to) {
				return true
			}
		}
		open[p], done[p], path = false, true, path[:len(path)-1]
		return false
	}
	if !slices.ContainsFunc(o.points, visit) {
		return ""
	}
	var words []string
	for _, p := range path {
		words = append(words, p.String())
	}
	return strings.Join(slices.Compact(words), " < ") + " < the first"
}

func (p *point) String() string {
	switch {
	case p.of == nil:
		return "time passes"
	case p.op == nil:
		return fmt.Sprintf("%s's %s", p.of, p.kind)
	}
	return fmt.Sprintf("%s's %s (%v)", p.of, p.kind, p.op)
}
