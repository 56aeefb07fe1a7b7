package movein

import (
	"context"
	_ "embed"
	"errors"
	"regexp"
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
	Name, Spelled, Owner string
	Able                 bool
	Needs                []string
}

func (j *job) trusts() bool { return slices.Contains(j.state.Script.Accepted, trustsCode) }

func (j *job) codedRelations(ctx context.Context) ([]coded, error) {
	if j.trusts() {
		return nil, nil
	}
	return collect(ctx, j.old, pgx.RowToStructByPos[coded], strings.NewReplacer(":NAME", nameSQL, ":RELATIONS", relationsSQL).Replace(codedSQL))
}

// unableOwners has an obstacle for each of them whose owner lacks a right.
func (j *job) unableOwners(ctx context.Context) (found []obstacle, err error) {
	relations, err := j.codedRelations(ctx)
	for _, r := range relations {
		if !r.Able {
			found = append(found, obstacle{trustsCode, r.Owner + " may not read, fill and empty its own " + r.Spelled + ", whose code would run with the import's rights"})
		}
	}
	return found, err
}

// acting is what a script needs in order to act for owners.
type acting struct {
	// owners has those of the coded relations, by both their names.
	owners             map[string]string
	mark, lend, regain []string
}

func (j *job) readActing(ctx context.Context) (a acting, err error) {
	relations, err1 := j.codedRelations(ctx)
	others, err2 := j.old.tenantsTables(ctx)
	if len(others) > 0 && !j.trusts() {
		a.mark = []string{markSQL}
	}
	a.owners = map[string]string{}
	for _, r := range relations {
		a.owners[r.Name], a.owners[r.Spelled] = r.Owner, r.Owner
		for _, right := range r.Needs {
			if grant := "GRANT " + right + " TO " + r.Owner; !slices.Contains(a.lend, grant) {
				a.lend, a.regain = append(a.lend, grant), append(a.regain, "REVOKE "+right+" FROM "+r.Owner)
			}
		}
	}
	return a, errors.Join(err1, err2)
}

// foreignKey matches a dump's, and finds its table.
var foreignKey = regexp.MustCompile(`^ALTER TABLE (?:ONLY )?((?:"[^"]*"|[^\s"])+)\s+ADD CONSTRAINT (?:"[^"]*"|[^\s"])+ FOREIGN KEY`)

// withKeys has owners add their foreign keys, whose first check is a query of whoever does so.
func (a acting) withKeys(statements []string) (all []string) {
	for _, statement := range statements {
		if m := foreignKey.FindStringSubmatch(statement); m != nil && a.owners[m[1]] != "" {
			all = append(all, "SET SESSION AUTHORIZATION "+a.owners[m[1]], statement, "RESET SESSION AUTHORIZATION")
		} else {
			all = append(all, statement)
		}
	}
	return all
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
