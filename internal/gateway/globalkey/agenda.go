package globalkey

import (
	"cmp"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// PostgreSQL keeps one queue of checks and actions. It takes a statement's rows in turn, and each row's keys by their age. What
// an action sets off joins the end. So a check fails for a child that a later action would remove, and not for one that an earlier does.
//
// Here one statement serves a key for many rows. Most checks pass whenever they run, and are done at once.
// Only the others wait for their place in that order.

// maxSubjects is how many values one query of a foreign key takes.
const maxSubjects = 10_000

// task is one event of one key, for the rows of one write.
type task struct {
	crossing *catalog.Crossing
	event    event
	// path has the place of a write among the statement's own, and then the OIDs of the keys whose actions have led from it to those rows.
	path []uint32
	// wave orders the actions of one key, where a parent has changed more than once.
	wave int
	// notes are in the order of the rows. Timed says that one shard has them all, and so knows that.
	notes []note
	timed bool
	// held has the old values in the notes of an update, once that has been cut.
	held map[string]bool
}

// agenda is what a statement's foreign keys have left to do.
type agenda struct {
	*Checker
	tasks       []*task
	size, waves int
	removals    removals
}

func (e event) acts() bool { return e == deleted || e == updated }

func subjectsOf(notes []note) (subjects []subject) {
	for _, n := range notes {
		subjects = append(subjects, n.subject)
	}
	return subjects
}

// byKey cuts notes into runs with one event of one key and step, in the order of those.
func byKey(notes []note) (runs [][]note) {
	order := func(a, b note) int {
		return cmp.Or(cmp.Compare(a.event/refers, b.event/refers), byAge(a.crossing, b.crossing), cmp.Compare(a.event, b.event), cmp.Compare(a.step, b.step))
	}
	slices.SortStableFunc(notes, order)
	for len(notes) > 0 {
		n := 1
		for n < len(notes) && order(notes[0], notes[n]) == 0 {
			n++
		}
		runs, notes = append(runs, notes[:n]), notes[n:]
	}
	return runs
}

func byAge(a, b *catalog.Crossing) int {
	return cmp.Or(cmp.Compare(a.OID, b.OID), cmp.Compare(a.ID, b.ID))
}

// admit keeps the entries of some notes, and with that runs the checks among others that need not wait.
// It returns the rest of those. Busy says that there is other work to wait for.
func (a *agenda) admit(entries, notes []note, busy bool) (kept []note, err error) {
	busy = busy || slices.ContainsFunc(notes, func(n note) bool { return n.event.acts() })
	var chunks [][]note
	for _, run := range byKey(notes) {
		chunks = slices.AppendSeq(chunks, slices.Chunk(run, maxSubjects))
	}
	var work []func() error
	if entries != nil {
		work = append(work, func() error { return a.keepEntries(entries) })
	}
	waiting := make([][]int, len(chunks))
	for i, some := range chunks {
		switch x, e, subjects := some[0].crossing, some[0].event, subjectsOf(some); {
		case e.acts():
			waiting[i] = positionsOf(subjects)
		case busy:
			work = append(work, func() (err error) {
				waiting[i], err = a.contested(x, e, subjects)
				return err
			})
		default:
			work = append(work, func() error { return a.check(x, e, subjects) })
		}
	}
	if err := a.together(work); err != nil {
		return nil, err
	}
	for i, some := range chunks {
		for _, at := range waiting[i] {
			kept, a.size = append(kept, some[at]), a.size+some[at].size()
		}
	}
	if a.size > MaxHeld {
		e := sqlerr.New(sqlerr.CodeLimit, "the statement has changed too many rows that foreign keys with actions refer to across shards")
		e.Hint = "Change fewer rows at a time."
		return nil, e
	}
	return kept, nil
}

// add makes tasks of a write's notes. Those of other tables come from the cascades within shards.
func (a *agenda) add(notes []note, o *origin) {
	for _, wave := range inWaves(notes) {
		a.waves++
		runs := byKey(wave)
		pairRows(runs)
		for _, run := range runs {
			t := &task{crossing: run[0].crossing, event: run[0].event, wave: a.waves, notes: run, timed: o.timed}
			t.path, _ = a.pathOfCause(o, run[0].step, t.crossing.Deferrable && t.event >= lost, t.cause())
			slices.SortStableFunc(t.notes, t.byRow)
			a.tasks = append(a.tasks, a.byPath(t, o)...)
		}
	}
}

// inWaves begins a new wave wherever a shard changes a parent that it has changed before. Its children must follow each change in turn.
func inWaves(notes []note) (waves [][]note) {
	slices.SortStableFunc(notes, byTurn)
	wave, given := 0, map[string]bool{}
	for i, n := range notes {
		width := len(n.crossing.Columns)
		if i > 0 && n.shard != notes[i-1].shard {
			wave, given = 0, map[string]bool{}
		}
		if n.event.acts() && given[n.crossing.ID+n.subject[:width].String()] {
			wave, given = wave+1, map[string]bool{}
		}
		if n.event == updated {
			given[n.crossing.ID+n.subject[width:].String()] = true
		}
		if wave == len(waves) {
			waves = append(waves, nil)
		}
		waves[wave] = append(waves[wave], n)
	}
	return waves
}

func (s subject) String() string { return asJSON([][]*string{s}) }

// cause is the write that gives such an event.
func (t *task) cause() catalog.Change {
	x := t.crossing
	if t.event == refers {
		return catalog.Change{Table: x.From.Table.OID, Kinds: catalog.Insert | catalog.Update, Columns: x.Columns}
	}
	cause := catalog.Change{Table: x.To.Table.OID, Columns: x.ParentColumns}
	if eventFor(x.OnDelete, deleted) == t.event {
		cause.Kinds |= catalog.Delete
	}
	if eventFor(x.OnUpdate, updated) == t.event {
		cause.Kinds |= catalog.Update
	}
	return cause
}

// compare orders note i of one task and the first of another as PostgreSQL's queue would.
func (a *agenda) compare(t *task, i int, u *task) int {
	x, y := t.crossing, u.crossing
	order := cmp.Or(catalog.ComparePaths(t.path, u.path), cmp.Compare(t.event/refers, u.event/refers))
	if order == 0 && t.event != refers && x.To.Table == y.To.Table && slices.Equal(t.notes[i].row().crossing.ParentColumns, u.notes[0].row().crossing.ParentColumns) {
		order = t.byRow(t.notes[i], u.notes[0])
	}
	return cmp.Or(order, byAge(x, y))
}

// first returns the earliest action, or check, or nil.
func (a *agenda) first(acts bool) (first *task) {
	for _, t := range a.tasks {
		if t.event.acts() == acts && (first == nil || a.compare(t, 0, first) < 0) {
			first = t
		}
	}
	return first
}

func (a *agenda) run() error {
	for len(a.tasks) > 0 {
		action, check := a.first(true), a.first(false)
		var err error
		switch {
		case action != nil && check != nil && a.removals.missesLinked:
			err = errTooManyRemovals()
		case action == nil || check != nil && a.compare(check, 0, action) < 0:
			err = a.checkAll(check, a.cut(check, action))
		default:
			action = a.ahead(action, check)
			err = a.actOn(action, a.cut(action, check))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ahead returns the action that has to come before t, or t itself. Check, unless nil, is the first one that waits.
func (a *agenda) ahead(t, check *task) *task {
	// A shard checks its own keys at the end of each action, where PostgreSQL would wait for them all.
	for i, due := 0, t; i < len(a.tasks); i++ {
		if u := a.tasks[i]; u.event == t.event && u.depth() > t.depth() && (check == nil || a.compare(u, 0, check) < 0) &&
			a.Catalog.AreLinked(t.crossing.From.Table, u.crossing.From.Table) && !a.checksBefore(due, u) && !a.checksBefore(t, u) {
			t, i = u, -1
		}
	}
	// Values that are given up must be gone from the children before others take them.
	earlier := t
	for _, u := range a.tasks {
		if u.crossing == t.crossing && u.event.acts() && (u.event == updated || t.event == updated) &&
			cmp.Or(cmp.Compare(u.wave, earlier.wave), cmp.Compare(u.event, earlier.event)) < 0 {
			earlier = u
		}
	}
	return earlier
}

// checksBefore reports whether PostgreSQL would check a key within shards that the action t sets off, before u takes its children.
func (a *agenda) checksBefore(t, u *task) bool {
	child, own := u.crossing.From.Table, actionOrigin(t, catalog.Delete)
	return t.event == deleted && t.crossing.OnDelete == "c" && slices.ContainsFunc(child.ForeignKeys, func(k catalog.ForeignKey) bool {
		if k.Acts(catalog.Delete) || k.Deferred || child.CrossingOf(k.Name) != nil {
			return false
		}
		path, reached := a.pathTo(own, k.Parent)
		return reached && cmp.Or(catalog.ComparePaths(path, u.path), cmp.Compare(k.OID, u.crossing.OID)) < 0
	})
}

// depth is higher for the action on a table than for that on one to which it refers, unless it brings new values.
func (t *task) depth() int {
	if t.event == updated && t.crossing.OnUpdate == "c" {
		return -t.crossing.Depth
	}
	return t.crossing.Depth
}

// cut takes the notes of a task that come before the next of another kind, and at least one.
func (a *agenda) cut(t, next *task) []note {
	n := 1
	for n < len(t.notes) && (next == nil || a.compare(t, n, next) < 0) {
		n++
	}
	if t.event == updated && n < len(t.notes) {
		n = t.withGivers(n)
	}
	taken := t.notes[:n]
	for _, done := range taken {
		a.size -= done.size()
	}
	if t.notes = t.notes[n:]; len(t.notes) == 0 {
		a.tasks = slices.DeleteFunc(a.tasks, func(u *task) bool { return u == t })
	}
	return taken
}

// withGivers moves up behind an update's first n notes those whose old values they take, and returns how many there are then.
// PostgreSQL must have changed those parents first. Their children would otherwise be mixed up with the takers'.
func (t *task) withGivers(n int) int {
	width := len(t.crossing.Columns)
	old := func(n note) string { return n.subject[:width].String() }
	if t.held == nil {
		t.held = map[string]bool{}
		for _, n := range t.notes {
			t.held[old(n)] = true
		}
	}
	for i := 0; i < n; i++ {
		delete(t.held, old(t.notes[i]))
		if value := t.notes[i].subject[width:].String(); t.held[value] {
			if at := slices.IndexFunc(t.notes[n:], func(n note) bool { return old(n) == value }); at >= 0 {
				giver := t.notes[n+at]
				copy(t.notes[n+1:], t.notes[n:n+at])
				t.notes[n], n = giver, n+1
			}
		}
	}
	return n
}

func (a *agenda) checkAll(t *task, notes []note) error {
	for some := range slices.Chunk(notes, maxSubjects) {
		if err := a.checkRemovals(t, some); err != nil {
			return err
		}
		some = slices.DeleteFunc(some, func(n note) bool { return n.child != nil })
		if err := a.check(t.crossing, t.event, subjectsOf(some)); err != nil {
			return err
		}
	}
	return nil
}

func (a *agenda) actOn(t *task, notes []note) error {
	x, action, size, subjects := t.crossing, t.crossing.OnDelete, maxSubjects, subjectsOf(notes)
	kind := catalog.Update
	if t.event == updated { // new values replace old ones all at once
		action, size = x.OnUpdate, len(subjects)
	} else if action == "c" {
		kind = catalog.Delete
	}
	for some := range slices.Chunk(subjects, size) {
		if err := a.act(x, t.event, some); err != nil {
			return err
		}
	}
	if t.event == deleted && a.removals.size > 0 {
		a.removals.noteAction(x, subjects, t.path)
	}
	if shards := a.Written(); len(shards) > 0 {
		if err := a.collect(shards, actionOrigin(t, kind)); err != nil {
			return err
		}
	}
	if action == "d" { // the default may be the very value that has gone
		return a.checkAll(t, notes)
	}
	return nil
}
