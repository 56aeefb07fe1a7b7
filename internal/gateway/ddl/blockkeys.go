package ddl

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Migrations add a foreign key in a DO block in order to pass over one that exists. The gateway checks its rows once the block has ended.

// postponeKeys returns a block's source with such keys as NOT VALID, and their tables. It leaves a block alone that deals with validity itself.
func (c *change) postponeKeys(source string) (_ string, children []*catalog.Relation, _ error) {
	var rewritten string
	copied := 0
	for t := sqltext.Scan(source, 0); t.Kind != sqltext.End; t = sqltext.Scan(source, t.End) {
		if t.Is(source, "valid") || t.Is(source, "validate") {
			return source, nil, nil
		}
		if !t.Is(source, "alter") || t.Start < copied {
			continue
		}
		text := sqltext.Split(source[t.Start:]).First.Text
		parsed, err := sqltext.Parse(text)
		if err != nil || len(parsed) != 1 || parsed[0].Stmt.GetAlterTableStmt() == nil {
			continue
		}
		own := &change{Statement: c.Statement, before: c.before}
		own.Tree = parsed[0].Stmt
		if own.uncheckKeys() == nil {
			continue
		}
		sql, err := tree.Print(own.Tree)
		if err != nil {
			return "", nil, err
		}
		rewritten, copied = rewritten+source[copied:t.Start]+sql, t.Start+len(text)
		children = append(children, c.relation(own.Tree.GetAlterTableStmt().Relation))
	}
	return rewritten + source[copied:], children, nil
}

// validateBlockKeys checks those that the block has added. It may have renamed them since, so it goes by all that are new.
func (c *change) validateBlockKeys(source string, children []*catalog.Relation) error {
	var added []childKey
	for _, r := range c.after.Relations() {
		i := slices.IndexFunc(children, func(child *catalog.Relation) bool { return child.OID == r.OID })
		for _, k := range r.ForeignKeys {
			if i >= 0 && k.NotValid && !slices.ContainsFunc(children[i].ForeignKeys, func(old catalog.ForeignKey) bool { return old.OID == k.OID }) {
				added = append(added, childKey{r.OID, k.Name})
			}
		}
	}
	if added == nil {
		return nil
	}
	err := c.settleKeys(added, nil, true)
	if err != nil && sqlerr.From(err).Code == "23503" && routine.Read(source).CatchesOrphans {
		return sqlerr.Unsupported("Add the key in a statement of its own.", "the block cannot catch that a row breaks a foreign key across shards")
	}
	return err
}
