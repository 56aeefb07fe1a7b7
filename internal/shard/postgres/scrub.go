package postgres

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/wal"
)

// The scrub reads the relations' files again and again, checks their pages, and compares them with what pages.go remembers.

const (
	pagesFile = dataDir + "/sluice_pages"

	// scrubShare is the part of the time that it works, and scrubBurst how much of that it may save up.
	scrubShare = 100
	scrubBurst = 200 * time.Millisecond
	// firstScrub is how long a node that has just started looks at files that changed meanwhile, before it takes part.
	firstScrub = time.Second
	// rescrubTime is the least time between two readings of a file that has not changed.
	rescrubTime = 20 * time.Second
)

// scrub lasts for one run of PostgreSQL.
type scrub struct {
	server  *Server
	process *process
	files   map[string]*pageFile
	readAt  map[string]time.Duration
	redo    wal.LSN
	unsaved bool
	// It may work while the clock is ahead of busyUntil. began is the start of the work that is not counted there yet.
	busyUntil, began time.Duration
	buffer           []byte
	// requests brings those who want a pass at full speed, and waiting holds them until one begins.
	requests chan request
	waiting  []request
	hurried  bool
	// only, if not nil, has the files to which that pass keeps.
	only map[string]bool
}

// request is for all files if it names none.
type request struct {
	files  []string
	answer chan<- error
}

func newScrub(s *Server, p *process) *scrub {
	return &scrub{
		server: s, process: p, files: map[string]*pageFile{}, readAt: map[string]time.Duration{},
		busyUntil: alarm.Now(), buffer: make([]byte, chunkPages*pageSize), requests: make(chan request),
	}
}

// startScrub takes a fenced standby. Before that, replay may still put older images over pages.
func (s *Server) startScrub(ctx context.Context, p *process) {
	if p.scrub.Load() != nil {
		return
	}
	c, first := newScrub(s, p), !s.scrubbed && (s.exists(pagesFile) || s.exists(writesFile))
	if s.scrubbed = true; first {
		c.busyUntil -= firstScrub * scrubShare
	}
	p.scrub.Store(c)
	passed := make(chan struct{})
	go c.run(p.lifetime(), passed)
	if first {
		select {
		case <-passed:
		case <-ctx.Done():
		case <-time.After(firstScrub):
		}
	}
}

func (c *scrub) run(ctx context.Context, passed chan<- struct{}) {
	c.load()
	_ = c.round(ctx) // PostgreSQL reports what it cannot read
	for close(passed); ctx.Err() == nil; {
		c.busyUntil = max(c.busyUntil, alarm.Now()-scrubBurst*scrubShare)
		c.rest(ctx, alarm.Pulse())
		served := c.waiting
		c.waiting, c.hurried, c.only = nil, len(served) > 0, filesOf(served)
		maps.DeleteFunc(c.readAt, func(name string, _ time.Duration) bool { return c.hurried && c.covers(name) })
		err := c.round(ctx)
		for _, r := range served {
			r.answer <- err
		}
	}
}

// filesOf returns nil for all files.
func filesOf(requests []request) (files map[string]bool) {
	for _, r := range requests {
		if len(r.files) == 0 {
			return nil
		}
		if files == nil {
			files = map[string]bool{}
		}
		for _, name := range r.files {
			files[name] = true
		}
	}
	return files
}

func (c *scrub) covers(name string) bool { return c.only == nil || c.only[name] }

// hurry returns once the named files, or else all of the latest measurement, have been read.
func (c *scrub) hurry(ctx context.Context, files []string) error {
	answer := make(chan error, 1)
	select {
	case c.requests <- request{files, answer}:
	case <-ctx.Done():
	}
	select {
	case err := <-answer:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// rest waits until a channel is closed, unless somebody waits for the scrub.
func (c *scrub) rest(ctx context.Context, until <-chan struct{}) {
	if len(c.waiting) > 0 {
		return
	}
	select {
	case <-until:
	case <-ctx.Done():
	case r := <-c.requests:
		c.waiting = append(c.waiting, r)
	}
}

// pace counts the work since it last returned, and rests if that has used up the scrub's share.
func (c *scrub) pace(ctx context.Context) error {
	select {
	case r := <-c.requests:
		c.waiting = append(c.waiting, r)
	default:
	}
	if !c.hurried && len(c.waiting) == 0 {
		c.busyUntil += min(alarm.Now()-c.began, scrubBurst) * scrubShare // more than that is a stall
		for alarm.Now() < c.busyUntil && ctx.Err() == nil && len(c.waiting) == 0 {
			c.rest(ctx, alarm.Pulse())
		}
	}
	c.began = alarm.Now()
	return ctx.Err()
}

// round reads each file that is due, and returns the first failure.
func (c *scrub) round(ctx context.Context) (failure error) {
	c.began = alarm.Now()
	for _, name := range c.due() {
		if !c.hurried && len(c.waiting) > 0 {
			break // the whole pass comes next
		}
		if err := c.read(ctx, name); errors.Is(err, ErrDamaged) || ctx.Err() != nil {
			return err
		} else if !errors.Is(err, fs.ErrNotExist) {
			failure = cmp.Or(failure, err)
		}
	}
	if redo, err := c.server.redo(); err == nil && redo != c.redo {
		for _, f := range c.files {
			c.unsaved = f.settle(redo) || c.unsaved
		}
		c.redo = redo
	}
	if c.unsaved {
		c.unsaved = c.save() != nil
	}
	return cmp.Or(failure, c.pace(ctx))
}

// due goes by the latest measurement. The files that have changed come first.
func (c *scrub) due() []string {
	e := &c.server.extents
	e.mu.Lock()
	defer e.mu.Unlock()
	maps.DeleteFunc(c.files, func(name string, _ *pageFile) bool { return e.Files[name].Pages == 0 })
	maps.DeleteFunc(c.readAt, func(name string, _ time.Duration) bool { return e.Files[name].Pages == 0 })
	var changed, others []string
	for name, now := range e.Files {
		f := c.files[name]
		switch readAt, read := c.readAt[name]; {
		case !isRelationFile(name) || !c.covers(name):
		case f == nil || isLater(e.changed[name], f.Changed): // the measurement may be older than the reading
			changed = append(changed, name)
		default:
			if e.changed[name] == f.Changed && now.Pages == f.Pages {
				f.Since = max(f.Since, e.Redo)
			}
			if !read || c.began > readAt+rescrubTime {
				others = append(others, name)
			}
		}
	}
	return append(changed, others...)
}

func isLater(a, b unix.StatxTimestamp) bool {
	return cmp.Or(cmp.Compare(a.Sec, b.Sec), cmp.Compare(a.Nsec, b.Nsec)) > 0
}

func (c *scrub) read(ctx context.Context, name string) error {
	redo, err := c.server.redo()
	if err != nil {
		return err
	}
	file, err := c.server.root.Open(path.Join(dataDir, name))
	if err != nil {
		return err
	}
	defer file.Close()
	var stat unix.Statx_t
	if err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_SIZE|unix.STATX_CTIME, &stat); err != nil {
		return err
	}
	f := cmp.Or(c.files[name], &pageFile{Since: redo})
	c.files[name], c.readAt[name] = f, alarm.Now()
	f.resize(stat.Size / pageSize)
	for i := range f.Chunks {
		if err := c.pace(ctx); err != nil {
			return err
		}
		if err := c.readChunk(ctx, name, file, i, redo); errors.Is(err, io.EOF) {
			return nil // it has just shrunk, so its chunks still need the older Since
		} else if err != nil {
			return err
		}
	}
	f.Since, f.Changed = redo, stat.Ctime
	return nil
}

// readChunk returns io.EOF after it has checked the pages of one that has become shorter.
func (c *scrub) readChunk(ctx context.Context, name string, file *os.File, index int, redo wal.LSN) error {
	f, first := c.files[name], index*chunkPages
	place := placeOf(name, first)
	logged, _ := c.process.tracker.settled(place)
	n, short := file.ReadAt(c.buffer[:min(chunkPages, int(f.Pages)-first)*pageSize], int64(first)*pageSize)
	positions := make([]wal.LSN, 0, chunkPages)
	var filled, unmarked uint64
	for page := range slices.Chunk(c.buffer[:n-n%pageSize], pageSize) {
		number := first + len(positions)
		at, readable := trustedPosition(page, firstBlock(name)+number, c.process.hasChecksums)
		if !readable {
			if err := c.judgeUnreadable(ctx, name, file, number, page, redo); err != nil {
				return err
			}
		}
		if at < redo && holdsRows(page) {
			filled |= 1 << len(positions)
		}
		if at != 0 && at < redo && !isAllVisible(page) {
			unmarked |= 1 << len(positions)
		}
		positions = append(positions, at)
	}
	if err := c.judgeMap(ctx, name, first, unmarked, redo); err != nil {
		return err
	}
	if _, lost := logged.lost(positions); lost {
		if err := c.process.tracker.judge(ctx, c.process, place); err != nil {
			return err
		}
	}
	c.process.tracker.noteFilled(place, filled, redo)
	known := &f.Chunks[index]
	if page, lost := known.seen.lost(positions); lost {
		if err := c.judgeLoss(ctx, name, first+page, positions[page] == 0); err != nil {
			return err
		}
		clear(f.Chunks)
		c.unsaved = true
	}
	// A page that has changed since the redo point may also have been truncated away, so it is settled no longer.
	var settled sight
	settled.note(positions, redo)
	known.seen.note(positions, unknown)
	c.unsaved, known.Settled = c.unsaved || settled != known.Settled, settled
	return short
}

// load starts from nothing if what was saved is not whole. It is not synced, since it can be learned again.
func (c *scrub) load() {
	saved, _ := c.server.root.ReadFile(pagesFile)
	c.files = decodePages(saved)
	for _, f := range c.files {
		f.restart()
	}
}

func (c *scrub) save() error { return c.server.saveSealed(c.process, pagesFile, c.files, false) }
