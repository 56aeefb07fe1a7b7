package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// admit refuses every kind of statement that is not known to be right on all shards.
func admit(tree *pg.Node) error {
	if slices.ContainsFunc(tree.GetRuleStmt().GetActions(), func(n *pg.Node) bool { return n.GetNotifyStmt() != nil }) {
		return sqlerr.Unsupported("Call pg_notify from a trigger.", "NOTIFY in a rule is not supported")
	}
	switch n := tree.Node.(type) {
	case *pg.Node_AlterTableStmt:
		for _, cmd := range n.AlterTableStmt.Cmds {
			if cmd.GetAlterTableCmd().GetDef().GetPartitionCmd().GetConcurrent() {
				return sqlerr.Unsupported("Leave out CONCURRENTLY.", "DETACH PARTITION CONCURRENTLY is not supported")
			}
		}
		return nil
	case *pg.Node_CreateStmt, *pg.Node_IndexStmt, *pg.Node_ViewStmt, *pg.Node_CreateTableAsStmt, *pg.Node_RefreshMatViewStmt,
		*pg.Node_CreateSchemaStmt, *pg.Node_CreateSeqStmt, *pg.Node_AlterSeqStmt, *pg.Node_CreateStatsStmt, *pg.Node_AlterStatsStmt,
		*pg.Node_CreateTrigStmt, *pg.Node_RuleStmt, *pg.Node_CreatePolicyStmt, *pg.Node_AlterPolicyStmt, *pg.Node_CreatePublicationStmt, *pg.Node_AlterPublicationStmt,
		*pg.Node_DropStmt, *pg.Node_RenameStmt, *pg.Node_AlterObjectSchemaStmt, *pg.Node_AlterOwnerStmt, *pg.Node_CommentStmt, *pg.Node_SecLabelStmt:
		return nil
	case *pg.Node_CreateEnumStmt, *pg.Node_AlterEnumStmt, *pg.Node_CompositeTypeStmt, *pg.Node_CreateRangeStmt,
		*pg.Node_CreateDomainStmt, *pg.Node_AlterDomainStmt, *pg.Node_DefineStmt, *pg.Node_CreateCastStmt, *pg.Node_AlterCollationStmt,
		*pg.Node_CreateFunctionStmt, *pg.Node_AlterFunctionStmt, *pg.Node_AlterOperatorStmt,
		*pg.Node_AlterTsconfigurationStmt, *pg.Node_AlterTsdictionaryStmt, *pg.Node_CreateExtensionStmt, *pg.Node_AlterExtensionStmt:
		return nil
	case *pg.Node_CreateRoleStmt, *pg.Node_AlterRoleStmt, *pg.Node_AlterRoleSetStmt, *pg.Node_DropRoleStmt, *pg.Node_GrantRoleStmt, *pg.Node_AlterDatabaseSetStmt,
		*pg.Node_GrantStmt, *pg.Node_AlterDefaultPrivilegesStmt, *pg.Node_ReassignOwnedStmt, *pg.Node_DropOwnedStmt:
		return nil
	case *pg.Node_TruncateStmt, *pg.Node_LockStmt, *pg.Node_VacuumStmt, *pg.Node_ClusterStmt, *pg.Node_ReindexStmt,
		*pg.Node_DoStmt, *pg.Node_SelectStmt, *pg.Node_CallStmt:
		return nil
	case *pg.Node_CreatedbStmt, *pg.Node_DropdbStmt, *pg.Node_AlterDatabaseStmt:
		return sqlerr.Unsupported("Use schemas in place of databases.", "a cluster has one database, of which only the settings can be changed")
	}
	message := tree.ProtoReflect()
	kind := message.WhichOneof(message.Descriptor().Oneofs().Get(0)).Name()
	return sqlerr.Unsupported("It concerns a single server, or cannot be done on all shards at once. See docs/compatibility.md for what is refused.",
		"this statement (%s) is not supported", strings.ReplaceAll(strings.TrimSuffix(string(kind), "_stmt"), "_", " "))
}

// bareCommand names a statement that cannot run in a transaction block, and is empty for any other.
func bareCommand(tree *pg.Node) string {
	switch n := tree.Node.(type) {
	case *pg.Node_VacuumStmt:
		if n.VacuumStmt.IsVacuumcmd {
			return "VACUUM"
		}
	case *pg.Node_IndexStmt:
		if n.IndexStmt.Concurrent {
			return "CREATE INDEX CONCURRENTLY"
		}
	case *pg.Node_DropStmt:
		if n.DropStmt.Concurrent {
			return "DROP INDEX CONCURRENTLY"
		}
	case *pg.Node_SelectStmt:
		if slices.ContainsFunc(n.SelectStmt.TargetList, placesConcurrently) {
			return "create_distributed_table_concurrently"
		}
	case *pg.Node_ClusterStmt:
		if n.ClusterStmt.Relation == nil {
			return "CLUSTER"
		}
	case *pg.Node_ReindexStmt:
		if n.ReindexStmt.Relation == nil || hasOption(n.ReindexStmt.Params, "concurrently") {
			return "this form of REINDEX"
		}
	}
	return ""
}

func hasOption(options []*pg.Node, name string) bool {
	return slices.ContainsFunc(options, func(n *pg.Node) bool { return n.GetDefElem().GetDefname() == name })
}

// selectOf returns the SELECT of one expression as SQL.
func selectOf(expression *pg.Node) (string, error) {
	return tree.Print(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{
		TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(expression, -1)}, Op: pg.SetOperation_SETOP_NONE,
		LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT,
	}}})
}
