package ddl

import (
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// installation is a CREATE EXTENSION or an ALTER EXTENSION ... UPDATE, as sluice.install_extension takes it.
type installation struct{ name, version, action, schema, tag string }

// installationOf returns nil for any other statement.
func installationOf(statement *pg.Node) (*installation, error) {
	var i installation
	var options []*pg.Node
	if s := statement.GetCreateExtensionStmt(); s != nil {
		i, options = installation{name: s.Extname, action: "create", tag: "CREATE EXTENSION"}, s.Options
	} else if s := statement.GetAlterExtensionStmt(); s != nil {
		i, options = installation{name: s.Extname, action: "update", tag: "ALTER EXTENSION"}, s.Options
	} else {
		return nil, nil
	}
	for at, n := range options {
		option := n.GetDefElem()
		if hasOption(options[:at], option.Defname) {
			return nil, sqlerr.New("42601", "conflicting or redundant options")
		}
		switch option.Defname {
		case "schema":
			i.schema = option.Arg.GetString_().GetSval()
		case "new_version":
			i.version = option.Arg.GetString_().GetSval()
		case "cascade":
			i.action = "cascade"
		}
	}
	return &i, nil
}

// install has the superuser install an extension that PostgreSQL does not trust, if the operator allows it. Any other is ordinary DDL.
func (c *change) install(i *installation) error {
	replies, err := c.lockThen(sql("SELECT pg_catalog.count(*), pg_catalog.current_schema() FROM sluice.untrusted_extensions($1, $2, $3)",
		i.name, i.version, strconv.FormatBool(i.action == "update")))
	if err != nil {
		return err
	}
	found := replies[0][0].row()
	if found[0] == "0" {
		return c.everywhere(single)
	}
	statements := []shardwire.Statement{privileged("install_extension", i.name, i.version, i.action, i.schema, found[1])}
	if err := c.apply(single, statements, statements); err != nil {
		return err
	}
	sums, err := c.send(c.all(), privileged("extensions_rows"))
	if err != nil {
		return err
	}
	if slices.ContainsFunc(sums[0], func(r reply) bool { return r.value() != sums[0][0].value() }) {
		return sqlerr.Unsupported("Have it store no random values or times, and insert those afterwards.", "the script of extension %s gives each shard other rows", i.name)
	}
	c.messages = noticesIn(c.messages)
	c.setTag(i.tag)
	return nil
}
