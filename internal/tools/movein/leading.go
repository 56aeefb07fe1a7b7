package movein

import (
	"context"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// Once the cluster leads, roles can give their tables any code, which could undo SET ROLE. So each is read on a connection
// that has become its owner's for good. A view gets that role past its own policies, and past rights that it has given up.

// reading says how one of the cluster's relations is read. Open makes its View, if it needs one.
type reading struct{ Name, Spelled, Owner, View, Open string }

const readingsSQL = `SELECT name, oid::regclass::text, relowner::regrole::text, coalesce(view, ''), CASE WHEN view IS NULL THEN '' ELSE
		format('CREATE VIEW %s AS SELECT * FROM ONLY %s; GRANT USAGE ON SCHEMA sluice_import TO %s; ALTER VIEW %1$s OWNER TO %4$s; GRANT SELECT ON %1$s TO %3$s',
			view, name, relowner::regrole, CASE WHEN relforcerowsecurity THEN '` + reader + `' ELSE 'sluice' END) END
	FROM (SELECT c.*, ` + nameSQL + ` AS name, CASE WHEN relforcerowsecurity OR NOT has_table_privilege(relowner, c.oid, 'SELECT')
			OR NOT has_schema_privilege(relowner, relnamespace, 'USAGE') THEN 'sluice_import.whole_' || c.oid END AS view` + relationsSQL + ` AND relkind IN ('r', 'm')) r
	WHERE (view IS NOT NULL OR relowner <> 'sluice'::regrole) AND (relkind = 'm' OR name = ANY ($1))`

const closeSQL = "SELECT 'DROP VIEW ' || oid::regclass FROM pg_class WHERE relnamespace = 'sluice_import'::regnamespace AND relname ~ '^whole_'"

// readingAsOwners does work during which the cluster's side reads so.
func (j *job) readingAsOwners(ctx context.Context, work func() error) error {
	dropViews := func() error {
		drops, err := j.cluster.qualified(ctx, closeSQL)
		return errors.Join(err, j.cluster.write(ctx, drops...))
	}
	if err := dropViews(); err != nil { // of a command that died
		return err
	}
	readings, err := collect(ctx, j.cluster, pgx.RowToStructByPos[reading], readingsSQL, names(j.state.Tables))
	j.cluster.readings = map[string]reading{}
	for _, r := range readings {
		if j.cluster.readings[r.Name], j.cluster.readings[r.Spelled] = r, r; err == nil && r.Open != "" {
			err = j.cluster.write(ctx, r.Open)
		}
	}
	if err == nil {
		err = work()
	}
	return errors.Join(err, dropViews())
}

// readAsOwner is read for a cluster that leads.
func (s side) readAsOwner(ctx context.Context, relation, query string, work func(side, string) error) error {
	r, isOthers := s.readings[relation]
	if !isOthers {
		return s.onUsersPath(ctx, func() error { return work(s, query) })
	}
	owner, err := s.again(ctx)
	if err != nil {
		return err
	}
	defer owner.close()
	begin := "BEGIN READ ONLY"
	if s.snapshot != "" {
		begin = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT " + sqltext.Literal(s.snapshot)
	}
	if r.View != "" {
		query = strings.Replace(query, " FROM ONLY "+relation+" ", " FROM "+r.View+" ", 1)
	}
	if err := owner.run(ctx, "SET search_path = "+s.path, "SET SESSION AUTHORIZATION "+r.Owner, begin); err != nil {
		return err
	}
	return work(owner, query)
}
