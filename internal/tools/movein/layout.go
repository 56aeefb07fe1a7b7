package movein

import (
	"context"
	"errors"
)

// The cluster's feed has no DDL, and the cluster has no event triggers. Yet DDL can change rows, as ALTER COLUMN ... USING does, or
// give them other names. So a comparison holds only while the catalog's rows that say what a table holds stay as they were.

var errMigrated = errors.New("a migration has changed the cluster's tables or types since they were compared")

// layoutSQL sums up those rows. A new version of one has another xmin. TRUNCATE, which the feed has, changes none.
const layoutSQL = `SELECT coalesce(sum(hashtextextended(part, 0)), 0)::text FROM (
	SELECT concat_ws(' ', t.oid, nspname, relname, attnum, a.xmin) FROM (SELECT c.oid, nspname, relname` + relationsSQL + ` AND relkind IN ('r', 'p', 'c')) t
		LEFT JOIN pg_attribute a ON attrelid = t.oid AND attnum > 0
	UNION ALL SELECT concat_ws(' ', oid, xmin) FROM pg_enum
	UNION ALL SELECT concat_ws(' ', r.oid, r.xmin, pubinsert, pubupdate, pubdelete, pubtruncate) FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid WHERE pubname = $1
) AS layout (part)`

// watchLayout comes before a comparison. The function that it returns fails if that no longer holds.
func (j *job) watchLayout(ctx context.Context, w way) (check func() error, err error) {
	read := func() (layout string, err error) {
		err = j.cluster.QueryRow(ctx, layoutSQL, j.name).Scan(&layout)
		return layout, err
	}
	before, err := read()
	for added := !w.leader.isOld; added && err == nil; {
		if added, err = j.republish(ctx); added && err == nil {
			before, err = read()
		}
	}
	return func() error {
		now, err := read()
		if err == nil && now != before {
			return errMigrated
		}
		return err
	}, err
}

// republish puts back in the cluster's publication the tables that a migration has made anew. The comparison shows whether they lack rows.
func (j *job) republish(ctx context.Context) (added bool, _ error) {
	statements, err := j.cluster.texts(ctx, `SELECT format('ALTER PUBLICATION %I ADD TABLE ONLY %s', $1::text, name) FROM unnest($2::text[]) name
		WHERE to_regclass(name) NOT IN (SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname = $1 UNION ALL SELECT 0)`, j.name, names(j.state.Tables))
	if err != nil {
		return false, err
	}
	return len(statements) > 0, j.cluster.write(ctx, statements...)
}
