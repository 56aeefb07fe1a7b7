package restore

import (
	"archive/tar"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/wal"
)

const (
	// segmentsAtOnce hides an object store's latency. Each takes up to 32 MiB of memory.
	segmentsAtOnce = 4
	// threads is enough for those, and for the stages in which a base backup is decompressed and written.
	threads = 8
)

// fetch replaces the member's data with its shard's base backup, and the WAL from there to the point.
func (m *Member) fetch(patience time.Duration) error {
	if install := m.server.Install; install.Version != m.plan.Postgres {
		return fmt.Errorf("the archive is of PostgreSQL %d, but %s is PostgreSQL %d: set --pg-bin", m.plan.Postgres, install.Bin, install.Version)
	}
	if m.currentMark().ID == "" && m.server.HasData() {
		return fmt.Errorf("%s holds data that no restore has put there: start this node on an empty directory", m.server.DataDir())
	}
	if err := m.reach(Fetching); err != nil {
		return err
	}
	if err := m.server.Discard(); err != nil {
		return err
	}
	m.fetched.Store(0)
	m.replayed.Store(0)
	defer cores.AddThreads(min(threads, cores.MaxThreads) - 1)()
	fetches, ctx := errgroup.WithContext(m.ctx)
	part, place := m.plan.Archive.Shard(m.shard).Patient(ctx, patience), m.plan.Place
	term, err := part.Term(place.Timeline)
	if err != nil {
		return fmt.Errorf("read a timeline's history: %w", err)
	}
	if err := m.server.BeginWAL(term.History); err != nil {
		return err
	}
	fetches.Go(func() error {
		return part.ReadBase(place.Base, func(files *tar.Reader) error { return m.server.Unpack(files, m.counter(ctx)) })
	})
	fetches.Go(func() error { return m.fetchWAL(ctx, part, term.History) })
	if err := fetches.Wait(); err != nil {
		return errors.Join(err, m.server.Discard())
	}
	crashpoint.Reach("restore-fetched")
	if err := m.server.SyncData(); err != nil {
		return err
	}
	return m.reach(Replaying)
}

// counter returns what takes the size of each piece of a base backup, and ends its unpacking with ctx.
func (m *Member) counter(ctx context.Context) func(int64) error {
	return func(size int64) error {
		m.fetched.Add(uint64(size))
		return ctx.Err()
	}
}

// fetchWAL gives the server its log up to the point, and not a byte more.
func (m *Member) fetchWAL(ctx context.Context, part archive.Shard, history wal.History) error {
	place := m.plan.Place
	log, err := part.Log(history, place.Base.Start, place.LSN)
	if err != nil {
		return err
	}
	fetches, fetching := errgroup.WithContext(ctx)
	fetches.SetLimit(segmentsAtOnce)
	for at := place.Base.Start - place.Base.Start%wal.SegmentSize; at < place.LSN && fetching.Err() == nil; at += wal.SegmentSize {
		fetches.Go(func() error { return m.fetchSegment(log, history, at) })
	}
	return cmp.Or(fetches.Wait(), ctx.Err())
}

func (m *Member) fetchSegment(log archive.Log, history wal.History, at wal.LSN) error {
	place, name := m.plan.Place, history.SegmentName(at)
	data, err := log.Read(name, int(min(place.LSN-at, wal.SegmentSize)))
	if err != nil {
		return err
	}
	m.fetched.Add(uint64(len(data)))
	// The base backup's checkpoint and prepared transactions are looked for under their own timeline, also in the segment where that ended.
	for _, fork := range history.Forks {
		if fork.Timeline >= place.Base.Timeline && fork.At/wal.SegmentSize == at/wal.SegmentSize {
			if err := m.server.AddWAL(wal.SegmentName(fork.Timeline, at), data); err != nil {
				return err
			}
		}
	}
	return m.server.AddWAL(name, data)
}
