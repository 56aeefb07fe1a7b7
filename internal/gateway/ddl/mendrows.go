package ddl

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// mendRows follows the loss of one shard's part of some commits. A relation that it cannot mend becomes unlike.
func (m *mender) mendRows(found comparison) error {
	cat := m.own.before
	if err := m.mendCopies(found, allAlike); err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(cat.TableKeys())) {
		if table := cat.TableKeys()[id].Table.OID; found.relations[table] == allAlike {
			if err := m.rebuildKey(table, id); err != nil {
				return err
			}
		}
	}
	for _, r := range cat.Relations() {
		for _, k := range r.ForeignKeys {
			parent := cat.RelationByOID(k.Parent)
			if parent == nil || found.isAstray(r) || found.isAstray(parent) || max(found.relations[r.OID], found.relations[k.Parent]) != allAlike {
				continue
			}
			// Any other key is within one shard, whose own commits were lost whole.
			if !r.Partitioned && !k.Unenforced && (r.CrossingOf(k.Name) != nil || parent.Kind == catalog.Reference && parent.Parent == 0) {
				if err := m.checkKey(r.OID, k); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (m *mender) mendCopies(found comparison, least likeness) error {
	for _, oid := range found.having(least) {
		if r := m.own.before.RelationByOID(oid); r == nil || r.Kind != catalog.Reference || r.Partitioned {
			continue
		}
		if ok, err := m.try(oid, func(c *change, r *catalog.Relation) error { return c.copyAnew(r, m.Sound) }); err != nil {
			return err
		} else if !ok {
			found.relations[oid] = unlike
		}
	}
	return nil
}

// copyAnew replaces all other copies of a reference table with one shard's, unless all are equal.
func (c *change) copyAnew(r *catalog.Relation, sound int) error {
	table := r.QualifiedName()
	c.route = &route{[]int{sound}, slices.Delete(c.all(), sound, sound+1)}
	if err := c.do(c.all(), sql("LOCK ONLY "+table+" IN EXCLUSIVE MODE"), privileged("begin_move"), privileged("quiet_table", table, "true")); err != nil {
		return err
	}
	_, row := c.listColumns(r.Columns)
	sums, err := c.send(c.all(), privileged("as_owner", table, fmt.Sprintf(
		`SELECT pg_catalog.sum(pg_catalog.hashtextextended(pg_catalog.concat(ROW(%s)) COLLATE pg_catalog."C", 0))::pg_catalog.text FROM ONLY %s`, row, table)))
	if err == nil && !alike(sums[0]) {
		if err = c.unpublished(c.route.to, asOwner(r, "DELETE FROM ONLY "+table)); err == nil {
			err = c.withStoredColumns(r, c.copyAsOwner)
		}
	}
	if err != nil {
		return err
	}
	return c.do(c.all(), privileged("wake_tables"), privileged("end_move"))
}

// rebuildKey makes a global key's entries anew. A row whose deletion was lost may conflict with a later one, and only the operator can choose.
func (m *mender) rebuildKey(table uint32, id string) error {
	ok, err := m.try(table, func(c *change, r *catalog.Relation) error {
		if k, stays := c.after.TableKeys()[id]; stays {
			return c.buildKeys(r, []catalog.TableKey{k})
		}
		return nil
	})
	if ok || err != nil {
		return err
	}
	return m.change(anew, func(c *change) error { return c.do(c.all(), privileged("mark_violated", id)) })
}

// checkKey makes a foreign key NOT VALID if a row has lost its parent. It still holds for later writes, and a dump restores.
func (m *mender) checkKey(child uint32, k catalog.ForeignKey) error {
	ok, err := m.try(child, func(c *change, r *catalog.Relation) error {
		// A shard that has redone the key has left its check to the gateway.
		valid, err := c.send(c.all(), sql("SELECT convalidated FROM pg_catalog.pg_constraint WHERE conrelid = $1::pg_catalog.regclass AND conname = $2", r.QualifiedName(), k.Name))
		if err != nil || !slices.ContainsFunc(valid[0], func(r reply) bool { return r.value() == "t" }) {
			return err
		}
		if r.CrossingOf(k.Name) != nil {
			err = c.validate(r, k.Name, false)
		} else {
			err = c.validateOnShards(r, k)
		}
		if err != nil {
			return err
		}
		return c.trustKeys(r, []string{k.Name})
	})
	if ok || err != nil {
		return err
	}
	slog.Error("a foreign key is NOT VALID after a loss", "key", k.Name)
	return m.change(anew, func(c *change) error { return c.distrustKeys([]childKey{{child, k.Name}}) })
}

// validateOnShards is validate for a key that refers to a reference table.
func (c *change) validateOnShards(r *catalog.Relation, k catalog.ForeignKey) error {
	equalities, err := c.ask(sql(equalitiesSQL, r.QualifiedName(), k.Name))
	if err != nil {
		return err
	}
	key := &pg.Constraint{FkAttrs: tree.Names(k.Columns...)}
	if k.MatchFull {
		key.FkMatchtype = "f"
	}
	query := violationsOf(key, equalities.value(), r, c.after.RelationByOID(k.Parent))
	orphans, err := c.send(c.all(), privileged("as_owner", r.QualifiedName(), fmt.Sprintf("SELECT (%s)::pg_catalog.text", query)))
	if err == nil && slices.ContainsFunc(orphans[0], func(r reply) bool { return r.value() != "" }) {
		return sqlerr.New("23503", `a row of "%s" violates foreign key constraint "%s"`, r.Name, k.Name)
	}
	return err
}
