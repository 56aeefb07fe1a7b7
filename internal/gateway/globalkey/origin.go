package globalkey

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
)

// origin is a statement or an action, whose notes are taken together.
type origin struct {
	starts []start
	// stepped is Checker.Stepped. It is never set for an action.
	stepped bool
	// timed is that of its tasks.
	timed bool
	// deletions keeps what pathTo gives.
	deletions map[uint32]reach
	// checks are for the deleted children of its parents, and have yet to become tasks.
	checks []note
}

// start is one of an origin's writes, with the path of its own rows' events; see task.
type start struct {
	write catalog.Change
	path  []uint32
}

type reach struct {
	path    []uint32
	reached bool
}

// statementOrigin has the statement's own writes.
func (c *Checker) statementOrigin() *origin {
	o := &origin{stepped: c.Stepped}
	for i, write := range c.Targets {
		o.starts = append(o.starts, start{write, []uint32{uint32(i)}})
	}
	if o.starts == nil {
		o.starts = []start{{path: []uint32{0}}}
	}
	return o
}

// actionOrigin has the write of a task's action.
func actionOrigin(t *task, kinds catalog.Write) *origin {
	write := catalog.Change{Table: t.crossing.From.Table.OID, Kinds: kinds}
	return &origin{starts: []start{{write, append(slices.Clip(t.path), t.crossing.OID)}}}
}

// ownPath returns that of the rows of a step, which counts from 1, or else of the first write that is like cause. It is nil if there is none.
func (a *agenda) ownPath(o *origin, step int, cause catalog.Change) []uint32 {
	if o.stepped && step > 0 && step <= len(o.starts) {
		return o.starts[step-1].path
	}
	for _, s := range o.starts {
		if a.Catalog.Includes(s.write, cause) {
			return s.path
		}
	}
	return nil
}

// cascadePath returns the earliest by which shards' own actions lead from any of the writes to cause, or nil.
func (a *agenda) cascadePath(o *origin, cause catalog.Change) (path []uint32) {
	for _, s := range o.starts {
		if rest := a.Catalog.CascadeTo(s.write, cause); rest != nil {
			if whole := slices.Concat(s.path, rest); path == nil || catalog.ComparePaths(whole, path) < 0 {
				path = whole
			}
		}
	}
	return path
}

// pathOfCause returns the path of a row that was noted during a step, or with 0 outside all of them. Late says that it was noted only when due.
func (a *agenda) pathOfCause(o *origin, step int, late bool, cause catalog.Change) (path []uint32, reached bool) {
	path = a.ownPath(o, step, cause)
	if path == nil || o.stepped && step == 0 && !late {
		if cascaded := a.cascadePath(o, cause); cascaded != nil {
			return cascaded, true
		}
	}
	if path == nil {
		return o.starts[0].path, false
	}
	return path, true
}

// pathTo returns the earliest path of the rows that an origin and its shards' cascades delete from a table, if they reach it.
func (a *agenda) pathTo(o *origin, table uint32) (path []uint32, reached bool) {
	r, known := o.deletions[table]
	if !known {
		if r.path, r.reached = a.pathOfCause(o, 0, true, catalog.Change{Table: table, Kinds: catalog.Delete}); o.deletions == nil {
			o.deletions = map[uint32]reach{}
		}
		o.deletions[table] = r
	}
	return r.path, r.reached
}
