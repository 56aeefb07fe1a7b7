package postgres

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/sluicedb/sluice/internal/shard/bounds"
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

// An index that is built concurrently is in the catalog while it is written ahead of the WAL.
const finishedOnly = ` AND c.oid NOT IN (SELECT indexrelid FROM pg_index WHERE NOT indisvalid)`

// isUnusedHashPage tells the one by which a hash index grows, which is also written ahead of the WAL.
func isUnusedHashPage(page []byte) bool {
	const specialAt, specialSize, hashPageID = 16, 16, 0xFF80
	field := func(at int) uint16 { return binary.NativeEndian.Uint16(page[at:]) }
	return field(specialAt) == pageSize-specialSize && field(pageSize-2) == hashPageID && field(pageSize-4) == 0
}

// noteLed takes a stopped server's control file, before anything writes that, and after its files have been measured.
func (s *Server) noteLed(c control) error {
	if s.Replicated && c.ledLast() && !s.exists(labelFile) && !s.exists(ledMark) {
		file, err := s.root.Stat(controlFile)
		if err != nil {
			return err
		}
		if err := s.write(ledMark, s.earliestChange(file.ModTime()).Add(-ledSlack).Format(time.RFC3339), true); err != nil {
			return err
		}
	}
	s.led = s.exists(ledMark)
	return nil
}

// earliestChange allows for a clock that was set back: it also goes by the files that have changed since their sizes were saved.
func (s *Server) earliestChange(earliest time.Time) time.Time {
	e := &s.extents
	e.mu.Lock()
	defer e.mu.Unlock()
	for name, now := range e.changed {
		if at := time.Unix(now.Sec, 0); e.saved.Changed != nil && now != e.saved.Changed[name] && at.Before(earliest) {
			earliest = at
		}
	}
	return earliest
}

func (s *Server) forgetLed() error {
	s.led, s.ahead = false, nil
	return s.removeMark(ledMark)
}

// checkPages condemns a fenced former primary if any page lies beyond its position. PostgreSQL fills a new file before it
// flushes the WAL, so only the catalog can tell. If a standby takes no logins, that is left to its promotion, or it takes a new copy.
func (s *Server) checkPages(ctx context.Context, at wal.Position) (err error) {
	p := s.running.Load()
	if !s.led || p.pagesChecked {
		return nil
	}
	if s.ahead, err = s.filesAhead(ctx, at.LSN, p.hasChecksums); err != nil {
		return err
	}
	if name, err := s.firstPrepared(at, s.ahead); err != nil {
		return err
	} else if name != "" {
		return s.condemnAhead(name)
	}
	if xid, err := s.lostCommit(at); err != nil {
		return err
	} else if xid != 0 {
		return s.condemn(fmt.Sprintf("its WAL ends at %s, before the commit of transaction %d", at, xid))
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

func (s *Server) judgeAhead(ctx context.Context) error {
	for ; len(s.ahead) > 0; s.ahead = s.ahead[1:] {
		if listed, err := s.isListed(ctx, selectRelationFiles+finishedOnly, s.ahead[0]); err != nil {
			return err
		} else if listed {
			return s.condemnAhead(s.ahead[0])
		}
	}
	return nil
}

func (s *Server) condemnAhead(name string) error {
	return s.condemn(fmt.Sprintf("its WAL ends at %s, and %s has later changes", s.fencedAt, name))
}

// firstPrepared returns one of the files that a prepared transaction has made or dropped. No catalog has a new one yet,
// but all its WAL came before the transaction's state, which names it as the log does.
func (s *Server) firstPrepared(at wal.Position, names []string) (found string, err error) {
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
func (s *Server) unsure() error {
	switch {
	case s.led && s.goesOn:
		return fmt.Errorf("%w: %w", ErrUnsure, errGoesOn)
	case s.led && len(s.ahead) > 0:
		return fmt.Errorf("%w: %s has later changes", ErrUnsure, s.ahead[0])
	}
	return nil
}

// filesAhead returns the files that have a page from after end.
func (s *Server) filesAhead(ctx context.Context, end wal.LSN, hasChecksums bool) (ahead []string, err error) {
	mark, _ := s.root.ReadFile(ledMark)
	since, _ := time.Parse(time.RFC3339, string(mark)) // without it, all files are read
	s.extents.mu.Lock()
	err = s.measure(anyFile)
	names := slices.Collect(maps.Keys(s.extents.Files))
	s.extents.mu.Unlock()
	if err != nil {
		return nil, err
	}
	pages, page := bufio.NewReaderSize(nil, chunkPages*pageSize), make(bounds.Page, pageSize)
	isAhead := func(name string) (bool, error) {
		file, err := s.root.Open(path.Join(dataDir, name))
		if err != nil {
			return false, err
		}
		defer file.Close()
		if info, err := file.Stat(); err != nil || info.ModTime().Before(since) {
			return false, err
		}
		pages.Reset(file)
		for block := firstBlock(name); ctx.Err() == nil; block++ {
			if _, err := io.ReadFull(pages, page); err != nil {
				return false, err
			}
			if page.Position() > end && !isUnusedHashPage(page) && page.IsReadable(block, hasChecksums) {
				return true, nil
			}
		}
		return false, ctx.Err()
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !isRelationFile(name) })
	for _, name := range names {
		if isFirstSegment(name) {
			names = append(names, name+visibilityMap)
		}
	}
	for _, name := range names {
		switch found, err := isAhead(name); {
		case found:
			ahead = append(ahead, strings.TrimSuffix(name, visibilityMap))
		case err == nil, errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, fs.ErrNotExist):
		case errors.Is(err, syscall.EIO), errors.Is(err, fs.ErrPermission):
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		default:
			return nil, err
		}
	}
	return ahead, nil
}
