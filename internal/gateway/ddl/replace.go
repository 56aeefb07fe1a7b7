package ddl

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/twin"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// This file has the transaction in which tables get another placement, and their rows from twins. For one that
// is a statement by itself, online.go has filled those beforehand.

// replacement is what a change knows of that.
type replacement struct {
	// replaces says that the statement may change tables' placements, and moves are theirs.
	replaces bool
	moves    []*twin.Move
	stage    stage
	// hurried is when the transaction began to ask for its tables' locks.
	hurried time.Time
	// reviewed is the revision of the schema that is known to work under the new placements.
	reviewed uint64
}

type stage byte

const (
	// allAtOnce is a call within a client's transaction.
	allAtOnce stage = iota
	// rehearsing ends once shard 0 has run the statement.
	rehearsing
	// switching has its twins filled already.
	switching
)

// lockedFollows is how many steps of a log the switch applies. With more to do it lets go of its tables, and catches up first.
const lockedFollows = 2

func errOvertaken() error {
	e := sqlerr.New("55006", "a split or other DDL has changed the table while its rows were being moved")
	e.Hint = "Nothing has moved. Run the statement again."
	return e
}

func placedAlike(old, r *catalog.Relation) bool {
	return r.Kind == old.Kind && r.KeyNumber == old.KeyNumber
}

// planMoves returns those of the tables that the statement has placed anew, by OID.
func (c *change) planMoves() (moves []*twin.Move, err error) {
	for _, r := range c.after.Relations() {
		if old := c.before.RelationByOID(r.OID); old != nil && !r.Partitioned && !placedAlike(old, r) {
			m, err := twin.Plan(old, c.after, c.Path)
			if err != nil {
				return nil, err
			}
			moves = append(moves, m)
		}
	}
	slices.SortFunc(moves, func(a, b *twin.Move) int { return cmp.Compare(a.Table.OID, b.Table.OID) })
	return moves, nil
}

// concerned returns the tables that a change of placements locks: those, and both ends of each foreign key whose triggers change.
// It also waits for children whose shards may have deferred a check, which would look for a parent's new rows under an older snapshot.
func concerned(before, after *catalog.Catalog) (tables []*catalog.Relation) {
	watch := func(r *catalog.Relation, key string) string {
		if x := r.CrossingOf(key); x != nil {
			return x.ID
		}
		return ""
	}
	moves := func(oid uint32) bool {
		old, r := before.RelationByOID(oid), after.RelationByOID(oid)
		return old != nil && r != nil && !placedAlike(old, r)
	}
	oids := map[uint32]bool{}
	for _, old := range before.Relations() {
		r := after.RelationByOID(old.OID)
		if r == nil {
			continue
		}
		if moves(r.OID) {
			oids[r.OID] = true
		}
		for _, k := range r.ForeignKeys {
			if watch(old, k.Name) != watch(r, k.Name) || k.Deferrable && watch(r, k.Name) == "" && moves(k.Parent) {
				oids[r.OID], oids[k.Parent] = true, true
			}
		}
	}
	for _, oid := range slices.Sorted(maps.Keys(oids)) {
		tables = append(tables, before.RelationByOID(oid))
	}
	return tables
}

// checkReplaced refuses a new placement for a table that a declared function uses, since nothing proves where that finds its rows.
func (c *change) checkReplaced(r *catalog.Relation) error {
	for _, f := range c.before.UserFunctions() {
		if f.Declared && (f.Footprint[r.OID]&^catalog.Refers != 0 || f.AnyTable) {
			return sqlerr.Unsupported("Drop the function and create it again, without create_distributed_function.",
				"cannot change the placement of %s, because the declared function %s relies on it", r.Name, f.Name)
		}
	}
	return nil
}

// replaceRows follows the statement on all shards, which has locked its tables.
func (c *change) replaceRows() error {
	if !c.replaces {
		return nil
	}
	moves, err := c.planMoves()
	switch {
	case err != nil:
		return err
	case c.stage == allAtOnce:
		c.moves = moves
		if err := c.reviewLocked(); err != nil {
			return err
		}
		if err := c.lockAhead(concerned(c.before, c.after)); err != nil {
			return err
		}
	case !slices.EqualFunc(c.moves, moves, (*twin.Move).Same):
		return errOvertaken()
	}
	var swaps []shardwire.Statement
	for _, m := range c.moves {
		if c.stage == allAtOnce {
			err = c.fillLocked(m)
		} else {
			err = c.followLocked(m)
		}
		if err != nil {
			return err
		}
		swaps = append(swaps, m.SwapRows())
	}
	if err := c.do(c.all(), swaps...); err != nil {
		return err
	}
	return c.describeAgain()
}

func (c *change) followLocked(m *twin.Move) error {
	for range lockedFollows {
		if more, err := m.Follow(c.sendTidily); !more || err != nil {
			return err
		}
	}
	return errBehind
}

// fillLocked makes and fills twins within the client's transaction.
func (c *change) fillLocked(m *twin.Move) error {
	// This fails if the table has deferred checks or an open cursor.
	if err := c.do(c.all(), sql("ALTER TABLE ONLY "+m.Table.QualifiedName()+" SET ACCESS METHOD heap"),
		privileged("require_no_deferred_checks", m.Table.QualifiedName(), "true")); err != nil {
		return err
	}
	if err := c.seeAllRows(m.Table, c.all()); err != nil {
		return err
	}
	if err := c.do(c.all(), m.Make()); err != nil {
		return err
	}
	copyAll := func(run twin.Run) (bool, error) { return m.Copy(run, func() bool { return true }) }
	for _, step := range []twin.Step{m.IndexEarly, copyAll, m.Index, m.Verify} {
		for more := true; more; {
			var err error
			if more, err = step(c.sendTidily); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *change) sendTidily(parts []txn.Statement) ([][]byte, error) {
	messages, err := c.sendParts(parts)
	return messages, tidy(err, false)
}

// moveOf returns the move that makes a key's entries, or nil.
func (c *change) moveOf(k catalog.TableKey) *twin.Move {
	if i := slices.IndexFunc(c.moves, func(m *twin.Move) bool { return m.HasKey(k.ID) }); i >= 0 {
		return c.moves[i]
	}
	return nil
}

// dropSwapped drops the twins, which have the old files by now. A commit keeps its locks while it
// removes files, so a statement that is a transaction by itself leaves that to a further one.
func (c *change) dropSwapped() error {
	if c.stage == switching {
		return nil
	}
	var drops []shardwire.Statement
	for _, m := range c.moves {
		drops = append(drops, twin.Drop(m.Table.OID))
	}
	return c.do(c.all(), drops...)
}
