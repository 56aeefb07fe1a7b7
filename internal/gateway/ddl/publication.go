package ddl

import (
	"bytes"
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

var publicationVerbs = map[pg.AlterPublicationAction]string{
	pg.AlterPublicationAction_AP_AddObjects: "ADD", pg.AlterPublicationAction_AP_SetObjects: "SET", pg.AlterPublicationAction_AP_DropObjects: "DROP",
}

// publishes reports whether a statement says what a publication has.
func publishes(n *pg.Node) bool {
	return n.GetCreatePublicationStmt() != nil || n.GetAlterPublicationStmt() != nil
}

// withWidening is withHelp for such a statement. PostgreSQL lets only a superuser publish all tables, or those of a schema.
func (c *change) withWidening() (statements []shardwire.Statement, err error) {
	rest := tree.Clone(c.Tree)
	create, alter := rest.GetCreatePublicationStmt(), rest.GetAlterPublicationStmt()
	var schemas []string
	var tables []*pg.Node
	for _, o := range slices.Concat(create.GetPubobjects(), alter.GetPubobjects()) {
		switch spec := o.GetPublicationObjSpec(); {
		case spec.Pubtable != nil:
			tables = append(tables, o)
		case spec.Name == "":
			return nil, sqlerr.Unsupported("Name the schema.", "a publication cannot have TABLES IN SCHEMA CURRENT_SCHEMA")
		default:
			schemas = append(schemas, spec.Name)
		}
	}
	if schemas == nil && !create.GetForAllTables() {
		return []shardwire.Statement{c.own()}, nil
	}
	name, verb, own := cmp.Or(create.GetPubname(), alter.GetPubname()), "ADD", c.own()
	switch {
	case create != nil:
		create.Pubobjects, create.ForAllTables = tables, false
	case tables == nil: // nothing is left of the statement but its tag
		return []shardwire.Statement{privileged("widen_publication", name, publicationVerbs[alter.Action], asJSON(schemas))}, nil
	default:
		if alter.Pubobjects = tables; alter.Action == pg.AlterPublicationAction_AP_DropObjects {
			verb = "DROP"
		}
	}
	own.SQL, err = tree.Print(rest)
	return []shardwire.Statement{own, privileged("widen_publication", name, verb, asJSON(schemas))}, err
}

// changePublication runs such a statement.
func (c *change) changePublication(k kind) error {
	statements, err := c.withWidening()
	if err == nil {
		err = c.apply(k, statements, statements)
	}
	if c.Tree.GetAlterPublicationStmt() != nil {
		c.setTag("ALTER PUBLICATION")
	}
	// The feed does not come from the WAL, so PostgreSQL's warning of its level is beside the point.
	var notices []byte
	for m, rest := pgwire.Cut(c.messages); m != nil; m, rest = pgwire.Cut(rest) {
		if isNotice(m) && !bytes.Contains(m, []byte("is insufficient to publish")) {
			notices = append(notices, m...)
		}
	}
	c.messages = notices
	return err
}

// unpublished runs a DELETE of Sluice's own.
func (c *change) unpublished(shards []int, deletion shardwire.Statement) error {
	return c.do(shards, privileged("mute_publications", "true"), deletion, privileged("mute_publications", "false"))
}
