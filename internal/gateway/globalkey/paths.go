package globalkey

import (
	"slices"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog"
)

// A row's place in PostgreSQL's queue follows from the keys that have led to it. The schema usually leaves only one such path.
// Where it does not, shards note the deleted rows on the way; see catalog.Link.

// maxLinks is how far up those rows are followed. Beyond that a statement fails, if any of its checks depends on the order.
const maxLinks = 1000

// linkedRow is a deleted parent of a Link.
type linkedRow struct {
	deletedRow
	*origin
	step             int
	whole, byCascade bool
	// ownPath is that of its events, if known. It has been sought only once.
	ownPath       []uint32
	sought, known bool
}

// keepLinked reads a note whose subject is the number of the Link, whether a cascade has deleted the row, and then the row.
func (g *removals) keepLinked(n note, o *origin) error {
	i, err := strconv.Atoi(*n.subject[0])
	if err != nil || i < 0 || i >= len(n.crossing.Links) || len(n.subject) != 2+len(n.crossing.Links[i].Row.Columns) {
		return errMalformed
	}
	l := n.crossing.Links[i]
	row := &linkedRow{deletedRow: deletedRow{l.Row, n.subject[2:]}, origin: o, step: n.step, whole: l.Whole, byCascade: n.subject[1] != nil}
	switch side, s := row.values(l.ParentColumns); {
	case s == nil:
	case g.linkedSize > MaxHeld:
		g.missesLinked = true
	default:
		g.linked[identify(l.OID, side, s)], g.linkedSize = row, g.linkedSize+n.size()
	}
	return nil
}

// parentOf returns a row's deleted parent under a key, or nil if none was noted.
func (a *agenda) parentOf(row deletedRow, k catalog.ForeignKey) *linkedRow {
	side, s := row.values(k.Columns)
	if s == nil {
		return nil
	}
	_, k = a.Catalog.Declared(row.Table, k)
	return a.removals.linked[identify(k.OID, side, s)]
}

// pathOfParent is pathOf for that parent.
func (a *agenda) pathOfParent(row deletedRow, k catalog.ForeignKey, o *origin) ([]uint32, bool) {
	return a.pathOf(a.parentOf(row, k), o, maxLinks)
}

// pathOf returns the path by which a write and its shards' cascades have come to a row, if the notes tell. The row may be nil.
func (a *agenda) pathOf(row *linkedRow, o *origin, links int) (path []uint32, known bool) {
	switch {
	case row == nil || !row.whole || row.origin != o || a.removals.missesLinked:
		return nil, false
	case links == 0 || a.removals.linkedSize > MaxHeld:
		a.removals.missesLinked = true
		return nil, false
	case !row.byCascade:
		path = a.ownPath(o, row.step, catalog.Change{Table: row.Table.OID, Kinds: catalog.Delete})
		return path, path != nil
	case row.sought:
		return row.ownPath, row.known
	}
	row.sought = true
	for _, k := range row.Table.ForeignKeys {
		if !row.Table.CascadesWithin(k) {
			continue
		}
		if start, ok := a.pathOf(a.parentOf(row.deletedRow, k), o, links-1); ok {
			path, known = a.shorter(path, known, start, row.Table, k), true
		}
	}
	row.ownPath, row.known, a.removals.linkedSize = path, known, a.removals.linkedSize+4*len(path)
	return path, known
}

// shorter returns the earlier of a path, if that is known, and another that goes on by a key of r.
func (a *agenda) shorter(path []uint32, known bool, start []uint32, r *catalog.Relation, k catalog.ForeignKey) []uint32 {
	_, k = a.Catalog.Declared(r, k)
	if other := append(slices.Clip(start), k.OID); !known || catalog.ComparePaths(other, path) < 0 {
		return other
	}
	return path
}

// byPath parts a task of one write whose rows were reached in different ways.
func (a *agenda) byPath(t *task, o *origin) []*task {
	if len(a.removals.linked) == 0 || t.event == updated || t.event == refers {
		return []*task{t}
	}
	var tasks []*task
	for _, n := range t.notes {
		side := t.crossing.To
		if n.child != nil {
			side = n.child.crossing.From
		}
		path, known := a.pathOf(a.removals.linked[identify(t.crossing.OID, side, n.subject)], o, maxLinks)
		if !known {
			path = t.path
		}
		i := slices.IndexFunc(tasks, func(u *task) bool { return slices.Equal(u.path, path) })
		if i < 0 {
			part := *t
			part.path, part.notes = path, nil
			i, tasks = len(tasks), append(tasks, &part)
		}
		tasks[i].notes = append(tasks[i].notes, n)
	}
	return tasks
}

// pathFromAfar returns the earliest path by which an action so far leads to the deletion of a row's parent under k. It follows at most so many Links.
func (a *agenda) pathFromAfar(row deletedRow, k catalog.ForeignKey, links int) (path []uint32, reached bool) {
	if side, s := row.values(k.Columns); s != nil && row.Table.CrossingOf(k.Name) != nil {
		_, k = a.Catalog.Declared(row.Table, k)
		path, reached = a.removals.acted[identify(k.OID, side, s)]
		return path, reached
	}
	parent := a.parentOf(row, k)
	if parent == nil || links == 0 {
		return nil, false
	}
	for _, above := range parent.Table.ForeignKeys {
		if above.OnDelete != "c" {
			continue
		}
		if start, ok := a.pathFromAfar(parent.deletedRow, above, links-1); ok {
			path, reached = a.shorter(path, reached, start, parent.Table, above), true
		}
	}
	return path, reached
}
