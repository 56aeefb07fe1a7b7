package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/crashpoint"
)

// tidy finishes or undoes whatever was interrupted, so that the data directory is whole or absent.
func (s *Server) tidy() error {
	if err := s.root.RemoveAll(partialDir); err != nil {
		return err
	}
	// Removing an empty directory succeeds, and removing any other fails.
	_ = s.root.Remove(dataDir)
	if s.exists(rewindMark) || s.exists(completeDir) {
		if err := s.Discard(); err != nil {
			return err
		}
	}
	if s.exists(completeDir) {
		return s.rename(completeDir, dataDir)
	}
	return nil
}

// Discard stops PostgreSQL and removes its data.
func (s *Server) Discard() error {
	s.Stop(0)
	if err := s.root.RemoveAll(partialDir); err != nil {
		return err
	}
	if s.exists(dataDir) {
		if err := s.rename(dataDir, partialDir); err != nil {
			return err
		}
	}
	s.damage.Store(nil)
	crashpoint.Reach("data-discarded")
	return errors.Join(s.root.RemoveAll(partialDir), s.unmark())
}

func (s *Server) unmark() error {
	return errors.Join(s.root.RemoveAll(rewindMark), s.sync("."))
}

// make has a program fill a new directory, which then takes the data directory's place.
func (s *Server) make(ctx context.Context, program string, args ...string) error {
	s.Stop(0)
	if err := cmp.Or(s.tidy(), s.writeAccess()); err != nil {
		return err
	}
	if _, err := s.run(ctx, program, append(args, "--pgdata="+inherited+partialDir)...); err != nil {
		return errors.Join(err, s.root.RemoveAll(partialDir))
	}
	crashpoint.Reach("data-made")
	if err := s.rename(partialDir, completeDir); err != nil {
		return err
	}
	crashpoint.Reach("data-complete")
	return s.tidy()
}

// initOptions sort text by its bytes, which is the fastest order and the only one that no library update can change.
var initOptions = []string{"--username=postgres", "--no-instructions", "--encoding=UTF8", "--locale=C", "--lc-ctype=" + ctypeLocale, "--data-checksums"}

// Init makes a shard's first data directory.
func (s *Server) Init(ctx context.Context) error {
	const passwordFile = runDir + "/password"
	if err := s.write(passwordFile, s.password(), false); err != nil {
		return err
	}
	defer s.root.Remove(passwordFile) //nolint:errcheck // the directory is private
	args := []string{"--pwfile=" + inherited + passwordFile, "--auth=scram-sha-256", fmt.Sprint("--wal-segsize=", segmentMB)}
	return s.make(ctx, "initdb", append(args, initOptions...)...)
}

// Copy takes a base backup of upstream. Any present data stays until the copy is complete.
func (s *Server) Copy(ctx context.Context, upstream Upstream) error {
	return s.make(ctx, "pg_basebackup", "--dbname="+conninfo(upstream.Addr, "copy"), "--slot="+upstream.Slot.String(),
		"--wal-method=stream", "--checkpoint=fast", "--status-interval=1", "--no-manifest", "--no-password")
}

// ErrNoUpstream is wrapped by the error of a rewind that could not begin, and has left the data as it was.
var ErrNoUpstream = errors.New("the primary does not answer")

// Rewind brings a fenced standby that has diverged back onto upstream's
// history. If it fails, the data may count as empty from then on.
func (s *Server) Rewind(ctx context.Context, upstream Upstream) error {
	// pg_rewind takes the ends of both logs from control files.
	if _, err := s.settle(ctx); err != nil {
		return err
	}
	if err := s.checkpointOn(ctx, upstream.Addr); err != nil {
		return fmt.Errorf("%w: %w", ErrNoUpstream, err)
	}
	if err := s.write(rewindMark, "", true); err != nil {
		return err
	}
	crashpoint.Reach("rewind-marked")
	_, err := s.run(ctx, "pg_rewind", "--target-pgdata="+inherited+dataDir, "--source-server="+conninfo(upstream.Addr, "rewind"), "--no-ensure-shutdown")
	if err != nil {
		return err
	}
	if !s.exists(labelFile) {
		return errors.New("pg_rewind found nothing to do")
	}
	crashpoint.Reach("rewind-copied")
	// The files are whole only after some of upstream's WAL. While they count
	// as empty, the standby streams under a name whose acknowledgements do not count.
	p, err := s.start(ctx, s.streaming(upstream, "rewind"))
	if err != nil {
		return err
	}
	ctx, cancel := p.streams(ctx)
	defer cancel(nil)
	if _, err := p.log.await(ctx, func(state progress) bool { return state.consistent }); err != nil {
		s.Stop(0)
		return err
	}
	return s.unmark()
}

func (s *Server) checkpointOn(ctx context.Context, addr string) error {
	config, err := pgconn.ParseConfig(endpoint(addr))
	if err != nil {
		return err
	}
	config.Password, config.RuntimeParams = s.password(), nil
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	_, err = query(ctx, conn, "CHECKPOINT")
	return errors.Join(err, conn.Close(ctx))
}
