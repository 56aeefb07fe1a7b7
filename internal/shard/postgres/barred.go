package postgres

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/wal"
)

// A login to a standby waits until the promotion if the log ends while a catalog is locked. It is also slow
// on a busy machine, where doing without it would cost two more replays. So the log has to show such a lock.

const (
	// loginPatience is how long an election waits for a standby's answer, before it looks for one.
	loginPatience = 2 * time.Second
	// slowLogin is how much longer it waits if there is none.
	slowLogin = time.Minute
)

// awaitBarred returns once a login that has just begun should be given up, or ctx ends.
func (t *search) awaitBarred(ctx context.Context) {
	if !alarm.Sleep(ctx, loginPatience) {
		return
	}
	if locked, err := t.locksCatalog(ctx); !locked && err == nil {
		alarm.Sleep(ctx, slowLogin)
	}
}

// locksCatalog reads the log from the last checkpoint, which has logged all locks anew.
func (t *search) locksCatalog(ctx context.Context) (bool, error) {
	history, err := t.History()
	from, redoErr := t.server.redo()
	if err = errors.Join(err, redoErr); err != nil {
		return false, err
	}
	log, release, err := t.server.stoppedLog(wal.Position{System: history.System, Timeline: history.Timeline})
	if err != nil {
		return false, err
	}
	defer release()
	const firstUserOID = 16384
	lockers := wal.Xids{}
	err = log.Scanner(from).Scan(math.MaxUint64, math.MaxUint64, func(r *wal.Record) error {
		r.EachLock(func(xid, relation uint32) {
			if relation < firstUserOID {
				lockers.Add(xid)
			}
		})
		if r.Commits() || r.Aborts() {
			r.Ending(log.Version).EachXid(lockers.Remove)
		} else if running, ok := r.Running(); ok {
			lockers.RemoveBefore(running.Oldest)
		}
		return ctx.Err()
	})
	if !wal.IsFault(err) {
		return false, err
	}
	return len(lockers) > 0, nil
}
