package postgres

import (
	"context"
	"encoding/binary"
	"fmt"
	"strings"
	"sync"

	"github.com/sluicedb/sluice/internal/shard/pool"
	"github.com/sluicedb/sluice/internal/wal"
)

// flushLog commits, since that is the only way in which SQL can flush the log.
const flushLog = "BEGIN; SELECT pg_logical_emit_message(true, 'sluice', ''); COMMIT;"

// flusher flushes the log of one term. A busy shard does that hundreds of times
// a second, so it has a backend like a client's, with prepared statements. See journal/cheaper-statements.md.
type flusher struct {
	server *Server
	term   uint64

	mu      sync.Mutex
	backend *pool.Backend
}

// flush returns how far the log is then flushed.
func (f *flusher) flush(ctx context.Context) (wal.LSN, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if ctx.Err() != nil {
		return 0, context.Cause(ctx)
	}
	if f.backend == nil || f.backend.Broken() {
		if err := f.connect(ctx); err != nil {
			return 0, err
		}
	}
	defer context.AfterFunc(ctx, f.backend.Disconnect)()
	for sql := range strings.SplitSeq(flushLog+"SELECT pg_current_wal_flush_lsn()", ";") {
		f.backend.QueueOwn(sql)
	}
	reply, err := f.backend.Run()
	if err != nil {
		f.backend.Close() // it may be within a failed transaction
		return 0, fmt.Errorf("flushing the log: %w", err)
	}
	return wal.LSN(binary.BigEndian.Uint64(reply.Value)), nil
}

func (f *flusher) connect(ctx context.Context) error {
	server := &pool.Server{Dial: f.server.Dial, Database: "postgres"}
	backend, err := server.Connect(ctx, "postgres", map[string]string{"application_name": "sluice flusher"})
	if err != nil {
		return err
	}
	// The term's Stream ends before any later PostgreSQL starts.
	if _, err := f.server.logOf(f.term); err != nil {
		backend.Close()
		return err
	}
	f.backend = backend
	return nil
}

// close waits for a flush that is under way, whose context must have ended.
func (f *flusher) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.backend != nil {
		f.backend.Close()
	}
}
