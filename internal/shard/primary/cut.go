package primary

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/wal"
)

// The calls that take a cut, in their order. Each names it by its timestamp.
const (
	// MethodAnnounce comes before the oracle has reached the timestamp. It withdraws the last cut, and zero does no more.
	MethodAnnounce = "cut.announce"
	// MethodPass says that the oracle has passed it. The shard then takes its cut, and lets later commits go.
	MethodPass = "cut.pass"
	// MethodCut answers with the Cut.
	MethodCut = "cut.fetch"
)

// landingPoll is how often a cut looks whether the commits before it have landed.
const landingPoll = 250 * time.Microsecond

var (
	errLate   = errors.New("the point was announced too late")
	errLapsed = errors.New("commits could wait no longer for the point")
)

// Cut is where a shard's log has its part of the snapshot at a timestamp, and no later commit.
type Cut struct {
	Term uint64
	LSN  wal.LSN
	// Tick is no lower than any that is logged up to there.
	Tick uint64
	// Shards is how many a point with this cut must have at least.
	Shards int
}

// passedCut is the last one that was begun. It needs t.mu.
type passedCut struct {
	at     timestamp.Timestamp
	result func() (Cut, error)
}

func (t *term) announceCut(_ context.Context, at timestamp.Timestamp) (none struct{}, _ error) {
	t.report(core.Event{Kind: core.CutAnnounced, At: at})
	if !at.IsZero() && t.cutState(at) == core.NoCut {
		return none, errLate
	}
	return none, nil
}

func (t *term) passCut(_ context.Context, at timestamp.Timestamp) (none struct{}, _ error) {
	t.mu.Lock()
	defer t.unlock()
	t.step(&core.Event{Kind: core.CutPassed, At: at})
	result := sync.OnceValues(func() (Cut, error) { return t.readCut(at) })
	t.cut = passedCut{at, result}
	go func() { _, _ = result() }() // fetchCut tells of it
	return none, nil
}

func (t *term) fetchCut(_ context.Context, at timestamp.Timestamp) (Cut, error) {
	t.mu.Lock()
	cut := t.cut
	t.mu.Unlock()
	if cut.result == nil || cut.at != at {
		return Cut{}, errLapsed
	}
	return cut.result()
}

func (t *term) cutState(at timestamp.Timestamp) core.CutState {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.core.Cut(at, t.now())
}

func (t *term) readCut(at timestamp.Timestamp) (Cut, error) {
	end := func() { t.report(core.Event{Kind: core.CutEnded, At: at}) }
	defer end()
	for state := t.cutState(at); state != core.CutReady; state = t.cutState(at) {
		if state == core.NoCut || !alarm.Sleep(t.ctx, landingPoll) {
			return Cut{}, errLapsed
		}
	}
	defer time.AfterFunc(core.CutPatience, end).Stop()
	var next string
	if err := t.db.QueryRow(t.ctx, "SELECT pg_current_wal_insert_lsn()::text").Scan(&next); err != nil {
		return Cut{}, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.core.Cut(at, t.now()) != core.CutReady {
		return Cut{}, errLapsed
	}
	layout, sealed := t.core.Layout()
	if sealed {
		return Cut{}, errSealed
	}
	lsn, err := wal.ParseLSN(next)
	return Cut{Term: t.Number, LSN: wal.EndBefore(lsn), Tick: t.core.Ledger.Clock().Tick, Shards: layout.Shards}, err
}
