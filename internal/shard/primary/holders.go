package primary

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shard/pool"
	"github.com/sluicedb/sluice/internal/shard/snapshot"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/wal"
)

const (
	// Holders keep vacuum back, which slows hot rows, so they are replaced often.
	rotation = 250 * time.Millisecond
	// maxRest is the most pulses between two rotations. The rest grows while nothing commits.
	maxRest    = 16
	maxHolders = 6
	// maxHistory is the most commits kept for snapshots that have yet to reach this shard, and are not pinned.
	maxHistory = 1 << 20

	selectMark = "SELECT pg_catalog.pg_current_snapshot()"
)

// holder is an open transaction that keeps the row versions of the snapshots from a timestamp on.
type holder struct {
	backend *pool.Backend
	source  snapshot.Source
	mark    *snapshot.Mark
	from    timestamp.Timestamp
	// importing counts the imports under way, and users the branches that have imported.
	importing, users int
	// awaited says that CREATE INDEX CONCURRENTLY may be waiting for this holder.
	// It does not wait for later importers, so the holder must stand in for them.
	awaited bool
}

func (h *holder) needed() bool { return h.importing > 0 || h.awaited && h.users > 0 }

// takeMark ends the queued pipeline with a real snapshot.
func takeMark(b *pool.Backend) (*snapshot.Mark, error) {
	b.QueueOwn(selectMark)
	reply, err := b.Run()
	if err != nil {
		return nil, err
	}
	return snapshot.DecodeMark(reply.Value)
}

func (t *term) openHolder() (h *holder, err error) {
	b, err := t.holding.Wait(asSuperuser)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			t.holding.Put(b)
		}
	}()
	b.QueueOwn(beginImportedReadOnly)
	b.QueueOwn("SELECT pg_catalog.pg_export_snapshot()")
	reply, err := b.Run()
	if err != nil {
		return nil, err
	}
	exported, err := os.ReadFile(filepath.Join(t.DataDir, "pg_snapshots", string(reply.Value)))
	if err != nil {
		return nil, err
	}
	h = &holder{backend: b}
	if h.source, err = t.Snapshots.SourceOf(exported); err == nil {
		h.mark, err = takeMark(b)
	}
	return h, err
}

// spareMark takes a mark, and a position in the WAL, on a connection of the node's own.
func (t *term) spareMark() (*snapshot.Mark, wal.LSN, error) {
	backend, err := t.finishing.Wait(asSuperuser)
	if err != nil {
		return nil, 0, err
	}
	defer t.finishing.Put(backend)
	mark, err := takeMark(backend)
	if err != nil {
		return nil, 0, err
	}
	backend.QueueOwn(selectLogged)
	reply, err := backend.Run()
	if err != nil {
		return nil, 0, err
	}
	return mark, wal.LSN(binary.BigEndian.Uint64(reply.Value)), nil
}

// beginImport gives b the newest holder that has kept what its Job's view needs, and reports
// whether there is one. It needs t.mu, as do the next three functions.
func (t *term) beginImport(b *branch) bool {
	view := &b.Job.View
	view.Fit(t.maxView)
	xmin := view.Xmin()
	for _, h := range slices.Backward(t.holders) {
		if h.mark.Xmin() <= xmin {
			h.users++
			h.importing++
			b.holder, b.importing = h, true
			return true
		}
	}
	return false
}

// endImport notes that b's import is done and, if over, its transaction too.
func (b *branch) endImport(over bool) {
	if b.importing {
		b.importing = false
		b.holder.importing--
	}
	if over && b.holder != nil {
		b.holder.users--
		b.holder = nil
	}
}

// keepers returns the branches for whose snapshots the holder with this process id is kept, if there is one.
// If it has none on this shard, it returns the timestamp below which any transaction's snapshot keeps it.
func (t *term) keepers(pid int) (keepers []*core.Branch, below timestamp.Timestamp) {
	i := slices.IndexFunc(t.holders, func(h *holder) bool { return h.backend.PID() == pid })
	if i < 0 || i == len(t.holders)-1 {
		return nil, below // the newest is replaced in any case
	}
	for b := t.first; b != nil; b = b.next {
		var at timestamp.Timestamp
		if b.Request != nil {
			at = b.Request.View.Kept()
		}
		if b.holder == t.holders[i] || !at.IsZero() && at.Less(t.holders[i+1].from) {
			keepers = append(keepers, &b.Branch)
		}
	}
	if keepers != nil {
		return keepers, below
	}
	return nil, t.holders[i+1].from
}

// beginBare protects the holders while a statement runs outside a transaction block.
func (t *term) beginBare() {
	t.bare++
	for _, h := range t.holders {
		h.awaited = true
	}
}

func (t *term) rotateHolders() {
	defer func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		for _, h := range t.holders {
			h.backend.Close()
		}
	}()
	rest, skipped, seen := 0, 0, 0
	for t.awaitRotation(rest > 0) {
		t.mu.Lock()
		idle, room := t.core.Ledger.HistoryLen() == seen && seen < maxHistory && t.bare == 0, len(t.holders) <= maxHolders
		t.mu.Unlock()
		if skipped++; !idle {
			rest = 0
		} else if skipped <= rest {
			continue
		} else {
			rest = min(2*rest+1, maxRest)
		}
		if room {
			// On a full disk the older holders go on serving.
			if err := t.addHolder(); err != nil && !isDiskFull(err) {
				t.end(fmt.Errorf("open a snapshot holder: %w", err))
				return
			}
		}
		ctx, cancel := context.WithTimeout(t.ctx, rotation)
		// Without an answer the horizon is zero, which keeps every snapshot.
		horizon, _ := t.config.Oracle.Horizon(ctx)
		cancel()
		t.mu.Lock()
		dropped := t.dropHolders(horizon)
		skipped, seen = 0, t.core.Ledger.HistoryLen()
		t.mu.Unlock()
		for _, h := range dropped {
			t.holding.Put(h.backend)
		}
		for _, p := range []*pool.Pool{t.clients, t.locking, t.internal, t.finishing, t.holding} {
			p.Shrink()
		}
	}
}

// awaitRotation reports whether the term is still going when it is time to look again.
func (t *term) awaitRotation(resting bool) bool {
	if !resting {
		return alarm.Sleep(t.ctx, rotation)
	}
	select {
	case <-alarm.Pulse():
		return true
	case <-t.ctx.Done():
		return false
	}
}

func isDiskFull(err error) bool {
	e, ok := errors.AsType[*sqlerr.Error](err)
	return ok && e.Code == "53100"
}

func (t *term) addHolder() error {
	h, err := t.openHolder()
	if err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	h.from, h.awaited = t.core.Ledger.AddMark(h.mark), t.bare > 0
	t.holders = append(t.holders, h)
	return nil
}

// dropHolders takes out the holders that no snapshot from horizon on needs. It needs t.mu.
func (t *term) dropHolders(horizon timestamp.Timestamp) (dropped []*holder) {
	horizon = t.core.Oldest(horizon)
	drop := func(i int) {
		dropped = append(dropped, t.holders[i])
		t.holders = slices.Delete(t.holders, i, i+1)
	}
	// The last but one stays too: a commit that is still landing may be older than the last.
	for len(t.holders) > 2 && !t.holders[0].needed() && !horizon.Less(t.holders[1].from) {
		drop(0)
	}
	t.core.Ledger.Trim(t.now(), t.holders[0].from, maxHistory)
	// An older holder serves a later one's snapshots as well.
	for i := len(t.holders) - 2; i > 0 && len(t.holders) >= maxHolders; i-- {
		if !t.holders[i].needed() {
			drop(i)
		}
	}
	return dropped
}
