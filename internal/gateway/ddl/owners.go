package ddl

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// withHelp returns the client's statement, with whatever stands in for the superuser that a dump or restore would need.
func (c *change) withHelp() (statements []shardwire.Statement, own int, err error) {
	if owner := c.newOwner(); owner != "" {
		lend := "lend_schemas"
		if c.Tree.GetAlterOwnerStmt().GetObjectType() == pg.ObjectType_OBJECT_PUBLICATION {
			lend = "lend_creation"
		}
		return []shardwire.Statement{privileged(lend, owner, "true"), c.own(), privileged(lend, owner, "false")}, 1, nil
	}
	// PostgreSQL leaves a setting that it does not know to a superuser.
	if strings.Contains(cmp.Or(c.Tree.GetAlterRoleSetStmt().GetSetstmt(), c.Tree.GetAlterDatabaseSetStmt().GetSetstmt()).GetName(), ".") {
		return []shardwire.Statement{sql("SELECT sluice.library_settings()"), c.own()}, 1, nil
	}
	create, alter := c.Tree.GetCreateRoleStmt(), c.Tree.GetAlterRoleStmt()
	options := slices.Concat(create.GetOptions(), alter.GetOptions())
	role := cmp.Or(create.GetRole(), alter.GetRole().GetRolename())
	if role == "" {
		return []shardwire.Statement{c.own()}, 0, nil
	}
	var help []shardwire.Statement
	for _, attribute := range []struct{ name, setter string }{{"bypassrls", "set_bypass"}, {"isreplication", "set_replication"}} {
		if at := slices.IndexFunc(options, func(n *pg.Node) bool { return n.GetDefElem().Defname == attribute.name }); at >= 0 {
			help = append(help, privileged(attribute.setter, role, strconv.FormatBool(options[at].GetDefElem().Arg.GetBoolean().GetBoolval())))
			options = slices.Delete(options, at, at+1)
		}
	}
	if others, found := withoutDefaultRole(options); found {
		help, options = append(help, privileged("join_default_role", role)), others
	}
	if help == nil {
		return []shardwire.Statement{c.own()}, 0, nil
	}
	rest, without := tree.Clone(c.Tree), c.own()
	if create != nil {
		rest.GetCreateRoleStmt().Options = options
	} else {
		rest.GetAlterRoleStmt().Options = options
	}
	without.SQL, err = tree.Print(rest)
	return append([]shardwire.Statement{without}, help...), 0, err
}

// withoutDefaultRole returns the options of CREATE ROLE with sluice taken out of IN ROLE, and whether it was there.
func withoutDefaultRole(options []*pg.Node) (others []*pg.Node, found bool) {
	isDefault := func(n *pg.Node) bool { return n.GetRoleSpec().GetRolename() == "sluice" }
	for _, option := range options {
		if def := option.GetDefElem(); def.Defname == "addroleto" && slices.ContainsFunc(def.Arg.GetList().GetItems(), isDefault) {
			option, found = tree.Clone(option), true
			list := option.GetDefElem().Arg.GetList()
			if list.Items = slices.DeleteFunc(list.Items, isDefault); len(list.Items) == 0 {
				continue
			}
		}
		others = append(others, option)
	}
	return others, found
}

// grantRoles runs GRANT or REVOKE of roles. What sluice.join_default_role has granted as the superuser, no other role can revoke.
func (c *change) grantRoles(s *pg.GrantRoleStmt) error {
	isDefault := func(n *pg.Node) bool { return n.GetAccessPriv().GetPrivName() == "sluice" }
	isKeyword := func(n *pg.Node) bool { return n.GetRoleSpec().GetRolename() == "" }
	if s.IsGrant || s.Opt != nil || s.Grantor != nil || !slices.ContainsFunc(s.GrantedRoles, isDefault) || slices.ContainsFunc(s.GranteeRoles, isKeyword) {
		return c.everywhere(roles)
	}
	var statements []shardwire.Statement
	for _, member := range s.GranteeRoles {
		statements = append(statements, privileged("leave_default_role", member.GetRoleSpec().Rolename))
	}
	rest := tree.Clone(c.Tree)
	others := rest.GetGrantRoleStmt()
	if others.GrantedRoles = slices.DeleteFunc(others.GrantedRoles, isDefault); len(others.GrantedRoles) > 0 {
		text, err := tree.Print(rest)
		if err != nil {
			return err
		}
		statements = append([]shardwire.Statement{sql(text)}, statements...)
	}
	if err := c.apply(roles, statements, statements); err != nil {
		return err
	}
	c.messages = noticesIn(c.messages)
	c.setTag("REVOKE ROLE")
	return nil
}

// newOwner returns the role to which the statement gives an object other than a schema.
func (c *change) newOwner() string {
	if cmds := c.commands(pg.AlterTableType_AT_ChangeOwner); cmds != nil {
		return cmds[0].Newowner.GetRolename()
	}
	if s := c.Tree.GetAlterOwnerStmt(); s.GetObjectType() != pg.ObjectType_OBJECT_SCHEMA {
		return s.GetNewowner().GetRolename()
	}
	return ""
}

// concernsLargeObject reports whether the statement is about a large object, which is on shard 0 alone.
func concernsLargeObject(n *pg.Node) bool {
	kinds := []pg.ObjectType{n.GetGrantStmt().GetObjtype(), n.GetAlterOwnerStmt().GetObjectType(), n.GetCommentStmt().GetObjtype()}
	return slices.Contains(kinds, pg.ObjectType_OBJECT_LARGEOBJECT)
}

// checkMonitor keeps the name sluice_monitor to the default role. Whoever gives it to a role can see every transaction's id.
func (c *change) checkMonitor() error {
	const name = "sluice_monitor"
	was, is := c.before.Role(name), c.after.Role(name)
	if is == nil || was != nil && was.OID == is.OID {
		return nil
	}
	allowed, err := c.ask(sql("SELECT pg_catalog.pg_has_role(pg_catalog.to_regrole('sluice'), 'USAGE')"))
	if err == nil && allowed.value() == "f" {
		return sqlerr.New("42501", "only a role with the rights of sluice may make the role %s", name)
	}
	return err
}
