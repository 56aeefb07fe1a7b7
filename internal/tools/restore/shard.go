package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/internal/datadir"
	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/outcome"
	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/wal"
)

const (
	// connections is enough for this package. Replay raises it to what the old cluster had.
	connections = 16
	// segmentsAtOnce hides an object store's latency.
	segmentsAtOnce = 8
	// stopTime is allowed for the last checkpoint. Without it the first start only takes longer.
	stopTime = 10 * time.Minute
)

// shard is a recovered PostgreSQL that only this process can reach.
type shard struct {
	server    *postgres.Server
	db        *pgxpool.Pool
	outcomes  *outcome.Store
	watermark uint32
}

func (s *shard) close() {
	if s.db != nil {
		s.db.Close()
	}
	if s.server != nil {
		s.server.Close()
	}
}

// recover brings a shard's first member to its place in the point.
func (j *job) recover(ctx context.Context, number int, s *shard) error {
	part, place := j.archive.Shard(number).Patient(ctx, j.patience), j.point.Shards[number]
	term, err := part.Term(place.Timeline)
	if err != nil {
		return fmt.Errorf("read a timeline's history: %w", err)
	}
	dir, node := j.firstMember(number)
	release, err := datadir.Claim(dir, fmt.Sprint("shard ", number), "member.json")
	if err != nil {
		return err
	}
	defer release()
	s.server, err = postgres.Open(ctx, postgres.Options{
		Install: j.install, Database: "sluice", Dir: filepath.Join(dir, "postgres"), Secret: j.cluster.Secret,
		Listen: node.PeerAddr, MaxConnections: connections,
	})
	if err != nil {
		return err
	}
	if err := part.ReadBase(place.Base, s.server.Unpack); err != nil {
		return err
	}
	if err := s.fetchWAL(ctx, part, place, term.History); err != nil {
		return err
	}
	if err := s.server.Revive(ctx, term.History, place.LSN); err != nil {
		return err
	}
	return s.connect(context.WithoutCancel(ctx))
}

// fetchWAL gives the server its log up to the place, and not a byte more.
func (s *shard) fetchWAL(ctx context.Context, part archive.Shard, place archive.Place, history wal.History) error {
	log, err := part.Log(history, place.Base.Start, place.LSN)
	if err != nil {
		return err
	}
	fetches, fetching := errgroup.WithContext(ctx)
	fetches.SetLimit(segmentsAtOnce)
	for at := place.Base.Start - place.Base.Start%wal.SegmentSize; at < place.LSN && fetching.Err() == nil; at += wal.SegmentSize {
		fetches.Go(func() error { return s.fetchSegment(log, place, history, at) })
	}
	return cmp.Or(fetches.Wait(), ctx.Err())
}

func (s *shard) fetchSegment(log archive.Log, place archive.Place, history wal.History, at wal.LSN) error {
	name := history.SegmentName(at)
	data, err := log.Read(name, int(min(place.LSN-at, wal.SegmentSize)))
	if err != nil {
		return err
	}
	// The base backup's checkpoint and prepared transactions are looked for under their own timeline, also in the segment where that ended.
	for _, fork := range history.Forks {
		if fork.Timeline >= place.Base.Timeline && fork.At/wal.SegmentSize == at/wal.SegmentSize {
			if err := s.server.AddWAL(wal.SegmentName(fork.Timeline, at), data); err != nil {
				return err
			}
		}
	}
	return s.server.AddWAL(name, data)
}

func (s *shard) connect(ctx context.Context) error {
	config, err := pgxpool.ParseConfig("host=127.0.0.1 port=5432 sslmode=disable user=postgres dbname=sluice target_session_attrs=any pool_max_conns=4")
	if err != nil {
		return err
	}
	config.ConnConfig.RuntimeParams = postgres.OwnSettings()
	config.ConnConfig.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) { return s.server.Dial(ctx) }
	if s.db, err = pgxpool.NewWithConfig(ctx, config); err != nil {
		return err
	}
	s.outcomes, s.watermark, err = outcome.Open(ctx, s.db)
	return err
}

// finishPrepared commits the prepared transactions that their homes had committed at the point, and rolls the rest back.
func (s *shard) finishPrepared(ctx context.Context, all []shard) error {
	rows, _ := s.db.Query(ctx, "SELECT gid FROM pg_prepared_xacts")
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	for _, name := range names {
		gid, err := commit.ParseGID(name)
		if err != nil {
			return err
		}
		row, err := all[gid.Home].outcomes.Read(gid.Attempt.ID)
		// The watermark never passes a branch that has voted.
		if neverVoted := errors.Is(err, commit.ErrExpired) && gid.Attempt.Issued < s.watermark; err != nil && !neverVoted {
			return fmt.Errorf("the outcome of %s cannot be told at this point, so choose another: %w", gid.Attempt, err)
		}
		verb := "ROLLBACK"
		if row != nil && !row.Fence && row.N == gid.Attempt.N {
			verb = "COMMIT"
		}
		if _, err := s.db.Exec(ctx, verb+" PREPARED "+sqltext.Literal(name)); err != nil {
			return err
		}
	}
	return nil
}

// renew makes the shard the new cluster's, and stops it. Every id of the old cluster expires.
func (s *shard) renew(ctx context.Context, key secret.Secret, clock time.Duration) error {
	if err := s.outcomes.SetWatermark(uint32(clock / time.Second)); err != nil {
		return err
	}
	// The default role may have been renamed. Then it keeps its password, as other roles do.
	rows, _ := s.db.Query(ctx, `SELECT format('ALTER ROLE %I PASSWORD %L', rolname, password)
		FROM pg_authid JOIN (VALUES ('sluice', $1), ('postgres', $2)) new (rolname, password) USING (rolname)`,
		key.Password("sluice"), key.Password("replication"))
	statements, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	// Their consumers may have had transactions that this cluster lacks. Earlier releases have no such table.
	statements = append(statements, "DO 'BEGIN UPDATE sluice.feed_slots SET lost = true, held_until = 0; EXCEPTION WHEN undefined_table THEN END'")
	if _, err := s.db.Exec(ctx, strings.Join(statements, ";")); err != nil {
		return err
	}
	s.db.Close()
	s.server.Stop(stopTime)
	return nil
}
