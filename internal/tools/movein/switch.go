package movein

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/tools/follow"
)

// Writes are stopped once catching up takes less than closeEnough, or has ceased to get quicker.
const closeEnough = 300 * time.Millisecond

// handOver stops the leader's writes, and gives the follower all of them. It returns when they stopped. If it fails, they go on.
func (j *job) handOver(ctx context.Context, w way) (stopped time.Time, err error) {
	f, err := j.follow(ctx, w)
	if err != nil {
		return stopped, err
	}
	defer f.close()
	if j.Action == Back { // DDL on the cluster can change rows without a trace in the feed
		if err := j.compare(ctx, f); err != nil {
			return stopped, err
		}
	}
	j.say("catching up")
	for last := time.Duration(0); ; {
		began := time.Now()
		if err := f.catchUp(ctx); err != nil {
			return stopped, err
		}
		took := time.Since(began)
		if took < closeEnough || last != 0 && took >= last {
			break
		}
		last = took
	}
	stopped = time.Now()
	if err = w.leader.fence(ctx); err != nil {
		err = fmt.Errorf("stop the writes: %w", err)
	} else if err = f.catchUp(ctx); err == nil {
		err = copySequences(ctx, w)
	}
	return stopped, err
}

// letWrite undoes a fence, on a connection of its own, since the command may have been interrupted.
func letWrite(ctx context.Context, leader side) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
	defer cancel()
	s, err := connect(ctx, leader.config)
	if err == nil {
		defer s.close()
		err = s.unfence(ctx)
	}
	if err != nil {
		return fmt.Errorf("writes may stay stopped until the next sluice import: %w", err)
	}
	return nil
}

func copySequences(ctx context.Context, w way) error {
	reads, err := w.leader.texts(ctx, `SELECT format('SELECT format(''SELECT setval(%%L, %%s, %%L)'', %L, last_value, is_called) FROM %1$s', format('%I.%I', nspname, relname))`+
		relationsSQL+" AND relkind = 'S'")
	if err != nil || len(reads) == 0 {
		return err
	}
	results, err := w.leader.PgConn().Exec(ctx, strings.Join(reads, ";")).ReadAll()
	if err != nil {
		return err
	}
	var writes []string
	for _, r := range results {
		writes = append(writes, string(r.Rows[0][0]))
	}
	return w.follower.run(ctx, strings.Join(writes, ";"))
}

func (j *job) switchOver(ctx context.Context) error {
	roles, _, err := j.readRoles(ctx)
	if err == nil {
		err = j.cluster.dropSlot(ctx, j.name)
	}
	if err == nil {
		err = j.cluster.publish(ctx, j.name, j.state.Tables)
	}
	if err != nil {
		return err
	}
	if !slices.Equal(roles, j.state.Script.Roles) {
		j.say("left behind: changes of roles or settings since the copy")
	}
	var at follow.LSN
	stopped, err := j.handOver(ctx, way{j.old, j.cluster})
	if err == nil {
		err = j.cluster.QueryRow(ctx, "SELECT lsn::text FROM pg_create_logical_replication_slot($1, 'pgoutput')", j.name).Scan(&at)
	}
	if err == nil {
		err = j.old.run(ctx, setPosition(at))
	}
	if err != nil {
		return errors.Join(err, letWrite(ctx, j.old))
	}
	// If this fails it may have committed, so only the next run can tell whether the fence may go.
	if err := j.enter(ctx, switched, "SELECT sluice.suspend_triggers(false)"); err != nil {
		return err
	}
	j.say("writes were stopped for %v", time.Since(stopped).Round(time.Millisecond))
	return nil
}

func (j *job) switchBack(ctx context.Context) error {
	for _, s := range []side{j.cluster, j.old} {
		if tables, err := s.tables(ctx); err != nil {
			return err
		} else if !reflect.DeepEqual(tables, j.state.Tables) {
			return errors.New("tables or columns have changed since the switch, so it cannot be undone")
		}
	}
	stopped, err := j.handOver(ctx, way{j.cluster, j.old})
	if err != nil {
		return errors.Join(err, letWrite(ctx, j.cluster))
	}
	if err = j.enter(ctx, returning, ""); err == nil {
		j.say("writes were stopped for %v", time.Since(stopped).Round(time.Millisecond))
	}
	return err
}
