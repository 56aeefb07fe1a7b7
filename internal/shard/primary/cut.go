package primary

import (
	"context"
	"errors"
	"time"

	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/wal"
)

// The two calls that take a cut. Each names it by a random number. MethodCut answers with a Cut.
const (
	MethodPause = "shard.pause"
	MethodCut   = "shard.cut"
)

// PauseLimit is the longest that one cut holds commits back.
const PauseLimit = 200 * time.Millisecond

var errLapsed = errors.New("the pause ended before every shard had answered")

// Cut is where a shard's log ended at some moment when no commit had been let go since the pause began.
type Cut struct {
	Term uint64
	LSN  wal.LSN
	// Tick is no lower than that of any commit up to there.
	Tick uint64
	// Shards is how many a point with this cut must have at least.
	Shards int
}

// pause is the last one that was asked for. It needs t.mu.
type pause struct {
	cut   uint64
	until time.Duration
}

func (t *term) pauseCommits(_ context.Context, cut uint64) (struct{}, error) {
	t.mu.Lock()
	defer t.unlock()
	t.pause = pause{cut, t.now() + PauseLimit}
	t.step(&core.Event{Kind: core.Paused, Until: t.pause.until})
	return struct{}{}, nil
}

// cut reads the end of the log, and then ends the pause.
func (t *term) cut(_ context.Context, cut uint64) (Cut, error) {
	var next string
	err := t.db.QueryRow(t.ctx, "SELECT pg_current_wal_insert_lsn()::text").Scan(&next)
	t.mu.Lock()
	defer t.unlock()
	if t.pause.cut != cut || t.now() >= t.pause.until {
		return Cut{}, errLapsed
	}
	t.pause = pause{}
	t.step(&core.Event{Kind: core.Paused})
	if err != nil {
		return Cut{}, err
	}
	layout, sealed := t.core.Layout()
	if sealed {
		return Cut{}, errSealed
	}
	lsn, err := wal.ParseLSN(next)
	return Cut{Term: t.Number, LSN: wal.EndBefore(lsn), Tick: t.core.Ledger.Clock().Tick, Shards: layout.Shards}, err
}
