package globalkey

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// A cascade within a shard runs with its write, and so may delete a child before a check across shards that PostgreSQL would run first.
// The shard notes such a child. If its parent has gone too, and that check comes before the cascade, the child still counts there.

// moment is when a row was noted.
type moment struct {
	*origin
	shard, step int
	turn        int64
}

// beside reports whether the turns of two moments can be compared.
func (m moment) beside(other moment) bool { return m.origin == other.origin && m.shard == other.shard }

// deletedRow is the values that a row had in some columns.
type deletedRow struct {
	catalog.KeySide
	row subject
}

// removal is a child that such a cascade has deleted.
type removal struct {
	moment
	deletedRow
	// crossing is the key of the row's own table, which may be a partition.
	crossing *catalog.Crossing
	// cascade has the columns by which it was found.
	cascade []string
}

// removals brings them together with their parents, in whichever order they are noted. Its maps go by identify.
type removals struct {
	origins []*origin
	parents map[uint64]moment
	// waiting has the children whose parents an action may yet delete.
	waiting map[uint64][]*removal
	// acted has the paths of the parents whose deletions' actions have run, and linked the deleted parents of each catalog.Link.
	acted            map[uint64][]uint32
	linked           map[uint64]*linkedRow
	size, linkedSize int
	// These say that some were not kept, for lack of room.
	missesParents, missesChildren, missesLinked bool
}

// begin comes before an origin's notes.
func (g *removals) begin(o *origin) {
	if g.origins == nil {
		g.parents, g.waiting, g.acted = map[uint64]moment{}, map[uint64][]*removal{}, map[uint64][]uint32{}
		g.linked = map[uint64]*linkedRow{}
	}
	g.origins = append(g.origins, o)
}

// parentSize is the bytes that are kept for a parent.
const parentSize = 40

// identify gives equal values of the key with that OID the same number, whichever side they are from.
func identify(key uint32, side catalog.KeySide, s subject) uint64 {
	text := binary.BigEndian.AppendUint32(nil, key)
	for i, c := range side.Columns {
		value, base := *s[i], c.Base
		if base.Modifier = -1; base.Caseless {
			value = strings.ToLower(value)
		}
		hash, ok := base.Hash(shardkey.Value{Data: []byte(value)})
		if !ok {
			hash = shardkey.Sum([]byte(value))
		}
		text = binary.BigEndian.AppendUint64(text, hash)
	}
	return maphash.Bytes(valueSeed, text)
}

// values returns some columns of the row. The subject is nil if one is NULL.
func (r deletedRow) values(names []string) (side catalog.KeySide, s subject) {
	all := r.Columns
	for _, name := range names {
		i := slices.IndexFunc(all, func(c *catalog.Column) bool { return c.Name == name })
		if i < 0 || r.row[i] == nil {
			return side, nil
		}
		side.Columns, s = append(side.Columns, all[i]), append(s, r.row[i])
	}
	return side, s
}

// matchRemovals takes the notes of removals out of some, and adds a check for each that still counts. Busy says that actions are to come.
func (a *agenda) matchRemovals(notes []note, o *origin, busy bool) ([]note, error) {
	g := &a.removals
	busy = busy || slices.ContainsFunc(notes, func(n note) bool { return n.event.acts() })
	for _, n := range notes {
		if n.event == unlinked {
			if err := g.keepLinked(n, o); err != nil {
				return nil, err
			}
		}
		if n.event != restricted && n.event != lost || !n.crossing.Overtaken {
			continue
		}
		if g.missesChildren {
			return nil, errTooManyRemovals()
		}
		id := identify(n.crossing.OID, n.crossing.To, n.subject)
		if g.size > MaxHeld && g.waiting[id] == nil {
			g.missesParents = true
		} else if _, known := g.parents[id]; !known {
			g.parents[id], g.size = moment{o, n.shard, n.step, n.turn}, g.size+parentSize
		}
	}
	for _, n := range notes {
		if n.event != removed {
			continue
		}
		if g.missesParents {
			return nil, errTooManyRemovals()
		}
		r, err := removalOf(n, o)
		if err != nil {
			return nil, err
		}
		id := identify(n.crossing.Declared.OID, n.crossing.From, r.row)
		switch parent, gone := g.parents[id]; {
		case gone:
			if err := a.checkInTurn(parent, r); err != nil {
				return nil, err
			}
		case !busy:
		case g.size > MaxHeld:
			g.missesChildren = true
		default:
			g.waiting[id], g.size = append(g.waiting[id], r), g.size+n.size()
		}
	}
	return slices.DeleteFunc(notes, func(n note) bool { return n.event >= unlinked || n.crossing.Inner }), nil
}

// matchWaiting follows the last of a write's notes.
func (a *agenda) matchWaiting() error {
	for id, children := range a.removals.waiting {
		if parent, gone := a.removals.parents[id]; gone {
			for _, r := range children {
				if err := a.checkInTurn(parent, r); err != nil {
					return err
				}
			}
			delete(a.removals.waiting, id)
		}
	}
	for _, o := range a.removals.origins {
		a.add(o.checks, o)
		o.checks = nil
	}
	return nil
}

func errTooManyRemovals() error {
	e := sqlerr.New(sqlerr.CodeLimit, "the statement's cascades have deleted too many rows, or too deep a tree of rows, that also refer to others across shards")
	e.Hint = "Delete fewer rows at a time."
	return e
}

// removalOf reads a note whose subject is the number of the cascade, and then the row.
func removalOf(n note, o *origin) (*removal, error) {
	noted := n.crossing.Overtaking
	if noted == nil || len(n.subject) != 1+len(noted.Row.Columns) {
		return nil, errMalformed
	}
	i, err := strconv.Atoi(*n.subject[0])
	if err != nil || i < 0 || i >= len(noted.Cascades) {
		return nil, errMalformed
	}
	return &removal{moment{o, n.shard, n.step, n.turn}, deletedRow{noted.Row, n.subject[1:]}, n.crossing, noted.Cascades[i]}, nil
}

// checkInTurn has the parent's check meet the child, unless the cascade comes first.
func (a *agenda) checkInTurn(parent moment, r *removal) error {
	x, child := r.crossing.Declared, r.crossing.From.Table
	if r.beside(parent) && (r.turn < parent.turn || x.Inner || x.Early && (a.Strays == nil || !a.Strays(r.shard))) {
		return nil
	}
	first := false
	for _, k := range child.ForeignKeys {
		if child.CascadesWithin(k) && slices.Equal(k.Columns, r.cascade) {
			order := a.compareCascade(parent, r, k)
			if a.removals.missesLinked {
				return errTooManyRemovals()
			} else if order > 0 {
				return nil
			}
			first = first || order < 0
		}
	}
	if first {
		n := note{event: eventFor(x.OnDelete, deleted), crossing: x, subject: r.row[:len(x.Columns)], shard: parent.shard, step: parent.step, turn: parent.turn, child: r}
		parent.checks, a.size = append(parent.checks, n), a.size+n.size()
	}
	return nil
}

// compareCascade is compare, for a parent's check and the cascade of k that may have deleted its child. It gives 0 if it cannot tell.
func (a *agenda) compareCascade(parent moment, r *removal, k catalog.ForeignKey) int {
	x := r.crossing.Declared
	checked, reachesCheck := a.pathTo(parent.origin, x.Parent)
	if parent.stepped {
		checked, reachesCheck = a.pathOfCause(parent.origin, parent.step, x.Deferrable, catalog.Change{Table: x.Parent, Kinds: catalog.Delete})
	}
	if path, known := a.pathOfParent(r.deletedRow, r.crossing.ForeignKey, parent.origin); known {
		checked = path
	}
	cascaded, reachesCascade := a.pathTo(r.origin, k.Parent)
	if path, known := a.pathOfParent(r.deletedRow, k, r.origin); known {
		cascaded = path
	}
	if (!reachesCheck || !reachesCascade) && (k.Parent != x.Parent || r.origin != parent.origin) {
		return 0
	}
	order := catalog.ComparePaths(checked, cascaded)
	if side, other := r.values(r.crossing.SameParent(k)); order == 0 && other != nil {
		order = byValue(r.row[:len(other)], other)
		if at := a.removals.parents[identify(x.OID, side, other)]; at.beside(parent) {
			order = cmp.Compare(parent.turn, at.turn)
		}
	}
	_, k = a.Catalog.Declared(r.crossing.From.Table, k)
	return cmp.Or(order, cmp.Compare(x.OID, k.OID))
}

// noteAction follows the action for these deleted parents, whose events have that path.
func (g *removals) noteAction(x *catalog.Crossing, subjects []subject, path []uint32) {
	for _, s := range subjects {
		g.acted[identify(x.OID, x.To, s)] = path
	}
}

// stillRefers reports whether the actions so far would have left a child as it was until its check, had the cascade not deleted it.
func (a *agenda) stillRefers(t *task, r *removal) bool {
	for _, k := range r.Table.ForeignKeys {
		if !k.Clears(r.crossing) {
			continue
		}
		// The parent's events come before the check only if their path is no longer.
		path, reached := a.pathFromAfar(r.deletedRow, k, len(t.path)-1)
		_, whole := a.Catalog.Declared(r.Table, k)
		if reached && (r.Table.CrossingOf(k.Name) != nil || cmp.Or(catalog.ComparePaths(path, t.path), cmp.Compare(whole.OID, t.crossing.OID)) < 0) {
			return false
		}
	}
	return true
}

// checkRemovals is Checker.check for those notes of a task that stand for deleted children.
func (a *agenda) checkRemovals(t *task, notes []note) (err error) {
	var subjects []subject
	for _, n := range notes {
		if n.child != nil && a.stillRefers(t, n.child) {
			subjects = append(subjects, n.subject)
		}
	}
	x, broken := t.crossing, positionsOf(subjects)
	if subjects != nil && t.event == lost {
		broken, err = a.withoutParent(x, search{cat: a.Catalog, in: x.To, of: x.From, subjects: subjects}, broken)
	}
	switch {
	case err != nil || len(broken) == 0:
		return err
	case a.removals.missesLinked:
		return errTooManyRemovals()
	}
	return a.orphaned(x, t.event, subjects[broken[0]])
}
