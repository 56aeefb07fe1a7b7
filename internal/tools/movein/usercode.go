package movein

import (
	"context"
	"errors"
	"fmt"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// The import has a superuser's rights on the old server, where any role may have left code for it to run.

// ownPath is that of the import's own SQL. In any other schema a user's overload could take the place of a built-in function.
const ownPath = "pg_catalog, pg_temp"

// pathSQL adds to the old database's schemas those of its extensions, whose operators its keys may need.
const pathSQL = `SELECT coalesce(string_agg(quote_ident(name), ', ' ORDER BY place), 'public') FROM (
	SELECT * FROM unnest($1::text[]) WITH ORDINALITY
	UNION SELECT nspname, NULL FROM pg_extension JOIN pg_namespace n ON n.oid = extnamespace WHERE nspname <> 'pg_catalog' AND nspname <> ALL ($1)) AS schemas (name, place)`

// leavePath notes the database's search path, and takes ownPath. It must be a connection's first use.
func (s *side) leavePath(ctx context.Context) error {
	var schemas []string
	err := s.QueryRow(ctx, "SELECT pg_catalog.current_schemas(false)").Scan(&schemas)
	if err == nil {
		err = s.run(ctx, "SET search_path = "+ownPath)
	}
	if err != nil {
		return err
	}
	return s.QueryRow(ctx, pathSQL, schemas).Scan(&s.path)
}

// writingPath is the users' path, on which no temporary type that their code has made can hide a built-in one.
func (s side) writingPath() string {
	if s.isOld {
		return s.path + ", pg_temp"
	}
	return s.path
}

// onUsersPath does work that runs users' code, which may name things without a schema. The work's own SQL must not.
func (s side) onUsersPath(ctx context.Context, work func() error) error {
	return s.with(ctx, "SET search_path = "+s.path, "SET search_path = "+ownPath, work)
}

// with does work between two statements that change the session.
func (s side) with(ctx context.Context, set, reset string, work func() error) error {
	if err := s.run(ctx, set); err != nil {
		return err
	}
	err := work()
	if s.PgConn().TxStatus() == 'E' { // the rollback will undo it
		return err
	}
	return errors.Join(err, s.run(ctx, reset))
}

// The view gives the function's owner all rows, whatever rights and policies it has left itself.
const readerSQL = `CREATE TEMP VIEW sluice_rows AS %s; GRANT SELECT ON pg_temp.sluice_rows TO PUBLIC;
	CREATE FUNCTION pg_temp.sluice_rows() RETURNS SETOF pg_temp.sluice_rows LANGUAGE sql SECURITY DEFINER SET search_path = %s AS 'TABLE pg_temp.sluice_rows';
	DO %s; SET TRANSACTION READ ONLY`

// read gives work a query with the rows of one on a user's relation. Planning that may run the code of the relation's indexes
// and statistics. So on the old server a function of its owner does it, and all that this code leaves behind is rolled back.
func (s side) read(ctx context.Context, relation, query string, work func(s side, query string) error) error {
	if s.readings != nil {
		return s.readAsOwner(ctx, relation, query, work)
	} else if !s.isOld {
		return s.onUsersPath(ctx, func() error { return s.asOwner(ctx, relation, func() error { return work(s, query) }) })
	}
	begin, undo := "BEGIN", "ROLLBACK"
	if s.PgConn().TxStatus() != 'I' {
		begin, undo = "SAVEPOINT reading", "ROLLBACK TO reading; RELEASE reading"
	}
	give := fmt.Sprintf("BEGIN EXECUTE 'ALTER FUNCTION pg_temp.sluice_rows OWNER TO ' || (SELECT relowner::regrole FROM pg_class WHERE oid = %s::regclass); END", sqltext.Literal(relation))
	err := s.run(ctx, begin+"; "+fmt.Sprintf(readerSQL, query, s.path, sqltext.Literal(give)))
	if err == nil {
		err = work(s, "SELECT (r).* FROM (SELECT pg_temp.sluice_rows() OFFSET 0) AS rows (r)")
	}
	return errors.Join(err, s.run(ctx, undo))
}
