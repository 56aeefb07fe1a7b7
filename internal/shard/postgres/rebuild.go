package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"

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
	s.closeSearch()
	if err := s.root.RemoveAll(partialDir); err != nil {
		return err
	}
	if s.exists(dataDir) {
		if err := s.rename(dataDir, partialDir); err != nil {
			return err
		}
	}
	s.damage.Store(nil)
	s.condemned.Store(false)
	s.wrote.Store(nil)
	s.tail = tail{}
	crashpoint.Reach("data-discarded")
	return errors.Join(s.root.RemoveAll(partialDir), s.unmark())
}

// MarkCleared notes that both other members hold all that this one has acknowledged: it is new, or about to give up its data.
func (s *Server) MarkCleared() error { return s.write(clearedMark, "", true) }

// Cleared reports whether that still holds. Then a member that is empty is no lost disk.
func (s *Server) Cleared() bool { return s.exists(clearedMark) }

// endCleared comes before anything that the member could acknowledge.
func (s *Server) endCleared() error { return s.removeMark(clearedMark) }

func (s *storage) removeMark(name string) error {
	if !s.exists(name) {
		return nil
	}
	return cmp.Or(s.root.Remove(name), s.sync(path.Dir(name)))
}

func (s *Server) unmark() error {
	return errors.Join(s.root.RemoveAll(rewindMark), s.sync("."))
}

// make has a program fill a new directory, which takes the data directory's place if it passes a check.
func (s *Server) make(ctx context.Context, check func() error, program string, args ...string) error {
	s.Stop(0)
	if err := cmp.Or(s.tidy(), s.writeAccess()); err != nil {
		return err
	}
	_, err := s.run(ctx, program, append(args, "--pgdata="+inherited+partialDir)...)
	if err == nil {
		err = check()
	}
	if err != nil {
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
	return s.make(ctx, ctx.Err, "initdb", append(args, initOptions...)...)
}

// Copy takes a base backup of upstream. Any present data stays until the copy is complete, and vouched for.
func (s *Server) Copy(ctx context.Context, upstream Upstream) error {
	return s.copy(ctx, upstream, func() error { return s.askVouch(ctx, upstream, partialDir) })
}

func (s *Server) copy(ctx context.Context, upstream Upstream, check func() error) error {
	defer s.writeCopyBack(ctx)()
	return s.make(ctx, check, "pg_basebackup", "--dbname="+conninfo(upstream.Addr, "copy"), "--slot="+upstream.Slot.String(),
		"--wal-method=stream", "--checkpoint=fast", "--status-interval=1", "--no-manifest", "--no-password")
}
