package ddl

import (
	"maps"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/globalkey"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// keepGlobalKeys follows a statement on all shards. It drops the entries of the global
// keys that have gone, and makes those of the keys that are new or whose rows have changed unseen.
func (c *change) keepGlobalKeys() error {
	kept, err := c.passEntriesOn()
	if err != nil {
		return err
	}
	was, is := c.before.TableKeys(), c.after.TableKeys()
	var cleanup []shardwire.Statement
	for _, id := range slices.Sorted(maps.Keys(was)) {
		if _, stays := is[id]; !stays {
			cleanup = append(cleanup, globalkey.Forget(id))
		}
	}
	var emptied []string
	stale := map[uint32][]catalog.TableKey{}
	for _, id := range slices.Sorted(maps.Keys(is)) {
		switch k, old := is[id], was[id].GlobalKey; {
		case slices.Contains(kept, id), k.Violated && !c.reindexes(k):
		case !k.Built && old != nil && old.Built && c.Tree.GetTruncateStmt() != nil:
			emptied = append(emptied, id)
		case old != nil && old.Filling && !k.Filling && c.filled != id, !k.Built || c.mayHaveRewritten(k.Table) || c.relabels(k) || c.moveOf(k) != nil:
			stale[k.Table.OID] = append(stale[k.Table.OID], k)
		case old != nil && c.redefines(old, k.GlobalKey):
			c.narrow = false // as for any repair
			stale[k.Table.OID] = append(stale[k.Table.OID], k)
		case c.reindexes(k):
			if ok, err := c.canRebuild(k); err != nil {
				return err
			} else if ok {
				stale[k.Table.OID] = append(stale[k.Table.OID], k)
			}
		}
	}
	if emptied != nil {
		cleanup = append(cleanup, globalkey.Empty(emptied))
	}
	if len(cleanup)+len(stale) == 0 {
		return nil
	}
	if err := c.do(c.all(), cleanup...); err != nil {
		return err
	}
	for _, table := range slices.Sorted(maps.Keys(stale)) {
		if err := c.buildKeys(c.after.RelationByOID(table), stale[table]); err != nil {
			return err
		}
	}
	return c.describeAgain()
}

// rewrote reports whether the statement has made all of a table's rows anew, which fires no trigger.
func (c *change) rewrote(r *catalog.Relation) bool {
	return slices.ContainsFunc(c.notes.Commands, func(done command) bool {
		return slices.ContainsFunc(done.Tables, func(t filledTable) bool { return t.OID == r.OID && t.Rewritten })
	})
}

// mayHaveRewritten also covers the forms of ALTER TABLE that take no notes, such as SET EXPRESSION.
func (c *change) mayHaveRewritten(r *catalog.Relation) bool {
	old := c.before.RelationByOID(r.OID)
	return c.rewrote(r) || c.Tree.GetAlterTableStmt() != nil && old != nil && old.Storage != r.Storage
}

// reindexes reports whether the statement is a REINDEX that covers k, and may keep its writers out.
func (c *change) reindexes(k catalog.TableKey) bool {
	s := c.Tree.GetReindexStmt()
	if s == nil || hasOption(s.Params, "concurrently") || k.Filling {
		return false
	}
	switch s.Kind {
	case pg.ReindexObjectType_REINDEX_OBJECT_SCHEMA:
		return s.Name == k.Table.Schema
	case pg.ReindexObjectType_REINDEX_OBJECT_DATABASE:
		return true
	case pg.ReindexObjectType_REINDEX_OBJECT_SYSTEM:
		return false
	}
	for r := k.Table; r != nil; r = c.after.RelationByOID(r.Parent) {
		inSchema := s.Relation.Schemaname == r.Schema || s.Relation.Schemaname == "" && slices.Contains(c.Path, r.Schema)
		named := r.GlobalKey(s.Relation.Relname)
		if table := c.relation(s.Relation); table != nil && table.OID == r.OID || inSchema && named != nil && (r != k.Table || named.ID == k.ID) {
			return true
		}
	}
	return false
}

// canRebuild warns if REINDEX has to leave a key's entries as they are. PostgreSQL would refuse to alter its table, and not to reindex it.
func (c *change) canRebuild(k catalog.TableKey) (bool, error) {
	rewrites := c.mayMissRows(k.Table)
	if !rewrites && !k.Deferrable {
		return true, nil
	}
	replies, err := c.send(c.all(), privileged("can_alter", k.Table.QualifiedName(), strconv.FormatBool(rewrites)))
	if err != nil {
		return false, err
	}
	if slices.ContainsFunc(replies[0], func(r reply) bool { return r.value() != "t" }) {
		c.notify("WARNING", "01000", "Run REINDEX in a transaction of its own.", "the entries of the global key %s are not made anew", k.Name)
		return false, nil
	}
	return true, nil
}

// publishRebuilt is publish for a REINDEX. The shards' own indexes are new, and the entries follow.
func (c *change) publishRebuilt() error {
	if !slices.ContainsFunc(slices.Collect(maps.Values(c.after.TableKeys())), c.reindexes) {
		return c.publish()
	}
	return c.conclude(func(own *change) error {
		own.Path = c.Path
		return own.raiseVersion()
	})
}

// relabels reports whether the statement has renamed a value of an enum in k, whose entries go by the labels.
func (c *change) relabels(k catalog.TableKey) bool {
	return slices.ContainsFunc(k.Parts, func(p catalog.KeyPart) bool {
		was, is := c.before.TypeByOID(p.Enum), c.after.TypeByOID(p.Enum)
		return was != nil && is != nil && !keepsLabels(was, is)
	})
}

// redefines reports whether the statement has changed a function from which a key's entries were computed.
func (c *change) redefines(was, is *catalog.GlobalKey) bool {
	return !slices.EqualFunc(c.before.KeyFunctions(was), c.after.KeyFunctions(is), (*catalog.Function).ComputesAs)
}

func (c *change) buildKeys(r *catalog.Relation, keys []catalog.TableKey) error {
	var watches, notes []shardwire.Statement
	for _, k := range keys {
		watch, err := globalkey.Watch(k)
		if err != nil {
			return err
		}
		note, err := globalkey.NoteRows(k, c.Path)
		if err != nil {
			return err
		}
		if watches = append(watches, watch); c.moveOf(k) != nil {
			watches = append(watches, c.moveOf(k).SwapEntries(k.ID))
		} else if !k.Filling || c.before.TableKeys()[k.ID].GlobalKey != nil {
			notes = append(notes, note)
		}
	}
	replies, err := c.send(c.all(), watches...)
	if err != nil {
		return err
	}
	holders := slices.DeleteFunc(c.all(), func(shard int) bool { return replies[0][shard].value() == "0" })
	if len(holders) == 0 || notes == nil {
		return nil
	}
	if err := c.seeAllRows(r, holders); err != nil {
		return err
	}
	if err := c.do(holders, notes...); err != nil {
		return err
	}
	checker := globalkey.Checker{Catalog: c.after, Run: c.sendParts, Building: true}
	err = checker.Check(holders)
	if block := c.Tree.GetDoStmt(); err != nil && block != nil && sqlerr.From(err).Code == "23505" && routine.Read(tree.BlockSource(block)).CatchesDuplicates {
		return sqlerr.Unsupported("Make the index in a statement of its own.", "the block cannot catch that %s has duplicates on different shards", r.Name)
	}
	return err
}

func (c *change) mayMissRows(r *catalog.Relation) bool {
	moved := c.newlySpread(r) && c.after.Shards > 1 && !c.replaces
	return c.Options.Level == txn.RepeatableRead && c.Txn.TookSnapshot() && !moved && !c.rewrote(r)
}

// seeAllRows is adoptRows, where the transaction's snapshot may lack some.
func (c *change) seeAllRows(r *catalog.Relation, shards []int) error {
	if !c.mayMissRows(r) {
		return nil
	}
	c.narrow = false // as for any repair
	if err := c.do(c.all(), privileged("begin_change", string(single), "")); err != nil {
		return err
	}
	if err := c.adoptRows(r, shards); err != nil {
		return err
	}
	return c.do(c.all(), privileged("end_change"))
}

// sendParts is globalkey.Checker.Run.
func (c *change) sendParts(parts []txn.Statement) (messages [][]byte, err error) {
	for i, s := range parts {
		parts[i] = c.part(s.Statement, s.Shard, i > 0)
	}
	run, err := c.start(parts)
	if err != nil {
		return nil, err
	}
	return c.readAll(run, len(parts))
}

// readAll returns the messages of a run's parts, and closes it.
func (c *change) readAll(run *txn.Run, parts int) (messages [][]byte, err error) {
	defer run.Close()
	for i := range parts {
		r, err := c.shelf.read(run, i)
		if err != nil {
			return nil, err
		}
		messages = append(messages, r.messages)
	}
	return messages, run.Close()
}
