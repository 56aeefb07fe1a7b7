package routine

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// OnlyCreatesRoles reports whether code does nothing but look for roles and create them, without memberships.
func (c *Code) OnlyCreatesRoles() bool {
	words, _ := Words(c.body)
	isOther := func(t Table) bool {
		return t.Written || t.Schema != "" && t.Schema != "pg_catalog" || t.Name.Name != "pg_roles" && t.Name.Name != "pg_user"
	}
	doesMore := func(sql string) bool {
		create := Statement(sql).GetCreateRoleStmt()
		return create == nil || slices.ContainsFunc(create.Options, func(option *pg.Node) bool {
			return slices.Contains([]string{"addroleto", "rolemembers", "adminmembers"}, option.GetDefElem().GetDefname())
		})
	}
	return c.ddl != nil && c.Calls == nil && !slices.ContainsFunc(c.Tables, isOther) && !slices.ContainsFunc(c.ddl, doesMore) &&
		!slices.ContainsFunc(words, func(w Word) bool { return w.Is("execute") || w.Is("declare") })
}
