package ddl

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/globalkey"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// shape is what sluice.shapes gives for an object. Rest covers a relation's restrictions and hidden triggers, and Core all else.
type shape struct {
	Relation   uint32
	Core, Rest string
}

// likeness is how far the shards agree on an object.
type likeness byte

const (
	unlike likeness = iota
	alikeAtCore
	allAlike
)

// comparison has shard 0's OIDs of the relations that were compared, and the names of all objects that differ.
type comparison struct {
	relations map[uint32]likeness
	differing []string
	// digest changes with any shard's shape of any of them.
	digest string
}

// compare takes relations' names, or nil for all objects.
func (m *mender) compare(among []string) (comparison, error) {
	var all []map[string]shape
	err := m.own.aside(m.options(), func(c *change) error {
		replies, err := c.send(c.all(), privileged("shapes", asJSON(among)))
		all = make([]map[string]shape, c.before.Shards)
		for shard := 0; shard < len(all) && err == nil; shard++ {
			err = json.Unmarshal([]byte(replies[0][shard].value()), &all[shard])
		}
		return err
	})
	if err != nil {
		return comparison{}, err
	}
	names, found := map[string]shape{}, comparison{relations: map[uint32]likeness{}}
	found.digest = fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, all)))
	for _, shapes := range all {
		maps.Copy(names, shapes)
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		l, own := allAlike, all[0][name]
		for _, shapes := range all {
			if shapes[name].Core != own.Core {
				l = unlike
			} else if shapes[name].Rest != own.Rest {
				l = min(l, alikeAtCore)
			}
		}
		if own.Relation != 0 {
			found.relations[own.Relation] = l
		}
		if l != allAlike {
			found.differing = append(found.differing, name)
		}
	}
	return found, nil
}

// having returns the relations that are at least so alike.
func (c comparison) having(l likeness) []uint32 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.relations)), func(oid uint32) bool { return c.relations[oid] < l })
}

// review makes alike what it can of the named relations, or of all objects, and marks the relations that stay different.
func (m *mender) review(among []string) error {
	if len(m.Lost) == 1 {
		return nil
	}
	if err := m.redoOnCopies(); err != nil {
		return err
	}
	found, err := m.compare(among)
	if err != nil {
		return err
	}
	if err := m.makeAlike(found); err != nil {
		return err
	}
	if found, err = m.compare(among); err != nil {
		return err
	}
	if err := m.mendRows(found); err != nil {
		return err
	}
	if found.differing != nil {
		slog.Error("a loss has left objects different between shards", "objects", found.differing)
	}
	return m.change(anew, func(c *change) error {
		keys := c.keysOf(found.isAstray)
		return c.do(first, privileged("mark_astray", asJSON(append([]string{}, keys...))))
	})
}

// makeAlike leaves what fails to the next comparison.
func (m *mender) makeAlike(found comparison) error {
	if err := m.tryAll((*change).deriveCode); err != nil {
		return err
	}
	// A key can go only after those that refer to it, and a partition's share only with its parent's.
	for _, work := range []func(*change, *catalog.Relation) error{(*change).giveUpRestrictions, (*change).giveUpRestrictions, (*change).deriveTriggers} {
		for _, oid := range found.having(alikeAtCore) {
			if found.relations[oid] == allAlike {
				continue
			}
			if _, err := m.try(oid, work); err != nil {
				return err
			}
		}
	}
	return m.tryAll(func(c *change) error {
		ids := append([]string{}, slices.Sorted(maps.Keys(c.after.TableKeys()))...)
		if err := c.do(c.all(), privileged("forget_other_keys", asJSON(ids))); err != nil {
			return err
		}
		return c.keepDerived()
	})
}

func (m *mender) tryAll(work func(*change) error) error {
	err := m.change(anew, work)
	if lasts(err) {
		slog.Error("cannot make Sluice's own objects anew after a loss", "error", err)
		return nil
	}
	return err
}

func (c comparison) isAstray(r *catalog.Relation) bool {
	if l, isCompared := c.relations[r.OID]; isCompared {
		return l != allAlike
	}
	return r.Astray
}

// try changes one relation. It logs an error that would come again, and reports false.
func (m *mender) try(oid uint32, work func(*change, *catalog.Relation) error) (bool, error) {
	var name string
	err := m.change(lockedTables, func(c *change) error {
		r := c.before.RelationByOID(oid)
		if r == nil {
			return nil
		}
		name = r.QualifiedName()
		return work(c, r)
	})
	if lasts(err) {
		slog.Error("cannot bring a table into step after a loss", "table", name, "error", err)
		return false, nil
	}
	if err != nil {
		return false, fmt.Errorf("table %s: %w", name, err)
	}
	return true, nil
}

// giveUpRestrictions drops the constraints and indexes that some shard lacks. Its rows may not meet them, so those commits are lost on all.
func (c *change) giveUpRestrictions(r *catalog.Relation) error {
	replies, err := c.send(c.all(), privileged("list_restrictions", r.QualifiedName()))
	if err != nil {
		return err
	}
	holders := map[string]int{}
	for _, found := range replies[0] {
		var names []string
		if err := json.Unmarshal([]byte(found.value()), &names); err != nil {
			return err
		}
		for _, name := range names {
			holders[name]++
		}
	}
	if maps.DeleteFunc(holders, func(_ string, n int) bool { return n == c.before.Shards }); len(holders) == 0 {
		return nil
	}
	names := slices.Sorted(maps.Keys(holders))
	slog.Error("giving up what a shard has lost, and could not make again", "table", r.QualifiedName(), "restrictions", names)
	return c.do(c.all(), privileged("give_up_restrictions", r.QualifiedName(), asJSON(names)))
}

// deriveCode and deriveTriggers are keepDerived for shards that need not have what shard 0 has.
func (c *change) deriveCode() error {
	var statements []shardwire.Statement
	for _, f := range c.after.UserFunctions() {
		if body, _ := f.Rebound(); body != "" {
			statements = append(statements, privileged("replace_body", f.Signature(), body))
		}
	}
	return c.do(c.all(), statements...)
}

func (c *change) deriveTriggers(r *catalog.Relation) error {
	statements := append(asStatements([]remaking{cuesFor(c.after, r)}), privileged("publish_anew", r.QualifiedName()))
	for _, k := range r.ForeignKeys {
		if x := r.CrossingOf(k.Name); x != nil {
			statements = append(statements, globalkey.WatchReference(x))
		} else if !k.Inherited {
			statements = append(statements, globalkey.UnwatchReference(r, k.Name))
		}
	}
	return c.do(c.all(), statements...)
}

// Readmit reviews the marked relations, if DDL has made one of them alike. It reports whether any is marked, and takes one caller at a time.
func (r *Runner) Readmit(ctx context.Context, cluster *shards.Cluster, clock *oracle.Client, loss Loss) (bool, error) {
	query := sql("SELECT oid::pg_catalog.regclass FROM sluice.astray JOIN pg_catalog.pg_class ON key = 'r' || oid")
	messages, _, err := cluster.ReadWithin(ctx, awayPatience, 0, shardwire.Request{Statements: []shardwire.Statement{query}})
	if err != nil {
		return true, err
	}
	rows, err := pgwire.Rows(messages)
	if err != nil || len(rows) == 0 {
		return err != nil, err
	}
	var names []string
	for _, row := range rows {
		names = append(names, string(row[0]))
	}
	return true, r.asMender(ctx, clock, loss, func(m *mender) error {
		// A review changes the schema, and so restarts clients. It is not repeated on the same tables.
		found, err := m.compare(names)
		if err != nil || len(found.having(alikeAtCore)) == 0 || found.digest == r.reviewed {
			return err
		}
		if err = m.review(names); err == nil {
			r.reviewed = found.digest
		}
		return err
	})
}
