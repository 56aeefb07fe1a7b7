package movein

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/follow"
)

// Writes are stopped once catching up takes less than closeEnough, or has ceased to get quicker.
const closeEnough = 300 * time.Millisecond

// handOver stops the leader's writes, and gives the follower all of them. It calls stopping just before it stops them. If it fails, the caller must let them go on.
//
// It proves both sides equal at one moment while writes go on. From there the stream has every change of rows but those of DDL, so that
// only DDL, objects, roles, materialized views, sequences and inexact values need another look once writes have stopped.
func (j *job) handOver(ctx context.Context, w way, stopping func()) error {
	if err := w.leader.unfence(ctx); err != nil { // after a command that died half way
		return err
	}
	// A refresh counts before it commits, so the wait for writers comes second.
	refreshes, err := w.leader.refreshes(ctx)
	if err != nil {
		return err
	}
	if err := w.leader.awaitWriters(ctx, fencePatience); err != nil {
		return fmt.Errorf("stop the writes: %w", err)
	}
	checkLayout, err := j.watchLayout(ctx, w)
	if err != nil {
		return err
	}
	f, err := j.follow(ctx, w)
	if err != nil {
		return err
	}
	defer f.close()
	checkValues, err := j.watchValues(ctx, f)
	if err != nil {
		return err
	}
	if err := j.compare(ctx, f); err != nil {
		return err
	}
	j.say("catching up")
	for last := time.Duration(0); ; {
		began := time.Now()
		if err := f.catchUp(ctx); err != nil {
			return err
		}
		if err := checkValues(ctx); err != nil {
			return err
		}
		took := time.Since(began)
		if took < closeEnough || last != 0 && took >= last {
			break
		}
		last = took
	}
	stopping()
	if err := w.leader.fence(ctx); err != nil {
		return fmt.Errorf("stop the writes: %w", err)
	}
	if err = checkLayout(); err == nil {
		err = f.catchUp(ctx)
	}
	if err == nil {
		err = checkValues(ctx)
	}
	if err == nil {
		err = j.compareObjects(ctx)
	}
	if err != nil {
		return err
	}
	if now, err := w.leader.refreshes(ctx); err != nil {
		return err
	} else if now != refreshes || !w.leader.isOld {
		if err := j.carryViews(ctx, w); err != nil {
			return err
		}
	}
	return copySequences(ctx, w)
}

const resumeSQL = "SELECT sluice.suspend_triggers(false)"

func (j *job) switchOver(ctx context.Context) error {
	err := j.sayLeftBehind(ctx)
	if err == nil { // the cluster looks at the triggers only once they are on
		err = errors.Join(j.cluster.run(ctx, "BEGIN; "+resumeSQL), j.cluster.run(ctx, "ROLLBACK"))
	}
	if err == nil {
		err = j.cluster.dropSlot(ctx, j.name)
	}
	if err == nil {
		err = j.cluster.publish(ctx, j.name, j.state.Tables)
	}
	if err != nil {
		return err
	}
	return j.changeLeader(ctx, way{j.old, j.cluster}, j.beginWayBack, switched, resumeSQL+"; "+unmarkSQL)
}

// beginWayBack has the cluster keep its changes from now on, for the old server.
func (j *job) beginWayBack(ctx context.Context) (err error) {
	var at follow.LSN
	if j.state.Script.ClusterRoles, err = j.readClusterRoles(ctx); err == nil {
		err = j.save(ctx)
	}
	if err == nil {
		err = j.cluster.write(ctx, "SELECT lsn FROM pg_create_logical_replication_slot("+sqltext.Literal(j.name)+", 'pgoutput')")
	}
	if err == nil {
		err = j.cluster.QueryRow(ctx, "SELECT confirmed_flush_lsn::text FROM pg_replication_slots WHERE slot_name = $1", j.name).Scan(&at)
	}
	if err != nil {
		return err
	}
	return j.old.run(ctx, j.old.setPosition(at))
}

func (j *job) switchBack(ctx context.Context) error {
	return j.readingAsOwners(ctx, func() error { return j.changeLeader(ctx, way{j.cluster, j.old}, j.carryRolesBack, returning, "") })
}

// changeLeader hands over, does some last work, and enters the phase in which the fenced side no longer leads.
func (j *job) changeLeader(ctx context.Context, w way, last func(context.Context) error, next phase, with string) error {
	var stopped time.Time
	work, giveUp := context.WithCancelCause(ctx)
	err := j.handOver(work, w, func() {
		stopped = time.Now()
		go w.follower.watch(work, giveUp)
	})
	if err == nil {
		err = last(work)
	}
	if giveUp(nil); errors.Is(context.Cause(work), errHangs) {
		err = errHangs
	}
	if err != nil {
		return errors.Join(err, j.letWrite(ctx, w.leader))
	}
	if err := j.enter(ctx, next, with); client.Code(err) != "" && !passes(err) {
		return errors.Join(err, j.letWrite(ctx, w.leader))
	} else if err != nil { // it may have committed, or do so yet
		return errors.Join(err, j.letLeaderWrite(ctx))
	}
	j.say("writes were stopped for %v", time.Since(stopped).Round(time.Millisecond))
	return nil
}
