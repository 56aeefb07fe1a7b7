package movein

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/follow"
)

var errNoMoment = errors.New("no snapshot of the old server has matched a position of its stream: end the long transactions of all its databases")

// moment returns a snapshot of the leader's that shows exactly the commits before a position. It lasts until done is called.
func (j *job) moment(ctx context.Context, f *follower) (at follow.LSN, snapshot string, done func(), err error) {
	for began := time.Now(); ; done() {
		at, snapshot, done, err = f.leader.newSlot(ctx, fmt.Sprint(j.name, "_", time.Now().UnixNano()), true)
		if client.Code(err) == lockNotAvailable && f.leader.isOld { // a new slot waits for the writers of all databases
			done()
			at, snapshot, done, err = j.findMoment(ctx, f)
		}
		if !errors.Is(err, errNoMoment) || time.Since(began) > patience {
			return at, snapshot, done, err
		}
	}
}

// findMoment is moment without a slot. Commits may come to show in another order than the stream has them, so it can take many snapshots.
func (j *job) findMoment(ctx context.Context, f *follower) (at follow.LSN, snapshot string, done func(), err error) {
	holder, err := j.old.again(ctx)
	if err != nil {
		return 0, "", func() {}, err
	}
	ahead := preview{follower: f, through: f.at}
	err = errNoMoment
	for began := time.Now(); errors.Is(err, errNoMoment) && time.Since(began) < fencePatience; {
		at, snapshot, err = ahead.try(ctx, holder)
	}
	if failure := f.rewind(ctx, j.name); failure != nil {
		err = failure
	}
	return at, snapshot, holder.close, err
}

// preview reads a follower's stream, and applies nothing.
type preview struct {
	*follower
	through follow.LSN
	// commits has those from the first that the last snapshot did not show.
	commits []*pglogrepl.BeginMessage
}

func (p *preview) try(ctx context.Context, holder side) (at follow.LSN, snapshot string, err error) {
	var next uint32
	var open []uint32
	if err = holder.run(ctx, "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ"); err == nil {
		err = holder.QueryRow(ctx, "SELECT pg_export_snapshot(), pg_snapshot_xmax(s)::xid, ARRAY(SELECT pg_snapshot_xip(s)::xid) FROM pg_current_snapshot() s").Scan(&snapshot, &next, &open)
	}
	if err == nil { // this commit flushes the asynchronous ones that the snapshot shows; a leader has no position
		err = p.leader.run(ctx, p.leader.setPosition(0))
	}
	if err == nil {
		err = p.leader.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text").Scan(&at)
	}
	for err == nil && p.through < at {
		var e follow.Event
		e, _, err = p.next(nil, true)
		if begin, ok := e.Message.(*pglogrepl.BeginMessage); ok {
			p.commits = append(p.commits, begin)
		}
		p.through = max(p.through, e.Through)
	}
	shows := func(c *pglogrepl.BeginMessage) bool { return int32(c.Xid-next) < 0 && !slices.Contains(open, c.Xid) }
	for len(p.commits) > 0 && shows(p.commits[0]) {
		p.commits = p.commits[1:]
	}
	if err == nil && slices.ContainsFunc(p.commits, shows) {
		err = errNoMoment
	} else if len(p.commits) > 0 {
		at = p.commits[0].FinalLSN
	}
	return at, snapshot, err
}

// rewind has the stream give again all that has not been applied.
func (f *follower) rewind(ctx context.Context, slot string) (err error) {
	f.close()
	for active := true; active && err == nil; alarm.Sleep(ctx, 10*time.Millisecond) {
		err = f.leader.QueryRow(ctx, "SELECT active FROM pg_replication_slots WHERE slot_name = $1", slot).Scan(&active)
	}
	f.stream, f.held = follow.Open(ctx, &f.leader.config.Config, slot, f.at), nil
	return err
}
