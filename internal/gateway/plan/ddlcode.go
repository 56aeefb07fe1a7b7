package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// ddlWithCode is for DDL that may call functions or fire triggers. Like a query, it is refused if the session could not follow their settings.
func (s source) ddlWithCode(node *pg.Node) (*DDL, error) {
	calls, sets := s.traits(node), DefinitionSets(s.catalog, s.path, node)
	if node.GetCreateStmt() == nil && node.GetAlterTableStmt() == nil {
		u := s.catalog.Analyze(s.sql)
		sets = catalog.AddSettings(u.Sets, calls.sets)
		calls.effects.Add(u.Effects)
	}
	return &DDL{Tree: node, Sets: sets, textUse: textUse(calls.effects)}, checkSettings(sets)
}

// DefinitionSets returns the settings that CREATE TABLE or ALTER TABLE may change, by the expressions that it computes.
func DefinitionSets(cat *catalog.Catalog, path catalog.Path, node *pg.Node) []catalog.Setting {
	s, alter := source{catalog: cat, path: path}, node.GetAlterTableStmt()
	sets := s.expressionSets(node.GetCreateStmt().GetPartbound())
	for _, cmd := range alter.GetCmds() {
		sets = catalog.AddSettings(sets, s.commandSets(alter.Relation, cmd.GetAlterTableCmd()))
	}
	return sets
}

// OnlyStores reports whether a part of ALTER TABLE stores an expression without computing it.
func OnlyStores(cmd *pg.AlterTableCmd) bool {
	return cmd.GetSubtype() == pg.AlterTableType_AT_ColumnDefault || cmd.GetDef().GetConstraint().GetSkipValidation()
}

// commandSets returns the settings that a part of ALTER TABLE may change. Code that it only stores does not count.
func (s source) commandSets(table *pg.RangeVar, cmd *pg.AlterTableCmd) []catalog.Setting {
	if OnlyStores(cmd) {
		return nil
	}
	sets := s.expressionSets(cmd)
	switch cmd.GetSubtype() {
	case pg.AlterTableType_AT_AddColumn:
		domain := s.catalog.TypeByOID(s.typeNamed(tree.Name(cmd.Def.GetColumnDef().GetTypeName().GetNames())))
		if domain != nil && domain.Default != "" {
			return catalog.AddSettings(sets, s.catalog.Analyze(domain.Default).Sets)
		}
	case pg.AlterTableType_AT_ValidateConstraint, pg.AlterTableType_AT_AlterColumnType:
		if r := s.catalog.Relation(s.path, table.GetSchemaname(), table.GetRelname()); r != nil { // its checks run again
			return catalog.AddSettings(sets, s.catalog.AnalyzeUse(r, catalog.Writes, catalog.Insert).Sets)
		}
	}
	return sets
}

// expressionSets returns the settings that the expressions in a definition may change, by set_config itself too.
func (s source) expressionSets(definition proto.Message) []catalog.Setting {
	sets := s.traits(definition).sets
	tree.Walk(definition, func(n *pg.Node) bool {
		if tree.Builtin(n) == "set_config" {
			call, _ := tree.Print(tree.Node(tree.Select("SELECT $1", tree.Clone(n)))) // it has just been parsed
			sets = catalog.AddSettings(sets, s.catalog.Analyze(call).Sets)
		}
		return true
	})
	return sets
}
