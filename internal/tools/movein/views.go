package movein

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/movein/apply"
)

// view is a materialized one. Its rows are in no stream, and need not be those that its query gives now.
type view struct {
	Name, Owner string
	OID         uint32
	Populated   bool
}

// refreshes counts those of the old server's materialized views.
func (s side) refreshes(ctx context.Context) (count int64, err error) {
	if s.isOld {
		err = s.QueryRow(ctx, "SELECT last_value + is_called::int FROM sluice_import.refreshes").Scan(&count)
	}
	return count, err
}

// carryViews gives the follower's materialized views the leader's rows. The old server can only refresh its own, so there a difference is an obstacle.
func (j *job) carryViews(ctx context.Context, w way) error {
	const viewsSQL = "SELECT c.oid::regclass::text, relowner::regrole::text, c.oid, relispopulated" + relationsSQL + " AND relkind = 'm' ORDER BY c.oid"
	leaders, err1 := collect(ctx, w.leader, pgx.RowToStructByPos[view], viewsSQL)
	followers, err2 := collect(ctx, w.follower, pgx.RowToStructByPos[view], viewsSQL)
	leftovers, err3 := j.cluster.texts(ctx, `SELECT format('DROP TABLE %s CASCADE', oid::regclass) FROM pg_class WHERE relnamespace = 'sluice_import'::regnamespace AND relname ~ '^staged_'`)
	if err := errors.Join(err1, err2, err3, j.cluster.write(ctx, leftovers...)); err != nil {
		return err
	}
	var obstacles []obstacle
	for _, v := range followers {
		i := slices.IndexFunc(leaders, func(l view) bool { return l.Name == v.Name })
		if i < 0 {
			continue
		}
		if equal, err := w.carryView(ctx, v, leaders[i].Populated); err != nil {
			return fmt.Errorf("fill %s: %w", v.Name, err)
		} else if !equal {
			obstacles = append(obstacles, obstacle{"rows of " + v.Name, "the materialized view " + v.Name + " has rows that the other side could not be given: refresh it"})
		}
	}
	return j.refuse(obstacles)
}

func (w way) carryView(ctx context.Context, v view, populated bool) (equal bool, err error) {
	refresh := "REFRESH MATERIALIZED VIEW " + v.Name
	compare := func() (bool, error) {
		leader, follower, err := w.sums(ctx, "v.*", v.Name)
		return leader == follower, err
	}
	switch {
	case !populated && v.Populated:
		return true, w.follower.write(ctx, refresh+" WITH NO DATA")
	case !populated:
		return true, nil
	case v.Populated:
		if equal, err := compare(); equal || err != nil {
			return equal, err
		}
	}
	if w.follower.isOld {
		// The view's query must find the database's own formats, and not the import's.
		config, err := configure(w.follower.config.ConnString(), oldSettings)
		if err != nil {
			return false, err
		}
		old, err := connect(ctx, config)
		if err != nil {
			return false, err
		}
		defer old.close()
		if err := old.run(ctx, "SET row_security = on", refresh); err != nil {
			return false, err
		}
		return compare()
	}
	fill := func() error { return w.follower.run(ctx, refresh) }
	// A gateway takes the view of this name for the materialized one's query, while it exists.
	staged, rows := fmt.Sprint("sluice_import.staged_", v.OID), fmt.Sprint("sluice_import.rows_of_", v.OID)
	err = w.follower.write(ctx, fmt.Sprintf("CREATE TABLE %s (LIKE %s); CREATE VIEW %s AS TABLE %[1]s; GRANT USAGE ON SCHEMA sluice_import TO %[4]s; GRANT SELECT ON %[3]s TO %[4]s",
		staged, v.Name, rows, v.Owner))
	if err == nil && w.follower.owners[v.Name] != "" {
		err = w.follower.write(ctx, "GRANT INSERT ON "+staged+" TO "+v.Owner)
	}
	if err == nil {
		_, err = w.copy(ctx, v.Name, "TABLE "+v.Name, &apply.Table{Name: staged})
	}
	if err == nil {
		err = w.follower.onUsersPath(ctx, fill)
	}
	if strings.HasPrefix(client.Code(err), "23") { // an outer join can give a value that its domain lets nobody store
		if err = w.follower.write(ctx, "DROP TABLE "+staged+" CASCADE"); err == nil {
			err = w.follower.onUsersPath(ctx, fill)
		}
		if err != nil {
			return false, err
		}
		return compare()
	}
	if err != nil {
		return false, err
	}
	// The old server's may have been refreshed again by now.
	given, err1 := w.follower.sum(ctx, "v.*", staged)
	taken, err2 := w.follower.sum(ctx, "v.*", v.Name)
	return given == taken, errors.Join(err1, err2, w.follower.write(ctx, "DROP TABLE "+staged+" CASCADE"))
}
