package movein

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/tools/movein/apply"
)

// sum stands for all rows of a relation.
type sum struct {
	rows   int64
	hashes string
}

// sum calls the relation v.
func (s side) sum(ctx context.Context, columns, relation string) (all sum, err error) {
	const sumSQL = `SELECT pg_catalog.count(*), coalesce(pg_catalog.sum(pg_catalog.textcat('x', pg_catalog.left(pg_catalog.md5(
		pg_catalog.convert_to(ROW(%s)::pg_catalog.text, 'UTF8')), 16))::bit(64)::bigint), 0)::pg_catalog.text FROM ONLY %s v`
	err = s.read(ctx, relation, fmt.Sprintf(sumSQL, columns, relation), func(s side, query string) error {
		return s.QueryRow(ctx, query).Scan(&all.rows, &all.hashes)
	})
	return all, err
}

// sums reads both sides at once.
func (w way) sums(ctx context.Context, columns, relation string) (leader, follower sum, err error) {
	var other errgroup.Group
	other.Go(func() (err error) {
		follower, err = w.follower.sum(ctx, columns, relation)
		return err
	})
	leader, err = w.leader.sum(ctx, columns, relation)
	err = errors.Join(err, other.Wait())
	return leader, follower, err
}

// compare checks the objects, brings the follower exactly to a new snapshot of the leader, and then sums up each table on both.
func (j *job) compare(ctx context.Context, f *follower) error {
	if err := j.compareObjects(ctx); err != nil {
		return err
	}
	if err := j.checkValues(ctx, f.leader); err != nil {
		return err
	}
	if f.leader.isOld {
		if err := j.carryViews(ctx, f.way); err != nil {
			return err
		}
	}
	tables := j.state.Tables
	files, err := j.old.files(ctx, tables)
	if err != nil {
		return err
	}
	at, snapshot, done, err := j.moment(ctx, f)
	defer done()
	if err == nil {
		err = f.applyUpTo(ctx, at)
	}
	if err != nil {
		return err
	}
	nodes := map[string]uint32{}
	for i, t := range tables {
		nodes[t.Name] = files[i].Node
	}
	var differing, compared atomic.Int64
	err = inParallel(ctx, j.Jobs, f.way, snapshot, tables, func(ctx context.Context, w way, t apply.Table) error {
		leader, follower, err := w.sums(ctx, allColumns(t), t.Name)
		if compared.Add(leader.rows); err != nil || leader == follower {
			return err
		}
		if w.leader.isOld && leader.rows == 0 { // a later TRUNCATE hides rows from the snapshot, and will take them from the copy too
			if now, err := w.leader.files(ctx, []apply.Table{t}); err != nil || now[0].Node != nodes[t.Name] {
				return err
			}
		}
		if t.Generated != nil {
			if leader, follower, err := w.sums(ctx, t.List(), t.Name); err != nil {
				return err
			} else if leader == follower {
				name := "generated columns of " + strings.ReplaceAll(t.Name, `"`, "")
				if j.refuse([]obstacle{{name, "the " + name + " get other values on the cluster, as by another LC_CTYPE or a replaced function"}}) != nil {
					differing.Add(1)
				}
				return nil
			}
		}
		differing.Add(1)
		j.say("%s differs: it has %d rows, and its copy %d", t.Name, leader.rows, follower.rows)
		return nil
	})
	switch {
	case err != nil:
		return err
	case differing.Load() > 0:
		return fmt.Errorf("%d of %d tables differ", differing.Load(), len(tables))
	}
	j.say("both sides are equal, in %d rows of %d tables", compared.Load(), len(tables))
	return nil
}

func allColumns(t apply.Table) string {
	for _, name := range t.Generated {
		t.Columns = append(slices.Clip(t.Columns), apply.Column{Name: name})
	}
	return t.List()
}
