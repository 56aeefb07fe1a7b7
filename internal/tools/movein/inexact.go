package movein

import (
	"cmp"
	"context"
	_ "embed"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/catalog"
)

//go:embed inexact.sql
var inexactSQL string

// part is a row of inexact.sql. Its query has a condition on the stored rows between Head and Tail.
type part struct{ Table, Column, Head, Tail string }

func (s side) inexactParts(ctx context.Context) ([]part, error) {
	return collect(ctx, s, pgx.RowToStructByPos[part], strings.Replace(inexactSQL, ":TABLES", "SELECT c.oid, "+nameSQL+" AS name"+relationsSQL+" AND relkind = 'r'", 1), catalog.ExactTypes)
}

// inexactValues has an obstacle for each column with values that would arrive changed. Logical decoding sends only
// a type's output, and a comparison of the sides goes by that too.
func (s side) inexactValues(ctx context.Context) ([]obstacle, error) {
	parts, err := s.inexactParts(ctx)
	if err != nil {
		return nil, err
	}
	return s.inexactAmong(ctx, parts, func(string) string { return "true" })
}

// inexactAmong looks at the rows of each table that meet a condition, unless that is empty.
func (s side) inexactAmong(ctx context.Context, parts []part, rows func(table string) string) (found []obstacle, err error) {
	for i := 0; i < len(parts) && err == nil; i++ {
		p := parts[i]
		var changed int64
		if condition := rows(p.Table); condition != "" {
			err = s.read(ctx, p.Table, p.Head+condition+p.Tail, func(s side, query string) error { return s.QueryRow(ctx, query).Scan(&changed) })
		}
		if name := "values of " + p.Column; changed > 0 {
			found = append(found, obstacle{name, "some " + name + " print with less than is stored, and would arrive so, as from a dump"})
		}
	}
	return slices.Compact(found), err
}

// watchValues returns a function that is checkValues for the rows which the follower has written since its last call.
func (j *job) watchValues(ctx context.Context, f *follower) (check func(context.Context) error, err error) {
	parts, err := f.leader.inexactParts(ctx)
	parts = slices.DeleteFunc(parts, func(p part) bool { return slices.Contains(j.state.Script.Accepted, "values of "+p.Column) })
	for _, p := range parts {
		f.batch.Watch(p.Table)
	}
	return func(ctx context.Context) error {
		written := f.batch.Written()
		obstacles, err := f.leader.inexactAmong(ctx, parts, func(table string) string { return written[table].SQL() })
		return cmp.Or(err, j.refuse(obstacles))
	}, err
}

// checkValues fails for such a column, unless it has been accepted.
func (j *job) checkValues(ctx context.Context, leader side) error {
	obstacles, err := leader.inexactValues(ctx)
	if err != nil {
		return err
	}
	return j.refuse(obstacles)
}
