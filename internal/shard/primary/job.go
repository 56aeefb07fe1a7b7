package primary

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shard/pool"
	"github.com/sluicedb/sluice/internal/shardwire"
)

const (
	// poolPatience bounds the wait for a backend that the core has allowed, and that has to be started first.
	poolPatience = 5 * time.Second
	maxProfiles  = 4096
)

type profileKey struct {
	role     string
	settings shardwire.Settings
}

// profileOf needs t.mu.
func (t *term) profileOf(r *shardwire.Request) *pool.Profile {
	profile := t.profiles[profileKey{r.Role, r.Settings}]
	if profile == nil {
		if len(t.profiles) >= maxProfiles {
			clear(t.profiles)
		}
		profile = pool.NewProfile(cmp.Or(r.Role, superuser), r.Settings)
		t.profiles[profileKey{strings.Clone(r.Role), shardwire.Settings(strings.Clone(string(r.Settings)))}] = profile
	}
	return profile
}

// start hands the branch's Job to a worker or a lane. It needs t.mu.
func (b *branch) start() {
	t := b.t
	b.job = job{serial: b.job.serial + 1}
	b.noteFreeing()
	if b.Job.Statements != nil || b.Job.Begin == core.BeginNative {
		b.profile = t.profileOf(b.Request)
	}
	switch {
	case b.Job.Begin == core.BeginShared:
		t.joinLane(b)
		return
	case b.Job.Begin == core.BeginBare:
		t.beginBare()
	case b.Job.Begin == core.BeginImported && !t.beginImport(b):
		b.Result.Failure = core.SnapshotGone()
		t.following = append(t.following, core.Event{Kind: core.Ran, Branch: &b.Branch})
		return
	}
	b.working = true
	t.workers.ready = append(t.workers.ready, b)
}

// work implements task: it runs the Job, and tells the core.
func (b *branch) work() {
	var timed, quick, lingered bool
	t, job, result := b.t, &b.Job, &b.Result
	if job.End == core.ReadOutcome {
		b.readOutcome()
	} else if result.Failure = b.getBackend(); result.Failure == nil {
		if job.ChangesSchema { // all other DDL waits for it, and the users of its tables
			b.backend.Favour()
		}
		started := time.Now() // or no read would seem quick while there is a queue, which only lanes can clear
		watch := b.watchRead()
		b.runPipeline()
		result.Took = time.Since(started)
		if timed = watch != nil && !b.relay.audited; timed {
			quick, lingered = !watch.Exceeds(quickTime), watch.Exceeds(rescueAfter)
		}
	}
	b.completeResult()
	t.examiner.noteTop(uint32(result.Xid))
	pid := b.putBackend()

	t.mu.Lock()
	b.working, b.job.executing = false, nil
	if t.ctx.Err() == nil {
		b.job.pid = 0
	}
	b.endImport(!result.Open)
	if result.Open {
		t.byPID[pid] = b
	} else if t.byPID[pid] == b {
		delete(t.byPID, pid)
	}
	if job.Begin == core.BeginBare {
		t.bare--
	}
	if timed && result.Failure == nil {
		t.lanes.learn(b, quick, lingered)
	}
	if b.closed && b.backend != nil { // the term has ended
		b.backend.Close()
	}
	if result.LSN != 0 {
		t.noteDurable()
	}
	t.step(&core.Event{Kind: core.Ran, Branch: &b.Branch})
}

func (b *branch) readOutcome() {
	crashpoint.Reach("home-resolving")
	row, err := b.t.findOutcome(b.Question)
	if b.Result.Outcome = row; err != nil {
		b.Result.Failure = classify(err)
	}
}

// getBackend gives the branch a backend for its Job, if it has none.
func (b *branch) getBackend() *core.Failure {
	t, r := b.t, b.Request
	switch {
	case b.comesTooSoon():
		return core.Restart(shardwire.Unavailable, errUnmended.Error())
	case b.backend != nil:
		return nil
	case b.Job.Begin == core.BeginOwn:
		backend, err := t.finishing.Wait(asSuperuser)
		if err != nil {
			return classify(err)
		}
		b.pool, b.backend = t.finishing, backend
		return nil
	case r.Role == "":
		b.pool = t.internal
	case r.Flags.Has(shardwire.SessionLocks):
		b.pool = t.locking
	default:
		b.pool = t.clients
	}
	demand := pool.Demand{Profile: b.profile, Schema: cmp.Or(r.Schema, t.schema.Load()), Session: r.Attempt.Session}
	demand.Fresh = b.Job.ChangesSchema
	demand.Brief = b.Job.End == core.Rollback && !r.Flags.Has(shardwire.Bulk)
	if b.backend = b.pool.Take(demand); b.backend == nil {
		if f := b.awaitBackend(demand); f != nil {
			return f
		}
	}
	err := b.backend.Adopt(demand)
	if errors.Is(err, pool.ErrUnfit) {
		b.pool.Put(b.backend)
		b.backend = nil
		return b.getBackend()
	}
	if err == nil && b.Job.OldSchema {
		err = b.backend.Replan()
	}
	if err != nil {
		return classify(err)
	}
	return nil
}

func (b *branch) awaitBackend(demand pool.Demand) *core.Failure {
	t := b.t
	t.mu.Lock()
	if b.wake == nil {
		b.wake = make(bell, 1)
	}
	t.mu.Unlock()
	granted := make(chan error, 1)
	ticket := b.pool.Request(demand, func(backend *pool.Backend, err error) {
		b.backend = backend
		granted <- err
	})
	timeout := time.NewTimer(poolPatience)
	defer timeout.Stop()
	for {
		var f *core.Failure
		select {
		case err := <-granted:
			if err != nil {
				return classify(err)
			}
			return nil
		case <-timeout.C:
			f = core.Restart(shardwire.Unavailable, "no backend came free on a shard")
		case <-b.wake:
			f = b.interruption()
		}
		if f != nil && b.pool.Withdraw(ticket) {
			return f
		}
	}
}

func (b *branch) interruption() *core.Failure {
	b.t.mu.Lock()
	defer b.t.mu.Unlock()
	if b.job.interrupted {
		return core.Cancellation()
	}
	return nil
}

// completeResult gets what the Job's own backend could not give.
func (b *branch) completeResult() {
	t, job, result := b.t, &b.Job, &b.Result
	landed := result.Ended && (job.End == core.Commit || job.End == core.CommitPrepared)
	var err error
	switch {
	case job.Begin == core.BeginBare:
		result.Mark, result.LSN, err = t.spareMark()
	case landed && result.Mark == nil:
		result.Mark, result.LSN, err = t.spareMark()
		result.Failure = nil
	case job.Draws && result.Failure != nil && result.Failure.Kind == shardwire.Failed, job.WantsDrawn && job.ChangesSchema:
		if b.locateDraws() != nil {
			result.Failure = lostConnection()
		}
	}
	if landed && job.ChangesSchema && err == nil {
		result.Schema, err = t.readSchema()
	}
	if err != nil {
		t.end(fmt.Errorf("follow up a commit: %w", err))
		result.Failure = core.Unknown()
	}
	result.Gathered = len(b.rows.bytes)
}

// locateDraws is for a backend that cannot tell where its draws are, as when it is busy or has failed. It takes all that has been logged.
func (b *branch) locateDraws() (err error) {
	_, b.Result.Drawn, err = b.t.spareMark()
	return err
}

// putBackend gives the backend back unless it is in a transaction, and returns its process id.
func (b *branch) putBackend() (pid int) {
	backend := b.backend
	if backend == nil {
		return 0
	}
	if b.Job.End == core.Rollback && (b.Job.Statements == nil || b.Result.Ended) {
		backend.Finish() // the core takes it that all locks are gone
	}
	pid = backend.PID()
	if b.Result.Open = !backend.Broken() && (backend.InTransaction() || b.line.Waiting()); !b.Result.Open {
		b.backend = nil
		b.pool.Put(backend)
	}
	return pid
}
