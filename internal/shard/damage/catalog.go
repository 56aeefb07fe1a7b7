package damage

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// judgeTime bounds the search for an excuse.
const judgeTime = time.Minute

// selectRelationFiles gives the current files of the catalogs that have none in pg_class.
const selectRelationFiles = `SELECT CASE WHEN relisshared THEN 'global' ELSE 'base/' || d.oid END || '/' ||
		coalesce(nullif(relfilenode, 0), pg_relation_filenode(c.oid))
	FROM pg_class c, pg_database d
	WHERE datname = current_database() AND relpersistence = 'p' AND (reltablespace = 0 OR relisshared)` + storedOnly

// storedOnly is needed because a table that a rule has made a view keeps its file's number, in PostgreSQL 15.
const storedOnly = ` AND relkind IN ('r', 'i', 'S', 't', 'm')`

// An index that is built concurrently is in the catalog while it is written ahead of the WAL.
const finishedOnly = ` AND c.oid NOT IN (SELECT indexrelid FROM pg_index WHERE NOT indisvalid)`

// Finished returns those of some files that belong to a logged and finished relation.
func Finished(ctx context.Context, server Server, names ...string) ([]string, error) {
	return listed(ctx, server, selectRelationFiles+finishedOnly, names...)
}

// listed returns those of some files that belong to a relation that a query lists.
func listed(ctx context.Context, server Server, selectFiles string, names ...string) (found []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, judgeTime)
	defer cancel()
	byDatabase := map[bool][]string{}
	for _, name := range names {
		clients := !strings.HasPrefix(name, "base/5/") // the number of postgres since 15
		byDatabase[clients] = append(byDatabase[clients], name)
	}
	for clients, names := range byDatabase {
		conn, err := server.Connect(ctx, clients)
		if conn != nil {
			names, err = amongRelations(ctx, conn, selectFiles, names)
			found = append(found, names...)
			_ = conn.Close(ctx)
		}
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// amongRelations leaves out the files of relations that a query does not list.
func amongRelations(ctx context.Context, conn *pgconn.PgConn, selectFiles string, names []string) ([]string, error) {
	result := conn.ExecParams(ctx, selectFiles, nil, nil, nil, nil).Read()
	relations := map[string]bool{}
	for _, row := range result.Rows {
		relations[string(row[0])] = true
	}
	return slices.DeleteFunc(names, func(name string) bool {
		relation, _, _ := strings.Cut(name, ".")
		return !relations[relation]
	}), result.Err
}
