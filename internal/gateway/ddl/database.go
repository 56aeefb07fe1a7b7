package ddl

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// databaseLabel returns the call that restores the database's settings, if s is the label in which a dump keeps them.
func databaseLabel(s *pg.SecLabelStmt) (call shardwire.Statement, ok bool) {
	settings, ok := strings.CutPrefix(s.Label, "database settings ")
	return privileged("restore_database", settings), ok && s.Provider == "sluice" && s.Objtype == pg.ObjectType_OBJECT_SCHEMA
}
