package ddl

import (
	"cmp"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// An import writes as a table's owner wherever that runs code. It takes that role by SET ROLE, which any code could undo,
// and it has chosen those tables beforehand. So until its switch, the schema must stay free of such code, and of others' changes.

// actsForOwners reports whether an import has left its mark for that.
func actsForOwners(cat *catalog.Catalog) bool {
	return slices.ContainsFunc(cat.Functions(nil, "sluice_import", "acts_for_owners"), func(f *catalog.Function) bool {
		owner := cat.RoleByOID(f.Owner)
		return owner != nil && owner.Name == "sluice"
	})
}

func (c *change) checkImport() error {
	if !actsForOwners(c.after) || c.Tree.GetRefreshMatViewStmt() != nil {
		return nil
	}
	if c.Options.Role != "sluice" {
		return sqlerr.New("25006", "only the role sluice may change the schema until the import has switched")
	}
	if code := cmp.Or(c.functionLeavingRole(), c.checkLeavingRole()); code != "" {
		return sqlerr.Unsupported("Review it, and begin the import with --accept code.", "%s may change a setting or run any SQL, and so could take the import's rights", code)
	}
	return nil
}

func escapesImport(e catalog.Effects, sets []catalog.Setting) bool {
	return mayLeaveRole(e, sets) || e.Unread || e.CallsAnything
}

func (c *change) functionLeavingRole() string {
	for _, f := range c.after.AttachedFunctions() {
		if f.Source != "" && escapesImport(f.Effects, f.Sets) {
			return "function " + f.Name
		}
	}
	if escapesImport(c.after.Hidden, nil) {
		return "the check of a domain"
	}
	return ""
}

func (c *change) checkLeavingRole() string {
	for _, r := range c.after.Relations() {
		if old := c.before.RelationByOID(r.OID); old != nil && slices.Equal(old.Checks, r.Checks) {
			continue
		}
		for _, check := range r.Checks {
			if u := c.after.Analyze(check); escapesImport(u.Effects, u.Sets) {
				return "a check of " + r.Name
			}
		}
	}
	return ""
}
