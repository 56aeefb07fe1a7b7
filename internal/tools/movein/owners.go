package movein

import (
	"context"
	_ "embed"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/tools/movein/apply"
)

// Writing a table runs its owner's code, so the import does that with the owner's rights. See journal/bugs/import-writes-with-its-own-rights.md.

// trustsCode is the name of the obstacle that has it use its own.
const trustsCode = "code"

// While this function exists, the cluster refuses code that could undo SET ROLE, and other roles' DDL.
const (
	markSQL   = "CREATE SCHEMA IF NOT EXISTS sluice_import; CREATE FUNCTION sluice_import.acts_for_owners() RETURNS void LANGUAGE sql AS ''"
	unmarkSQL = "DROP FUNCTION IF EXISTS sluice_import.acts_for_owners"
)

//go:embed owners.sql
var codedSQL string

// coded is a row of owners.sql.
type coded struct {
	Name, Spelled, Owner, Role string
	Able                       bool
}

func (j *job) trusts() bool { return slices.Contains(j.state.Script.Accepted, trustsCode) }

func (j *job) codedRelations(ctx context.Context) ([]coded, error) {
	if j.trusts() {
		return nil, nil
	}
	return collect(ctx, j.old, pgx.RowToStructByPos[coded], strings.NewReplacer(":NAME", nameSQL, ":RELATIONS", relationsSQL).Replace(codedSQL))
}

// closedKeysSQL finds the schemas that a deletion must name, for its key's types and operators, and that the table's owner may not use.
const closedKeysSQL = `SELECT DISTINCT '` + trustsCode + `', format('%s may not use the schema %s, which it needs in order to find rows of its %s: grant it USAGE', relowner::regrole, schema::regnamespace, t.oid::regclass)
	FROM (SELECT c.*` + relationsSQL + ` AND relkind = 'r' AND relowner IN (SELECT oid FROM pg_roles WHERE NOT rolsuper)) t
		LEFT JOIN pg_index ON indrelid = t.oid AND indimmediate AND CASE relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END, LATERAL (
		SELECT typnamespace FROM pg_attribute JOIN pg_type y ON y.oid = atttypid WHERE attrelid = t.oid AND attnum > 0 AND coalesce(attnum = ANY (indkey[:indnkeyatts - 1]), true)
		UNION SELECT opcnamespace FROM pg_opclass WHERE oid = ANY (indclass)) AS needed (schema)
	WHERE NOT has_schema_privilege(relowner, schema, 'USAGE') ORDER BY 2`

// unableOwners has an obstacle for each relation whose owner lacks a right that acting for it takes.
func (j *job) unableOwners(ctx context.Context) ([]obstacle, error) {
	found, err1 := collect(ctx, j.old, pgx.RowToStructByPos[obstacle], closedKeysSQL)
	relations, err2 := j.codedRelations(ctx)
	for _, r := range relations {
		if !r.Able {
			found = append(found, obstacle{trustsCode, r.Owner + " may not read, fill and empty its own " + r.Spelled + ", whose code would run with the import's rights"})
		}
	}
	return found, errors.Join(err1, err2)
}

// acting is what a script needs in order to act for owners. It is empty if the import uses its own rights.
type acting struct {
	mark []string
	// owners has those of the coded relations, by both their names, and roles their plain names.
	owners map[string]string
	roles  []string
	// signs are those of signs.sql.
	signs []string
}

const tenantsSQL = `SELECT 'any' FROM pg_shdepend JOIN pg_database d ON d.oid = dbid JOIN pg_roles r ON r.oid = refobjid WHERE datname = current_database()
	AND deptype = 'o' AND NOT rolsuper AND classid IN ('pg_class'::regclass, 'pg_proc'::regclass, 'pg_type'::regclass) LIMIT 1`

func (j *job) readActing(ctx context.Context) (a acting, err error) {
	tenants, err := j.old.qualified(ctx, tenantsSQL)
	if len(tenants) == 0 || j.trusts() {
		return a, err
	}
	relations, err1 := j.codedRelations(ctx)
	a.mark, a.owners = []string{markSQL}, map[string]string{}
	for _, r := range relations {
		a.owners[r.Name], a.owners[r.Spelled], a.roles = r.Owner, r.Owner, append(a.roles, r.Role)
	}
	a.signs, err = j.old.qualified(ctx, signsSQL)
	return a, errors.Join(err1, err)
}

// tenantsTables returns the owners of the tables that are no superuser's.
func (s side) tenantsTables(ctx context.Context) (owners map[string]string, err error) {
	type table struct{ Name, Owner string }
	tables, err := collect(ctx, s, pgx.RowToStructByPos[table], "SELECT "+nameSQL+", relowner::regrole::text"+relationsSQL+
		" AND relkind IN ('r', 'p', 'm') AND relowner IN (SELECT oid FROM pg_roles WHERE NOT rolsuper)")
	owners = map[string]string{}
	for _, t := range tables {
		owners[t.Name] = t.Owner
	}
	return owners, err
}

// actForOwners has the cluster's side do so from now on.
func (j *job) actForOwners() {
	if j.cluster.owners = j.state.Script.Owners; j.trusts() {
		j.cluster.owners = nil
	}
}

// asOwner does work on one of the cluster's relations.
func (s side) asOwner(ctx context.Context, relation string, work func() error) error {
	if s.owners[relation] == "" {
		return work()
	}
	return s.with(ctx, "SET ROLE "+s.owners[relation], "SET ROLE NONE", work)
}

// writer returns how changes reach a side's tables.
func (j *job) writer(ctx context.Context, s side) (apply.Writer, error) {
	if !s.isOld || j.trusts() {
		return ownersWriter{s}, nil
	}
	owners, err := s.tenantsTables(ctx)
	return apply.NewRestricted(s.Conn, s.writingPath(), owners), err
}

type ownersWriter struct{ side }

func (w ownersWriter) Delete(ctx context.Context, t *apply.Table, d apply.Deletion) (rows [][][]byte, err error) {
	err = w.asOwner(ctx, t.Name, func() (err error) {
		rows, err = apply.Direct{Conn: w.Conn}.Delete(ctx, t, d)
		return err
	})
	return rows, err
}

func (w ownersWriter) Insert(ctx context.Context, t *apply.Table, rows [][][]byte) error {
	return w.asOwner(ctx, t.Name, func() error { return apply.Direct{Conn: w.Conn}.Insert(ctx, t, rows) })
}
