package damage

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/bounds"
)

// removals hears of each file that goes, before PostgreSQL can have acted on its absence. Stored code could catch the error
// of a failed open, so no answer and no WAL may leave a primary until every removal is explained. See journal/missing-files.md.
// Its methods are safe for concurrent use, and a nil one hears nothing.
type removals struct {
	tracker *Tracker
	// heard wakes the judge.
	heard chan struct{}
	// draws shares the notices.
	draws *draws

	mu      sync.Mutex
	notices *notices
	// read is made once, since it comes before every answer.
	read func() error
	// suspects are still to be judged, oldest first.
	suspects []string
	// lost is the sign of a loss, and ended why the suspects will stay.
	lost  string
	ended error
}

// removalPoll is how often held WAL looks whether it may leave.
const removalPoll = 500 * time.Microsecond

// watchRemovals takes a server that has just been promoted. A standby runs no stored code, and a user has few inotify instances.
// What has gone before is for the checkup, which clients wait for anyway. The WAL waits too, if that is owed.
func watchRemovals(tracker *Tracker) (*removals, error) {
	notices, err := openNotices(tracker.options.Dir)
	if err != nil {
		return nil, fmt.Errorf("cannot watch for removed files; raise fs.inotify.max_user_instances and max_user_watches: %w", err)
	}
	r := &removals{tracker: tracker, notices: notices, heard: make(chan struct{}, 1), draws: newDraws()}
	notices.onWrite, r.read = r.draws.changed, notices.reader(r.suspect)
	if notices.eachClosed(r.suspect); tracker.OwesCheckup() {
		r.suspect(anyName)
	}
	return r, nil
}

// close does not wait for the kernel, which takes milliseconds.
func (r *removals) close() {
	if r != nil {
		r.end(errClosed)
		go r.notices.file.Close()
	}
}

func (r *removals) end(why error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ended = why
}

var errUnjudged = errors.New("a file has gone, and nothing has explained that")

// await returns once all is explained, and fails if that will never be.
func (r *removals) await() error {
	if r == nil {
		return nil
	}
	for {
		if err := r.look(); err != errUnjudged { //nolint:errorlint // wrapped, it is final
			return err
		}
		time.Sleep(removalPoll)
	}
}

func (r *removals) look() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.read(); err != nil {
		return err
	}
	switch {
	case r.lost != "":
		return ErrDamaged
	case len(r.suspects) == 0:
		return nil
	case r.ended != nil:
		return errors.Join(errUnjudged, r.ended)
	}
	return errUnjudged
}

// parseRemoved takes a free space map for its relation's first file.
func parseRemoved(name string) (bounds.File, bool) {
	return bounds.ParseFile(strings.Replace(name, "_fsm", "", 1))
}

func (r *removals) isDir(name string) bool {
	for _, dir := range r.notices.watched {
		if dir == name {
			return true
		}
	}
	return false
}

// suspect needs the lock. It leaves out temporary relations, and files that PostgreSQL can do without.
func (r *removals) suspect(name string) {
	if _, known := parseRemoved(name); !known && name != anyName && !r.isDir(name) {
		return
	}
	r.suspects = append(r.suspects, name)
	r.wake()
}

func (r *removals) wake() {
	select {
	case r.heard <- struct{}{}:
	default:
	}
}

// report condemns the member, since its WAL may have a handler's doing.
func (r *removals) report() {
	r.mu.Lock()
	sign := r.lost
	r.mu.Unlock()
	if server := r.tracker.server; sign != "" && server.Running() {
		_ = server.Condemn(sign)
	}
}

// run judges until ctx ends.
func (r *removals) run(ctx context.Context) {
	go func() {
		for r.notices.await() == nil {
			_ = r.look()
		}
	}()
	go r.draws.run(ctx, r.tracker, func(name string) error {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.notices.watchWrites(name)
	})
	// A standby may take no connections for long, and each try starts a process.
	var again <-chan time.Time
	for running, pause := true, removalPoll; running; {
		select {
		case <-r.heard:
			pause = removalPoll
		case <-again:
		case <-ctx.Done():
			running = false
		}
		if again, pause = nil, min(2*pause, alarm.Period); !r.judgeAll(ctx) {
			again = time.After(pause)
		}
	}
	r.end(ctx.Err())
}

// judgeAll reports whether it has reached a verdict on all that it has heard.
func (r *removals) judgeAll(ctx context.Context) bool {
	_ = r.look()
	r.mu.Lock()
	suspects := slices.Clone(r.suspects)
	r.mu.Unlock()
	missing, err := r.firstLost(ctx, suspects)
	if err != nil && r.tracker.server.IsDamaged() { // the catalog may be what has gone
		missing, err = suspects[0], nil
	}
	if err != nil {
		return false
	}
	r.mu.Lock()
	if r.suspects = r.suspects[len(suspects):]; missing != "" && r.lost == "" {
		r.lost = "it lacks " + missing
	}
	r.mu.Unlock()
	r.report()
	return true
}

// firstLost asks the WAL, and PostgreSQL only about what that leaves.
func (r *removals) firstLost(ctx context.Context, suspects []string) (string, error) {
	t := r.tracker
	var relations, parents []string
	for _, name := range suspects {
		switch file, known := parseRemoved(name); {
		case name == anyName:
			if missing, err := t.options.CheckUp(ctx); missing != "" || err != nil {
				return missing, err
			}
		case !known:
			return name, nil
		case file.HasParents():
			parents = append(parents, name)
		default:
			loss, err := t.lookAhead(func() (*bounds.Loss, error) { return t.set.JudgeRemoval(file), nil }, 0)
			if err != nil {
				return "", err
			} else if loss != nil && file.IsLog() { // whose record is flushed first
				return name, nil
			} else if loss != nil {
				relations = append(relations, name)
			}
		}
	}
	if t.isShutDown() { // its last checkpoint has removed files, after the clients had gone
		return "", nil
	}
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	if name, err := r.firstNeeded(ctx, parents); name != "" || err != nil {
		return name, err
	}
	return r.firstLasting(ctx, relations)
}

// firstNeeded takes files of the subtransactions' parents, which a checkpoint removes once no snapshot can ask for them.
func (r *removals) firstNeeded(ctx context.Context, names []string) (string, error) {
	if len(names) == 0 {
		return "", nil
	}
	oldest, err := r.tracker.server.OldestNeeded(ctx)
	if err != nil {
		return "", err
	}
	for _, name := range names {
		if file, _ := bounds.ParseFile(name); !file.EndsBefore(oldest) {
			return name, nil
		}
	}
	return "", nil
}

// firstLasting takes relations' files. One that an open transaction has made is in no catalog, but has its pages in the WAL.
func (r *removals) firstLasting(ctx context.Context, names []string) (string, error) {
	if len(names) == 0 {
		return "", nil
	}
	t := r.tracker
	var asked []string
	for _, name := range names {
		file, _ := parseRemoved(name)
		asked = append(asked, file.First().String(), path.Dir(name))
	}
	lasting, err := listed(ctx, t.server, selectRelationFiles+" UNION ALL SELECT 'base/' || oid FROM pg_database WHERE datname = current_database()", asked...)
	if err != nil {
		return "", err
	}
	flushed := t.server.Flush(ctx) // an abort does not wait for its record
	for _, name := range names {
		file, _ := parseRemoved(name)
		loss, err := t.lookAhead(func() (*bounds.Loss, error) {
			if slices.Contains(lasting, file.First().String()) || slices.Contains(lasting, path.Dir(name)) && t.set.Reaches(file.First()) {
				return t.set.JudgeRemoval(file), nil
			}
			return nil, nil
		}, flushed)
		if loss != nil || err != nil {
			return name, err
		}
	}
	return "", ctx.Err()
}

func (t *Tracker) isShutDown() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.control.renew()
	return t.control.shutDown
}
