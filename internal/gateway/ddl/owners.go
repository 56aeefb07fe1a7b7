package ddl

import (
	"cmp"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// withHelp returns the client's statement, with whatever stands in for the superuser that a dump or restore would need.
func (c *change) withHelp() (statements []shardwire.Statement, own int, err error) {
	if owner := c.newOwner(); owner != "" {
		return []shardwire.Statement{privileged("lend_schemas", owner, "true"), c.own(), privileged("lend_schemas", owner, "false")}, 1, nil
	}
	create, alter := c.Tree.GetCreateRoleStmt(), c.Tree.GetAlterRoleStmt()
	options := slices.Concat(create.GetOptions(), alter.GetOptions())
	role := cmp.Or(create.GetRole(), alter.GetRole().GetRolename())
	at := slices.IndexFunc(options, func(n *pg.Node) bool { return n.GetDefElem().Defname == "bypassrls" })
	if at < 0 || role == "" {
		return []shardwire.Statement{c.own()}, 0, nil
	}
	bypass := options[at].GetDefElem().Arg.GetBoolean().GetBoolval()
	rest, without := tree.Clone(c.Tree), c.own()
	if options = slices.Delete(options, at, at+1); create != nil {
		rest.GetCreateRoleStmt().Options = options
	} else {
		rest.GetAlterRoleStmt().Options = options
	}
	without.SQL, err = tree.Deparse(rest)
	return []shardwire.Statement{without, privileged("set_bypass", role, strconv.FormatBool(bypass))}, 0, err
}

// newOwner returns the role to which the statement gives an object that lies in a schema.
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
