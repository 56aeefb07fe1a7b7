package postgres

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/wal"
)

// A primary writes a page only once the WAL that changed it is on the disk. If damage then cuts that WAL short, its
// recovery notices nothing, and the page keeps a change whose transaction id will be used again. So a former primary
// compares its pages with the end of its log. A standby's control file does the same for it.

const (
	// ledMark is in a former primary's data until it follows or leads again, since its first recovery makes the control file
	// a standby's. It holds a time before the last checkpoint's end, by the clock of the files.
	ledMark = dataDir + "/sluice_led"
	// ledSlack allows for the pages that were written as that checkpoint ended.
	ledSlack = time.Minute
)

// readPatience is how long a Fence waits for that comparison. Tests lengthen it.
var readPatience = time.Second

// noteLed takes a stopped server's control file, before anything writes that, and after its files have been measured.
func (s *soundness) noteLed(c control) error {
	if s.lastWrites = (lastWrites{}); s.Replicated && c.ledLast() && !s.exists(labelFile) && !s.exists(ledMark) {
		s.lastWrites = s.findLastWrites()
		file, err := s.root.Stat(controlFile)
		if err != nil {
			return err
		}
		if err := s.write(ledMark, s.search.extents.EarliestChange(file.ModTime()).Add(-ledSlack).Format(time.RFC3339), true); err != nil {
			return err
		}
	}
	s.led = s.exists(ledMark)
	return nil
}

func (s *soundness) forgetLed() error {
	s.led, s.ahead = false, nil
	return s.removeMark(ledMark)
}

// reading is a former primary's search of its files for pages beyond its position.
type reading struct {
	done  chan struct{}
	ahead []string
	err   error
}

// checkPages condemns a fenced former primary whose files are ahead of its position. What takes longer than a moment is left to awaitPages.
func (s *soundness) checkPages(ctx context.Context, at wal.Position) error {
	p := s.running.Load()
	if !s.Unread() {
		return nil
	}
	if p.reading == nil {
		if xid, err := s.lostCommit(at); err != nil {
			return err
		} else if xid != 0 {
			return s.condemn(fmt.Sprintf("its WAL ends at %s, before the commit of transaction %d", at, xid))
		}
		p.reading = s.startReading(p, at)
		select {
		case <-p.reading.done:
		case <-ctx.Done():
		case <-time.After(readPatience):
		}
	}
	select {
	case <-p.reading.done:
		return s.awaitPages(ctx)
	default:
		return ctx.Err()
	}
}

func (s *soundness) startReading(p *process, at wal.Position) *reading {
	mark, _ := s.root.ReadFile(ledMark)
	since, _ := time.Parse(time.RFC3339, string(mark)) // without it, all files are read
	r, written := &reading{done: make(chan struct{})}, s.lastWrites
	go func() {
		defer close(r.done)
		r.ahead, r.err = p.extents.FilesAhead(p.lifetime(), since, s.spared(written, at), at.LSN, p.hasChecksums)
	}()
	return r
}

// Unread reports whether a fenced member must wait for its files to be read before it leads, follows or rewinds.
func (s *soundness) Unread() bool {
	p := s.running.Load()
	return s.led && p != nil && !p.pagesChecked
}

// awaitPages judges what the reading has found. PostgreSQL fills a new file before it flushes the WAL,
// so only the catalog can tell. If a standby takes no logins, that is left to its promotion, or it takes a new copy.
func (s *soundness) awaitPages(ctx context.Context) error {
	if !s.Unread() {
		return nil
	}
	p, at := s.running.Load(), s.fencedAt
	if p.reading == nil {
		return errors.New("its files have not been read")
	}
	select {
	case <-p.reading.done:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if err := p.reading.err; err != nil {
		p.reading = nil
		return err
	}
	s.ahead = p.reading.ahead
	if name, err := s.firstPrepared(at, s.ahead); err != nil {
		return err
	} else if name != "" {
		return s.condemnAhead(name)
	}
	if state, _ := p.log.current(); state.readable {
		asking, cancel := context.WithTimeout(ctx, loginPatience)
		defer cancel()
		if err := s.judgeAhead(asking); errors.Is(err, ErrDamaged) {
			return err
		}
	}
	p.pagesChecked = ctx.Err() == nil
	return ctx.Err()
}

func (s *soundness) judgeAhead(ctx context.Context) error {
	for ; len(s.ahead) > 0; s.ahead = s.ahead[1:] {
		if finished, err := damage.Finished(ctx, s.search, s.ahead[0]); err != nil {
			return err
		} else if len(finished) > 0 {
			return s.condemnAhead(s.ahead[0])
		}
	}
	return nil
}

func (s *soundness) condemnAhead(name string) error {
	return s.condemn(fmt.Sprintf("its WAL ends at %s, and %s has later changes", s.fencedAt, name))
}

// firstPrepared returns one of the files that a prepared transaction has made or dropped. No catalog has a new one yet,
// but all its WAL came before the transaction's state, which names it as the log does.
func (s *soundness) firstPrepared(at wal.Position, names []string) (found string, err error) {
	if len(names) == 0 {
		return "", nil
	}
	search := func(state []byte) {
		for _, name := range names {
			if file, _ := bounds.ParseFile(name); bytes.Contains(state, file.Relation().Bytes()) {
				found = name
			}
		}
	}
	redo, err := s.redo()
	if err != nil {
		return "", err
	}
	err = s.scanWAL(at, redo, func(r *wal.Record) {
		if r.Prepares() {
			search(r.Data)
		}
	})
	if err != nil && !wal.IsFault(err) { // a restartpoint has removed that WAL, and written the states
		return "", err
	}
	states, err := s.names(path.Join(dataDir, preparedDir))
	for _, name := range states {
		state, readErr := s.root.ReadFile(path.Join(dataDir, preparedDir, name))
		search(state)
		err = cmp.Or(err, readErr)
	}
	return found, err
}

// unsure fails for a former primary whose files may hold changes that its WAL has lost.
func (s *soundness) unsure(ctx context.Context) error {
	switch err := s.awaitPages(ctx); {
	case err != nil:
		return err
	case s.led && s.goesOn:
		return fmt.Errorf("%w: %w", ErrUnsure, errGoesOn)
	case s.led && len(s.ahead) > 0:
		return fmt.Errorf("%w: %s has later changes", ErrUnsure, s.ahead[0])
	}
	return nil
}
