package postgres

import (
	"archive/tar"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"

	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/wal"
)

// Bounds that a member learns from its own disk take earlier damage for the truth. So they come from where the data came from.

// LacksBounds reports whether a gap in its WAL has cost the member its bounds.
func (s *soundness) LacksBounds() bool {
	p := s.running.Load()
	return p != nil && p.tracker.HasGap()
}

// InheritBounds gives a standby those of the primary that it follows.
func (s *soundness) InheritBounds(ctx context.Context, upstream Upstream) error {
	p := s.running.Load()
	if p == nil {
		return errNotRunning
	}
	defer func() { _ = s.root.RemoveAll(damage.SourceFile) }()
	const anySmallFile = "PG_VERSION" // since naming none has all of them read
	if err := s.askVouch(ctx, upstream, ".", anySmallFile); err != nil {
		return err
	}
	journal, err := s.root.Open(damage.SourceFile)
	if err != nil {
		return err
	}
	defer journal.Close()
	return p.tracker.Inherit(journal)
}

// AnswerPage tells a member that has no bound for a page how new that is here.
func (s *soundness) AnswerPage(ctx context.Context, q damage.PageQuestion) (wal.LSN, error) {
	p := s.running.Load()
	if p == nil {
		return 0, errNotRunning
	}
	at, err := p.tracker.AnswerPage(q)
	if !errors.Is(err, damage.ErrBehind) {
		return at, err
	}
	conn, err := p.Connect(ctx, false)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	if _, err := p.askReplayed(ctx, conn); err != nil {
		return 0, err
	}
	return p.tracker.AnswerPage(q)
}

// openTar passes on a tar file without its end, so that more can follow.
type openTar struct {
	to   io.Writer
	held []byte
}

func (o *openTar) Write(p []byte) (int, error) {
	const endSize = 2 * 512
	o.held = append(o.held, p...)
	passed, err := o.to.Write(o.held[:max(len(o.held)-endSize, 0)])
	o.held = append(o.held[:0], o.held[passed:]...)
	return len(p), err
}

// endWithBounds completes a base backup that has passed through an openTar.
func (s *soundness) endWithBounds(w io.Writer) error {
	if p := s.running.Load(); p != nil {
		_ = p.tracker.Save() // a full disk must stop no backup
	}
	files := tar.NewWriter(w)
	journal, err := s.root.Open(dataDir + "/" + damage.JournalFile)
	if errors.Is(err, fs.ErrNotExist) {
		return files.Close()
	} else if err != nil {
		return err
	}
	defer journal.Close()
	info, err := journal.Stat()
	if err == nil {
		err = files.WriteHeader(&tar.Header{Name: damage.SourceFile, Mode: 0o600, Size: info.Size(), ModTime: info.ModTime()})
	}
	if err == nil {
		_, err = io.CopyN(files, journal, info.Size())
	}
	return cmp.Or(err, files.Close())
}
