package movein

import (
	"context"
	_ "embed"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/catalog"
)

//go:embed inexact.sql
var inexactSQL string

// inexactValues has an obstacle for each column with values that would arrive changed. Logical decoding sends only
// a type's output, and a comparison of the sides goes by that too.
func (s side) inexactValues(ctx context.Context) (found []obstacle, err error) {
	type part struct{ Table, Column, Query string }
	parts, err := collect(ctx, s, pgx.RowToStructByPos[part], strings.Replace(inexactSQL, ":TABLES", "SELECT c.oid"+relationsSQL+" AND relkind = 'r'", 1), catalog.ExactTypes)
	for i := 0; i < len(parts) && err == nil; i++ {
		var changed int64
		err = s.read(ctx, parts[i].Table, parts[i].Query, func(query string) error { return s.QueryRow(ctx, query).Scan(&changed) })
		if name := "values of " + parts[i].Column; changed > 0 {
			found = append(found, obstacle{name, "some " + name + " print with less than is stored, and would arrive so, as from a dump"})
		}
	}
	return slices.Compact(found), err
}

// checkValues fails for such a column, unless it has been accepted.
func (j *job) checkValues(ctx context.Context, leader side) error {
	obstacles, err := leader.inexactValues(ctx)
	if err != nil {
		return err
	}
	return j.refuse(obstacles)
}
