package ddl

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/globalkey"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// A concurrent build of a global key starts once every shard has its scaffold. One transaction makes the key Filling, from
// when writes keep its entries. Short ones then give the older rows theirs, and publishIndex ends that state.

// fillPages is how many of a shard's pages one transaction fills. Their rows are locked meanwhile.
const fillPages = 64

// fillKey does that, if the scaffold is a global key.
func (c *change) fillKey(table *catalog.Relation, scaffold catalog.Name, name string) error {
	var cat *catalog.Catalog
	err := c.onBehalf(txn.Options{Level: txn.ReadCommitted}, func(own *change) error {
		if err := own.markFilling(table.OID, scaffold.String(), name); err != nil {
			return err
		}
		// Later transactions need the catalog as committed. own.after would tell them that they have the schema's lock.
		changes, err := own.ask(privileged("lock_schema", own.since()))
		if err == nil {
			cat, err = own.before.Apply([]byte(changes.value()), false)
		}
		return err
	})
	if err != nil {
		return err
	}
	key := fillingKey(cat, table.OID)
	if key.GlobalKey == nil {
		return nil
	}
	if key.Table.ForcesPolicies {
		return sqlerr.Unsupported("Leave out CONCURRENTLY.", "a key without the shard key cannot be built concurrently while %s forces row security on its owner", table.Name)
	}
	for shard := range cat.Shards {
		if err := c.fillShard(cat, key, shard); err != nil {
			return err
		}
	}
	c.before, c.filled = cat, key.ID
	return nil
}

func fillingKey(cat *catalog.Catalog, table uint32) catalog.TableKey {
	for _, k := range cat.TableKeys() {
		if k.Filling && k.Table.OID == table {
			return k
		}
	}
	return catalog.TableKey{}
}

// markFilling makes a scaffold the table's only Filling key, under the name that it is to get. With no scaffold, it leaves none.
func (c *change) markFilling(table uint32, scaffold, name string) error {
	c.Tree = &pg.Node{Node: &pg.Node_IndexStmt{IndexStmt: new(pg.IndexStmt)}} // the reaper has no statement
	if err := c.lock(); err != nil {
		return err
	}
	if err := c.do(first, privileged("mark_filling", fmt.Sprint(table), scaffold, name)); err != nil {
		return err
	}
	return c.apply(single, nil, nil)
}

// fillShard goes through the pages that the table has now. Rows that are written later get their entries from the writer.
func (c *change) fillShard(cat *catalog.Catalog, key catalog.TableKey, shard int) error {
	var began globalkey.Extent
	for page := int64(0); page == 0 || page < began.Pages; page += fillPages {
		err := c.onBehalf(txn.Options{Level: txn.ReadCommitted, Role: c.Options.Role, Settings: c.Options.Settings}, func(own *change) error {
			own.shards = cat.Shards
			checker := globalkey.Checker{Catalog: cat, Building: true, Run: own.runParts}
			extent, err := checker.Fill(key, c.Path, shard, page, page+fillPages)
			if page == 0 {
				began = extent
			} else if err == nil && extent.File != began.File { // its rows have other places now
				return errIncomplete
			}
			return err
		})
		if err != nil && slices.Contains([]string{"42P01", "42703"}, sqlerr.From(err).Code) {
			return errIncomplete
		} else if err != nil {
			return err
		}
	}
	return nil
}

// stopFilling comes before a table's scaffolds are dropped. Until then such a key rejects rows.
func (c *change) stopFilling(ctx context.Context, table uint32) error {
	return c.aside(txn.Options{Level: txn.ReadCommitted, RetryTimeout: awayPatience}, func(own *change) error {
		defer context.AfterFunc(ctx, func() { own.Txn.Interrupt(context.Cause(ctx)) })()
		found, err := own.ask(privileged("is_filling", strconv.FormatUint(uint64(table), 10)))
		if err != nil || found.value() != "t" {
			return err
		}
		return own.markFilling(table, "", "")
	})
}
