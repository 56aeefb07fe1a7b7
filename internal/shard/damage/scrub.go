package damage

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/throttle"
)

// The scrub reads the files of relations and logs again and again, checks their pages, and shows them to the tracker.

const (
	// chunkPages are read together.
	chunkPages = 64

	// scrubShare is the part of the time that it works, and scrubBurst how much of that it may save up.
	scrubShare = 100
	scrubBurst = 200 * time.Millisecond
	// busyShare is that part while the member IsBusy. A primary's statements wait for each pulse's work, which is then a millisecond.
	busyShare = 500
	// firstScrub is how long a node that has just started looks at files that changed meanwhile, before it takes part.
	firstScrub = time.Second
	// rescrubTime is the least time between two readings of a file that has not changed.
	rescrubTime = 20 * time.Second
)

// Scrub lasts for one run of PostgreSQL.
type Scrub struct {
	server       Server
	dir          Dir
	tracker      *Tracker
	extents      *Extents
	hasChecksums bool
	// readings has each file's last.
	readings map[string]reading
	// compared has the files about whose pages the others have answered, while the tracker is unsure.
	compared map[string]bool
	// isCompared says that of the file that is being read, so far.
	isCompared bool
	// It may work while the clock is ahead of busyUntil. began is the start of the work that is not counted there yet.
	busyUntil, began time.Duration
	buffer           []byte
	// learns says that it is on its first round, and pages have no bounds until that has seen them.
	learns bool
	// requests brings those who want a pass at full speed, and waiting holds them until one begins.
	requests chan request
	waiting  []request
	hurried  bool
	worker   *throttle.Worker
	// only, if not nil, has the pages to which that pass keeps.
	only Parts
}

type reading struct {
	at time.Duration
	// changed is the file's change time before that.
	changed unix.StatxTimestamp
}

// request is for all files if it names none.
type request struct {
	files  []string
	answer chan<- error
}

// StartScrub takes a fenced standby, since replay may put older images over pages before that. It runs until lifetime ends.
// If the node has just started on files that it knew, it first looks at those for a moment, or until ctx ends.
func StartScrub(ctx, lifetime context.Context, tracker *Tracker, extents *Extents, nodeIsNew bool) *Scrub {
	c := &Scrub{
		server: tracker.server, dir: extents.dir, tracker: tracker, extents: extents, hasChecksums: tracker.options.HasChecksums,
		readings: map[string]reading{}, compared: map[string]bool{}, busyUntil: alarm.Now(), buffer: make([]byte, chunkPages*pageSize), requests: make(chan request),
	}
	var patience time.Duration
	if nodeIsNew && tracker.resumed {
		patience = firstScrub
	}
	c.busyUntil -= patience * scrubShare
	passed := make(chan struct{})
	go c.run(lifetime, passed)
	select {
	case <-passed:
	case <-ctx.Done():
	case <-time.After(patience):
	}
	return c
}

func (c *Scrub) run(ctx context.Context, passed chan<- struct{}) {
	c.learns = true
	_ = c.round(ctx) // PostgreSQL reports what it cannot read
	c.learns = false
	for close(passed); ctx.Err() == nil; {
		c.busyUntil = max(c.busyUntil, alarm.Now()-scrubBurst*scrubShare)
		c.rest(ctx, alarm.Pulse())
		served := c.waiting
		c.waiting, c.hurried, c.only = nil, len(served) > 0, partsOf(served)
		c.worker = c.tracker.options.Throttle.Begin()
		maps.DeleteFunc(c.readings, func(name string, _ reading) bool { return c.hurried && c.covers(name) })
		err := c.round(ctx)
		for _, r := range served {
			r.answer <- err
		}
		if c.tracker.unsure.Load() && c.hasComparedAll() {
			c.tracker.becomeSure()
			clear(c.compared)
		}
	}
}

func (c *Scrub) hasComparedAll() bool {
	e := c.extents
	e.mu.Lock()
	defer e.mu.Unlock()
	for name := range e.Files {
		if bounds.Covers(name) && !c.compared[name] {
			return false
		}
	}
	return len(c.compared) > 0
}

// partsOf returns nil for all files.
func partsOf(requests []request) (parts Parts) {
	for _, r := range requests {
		if len(r.files) == 0 {
			return nil
		}
		if parts == nil {
			parts = Parts{}
		}
		for name, spans := range parseParts(r.files) {
			parts[name] = joined(append(parts[name], spans...), 0)
		}
	}
	return parts
}

func (c *Scrub) covers(name string) bool { return c.only == nil || c.only[name] != nil }

// Hurry returns once the named files or the Words of some Parts, or else all of the latest measurement, have been read.
func (c *Scrub) Hurry(ctx context.Context, files []string) error {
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
func (c *Scrub) rest(ctx context.Context, until <-chan struct{}) {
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
func (c *Scrub) pace(ctx context.Context) error {
	select {
	case r := <-c.requests:
		c.waiting = append(c.waiting, r)
	default:
	}
	if !c.hurried && len(c.waiting) == 0 {
		c.charge(min(alarm.Now()-c.began, scrubBurst)) // more than that is a stall
		for alarm.Now() < c.busyUntil && ctx.Err() == nil && len(c.waiting) == 0 {
			c.rest(ctx, alarm.Pulse())
		}
	} else if c.hurried {
		c.worker.Rest(ctx)
	}
	c.began = alarm.Now()
	return ctx.Err()
}

// charge saves up no time on a busy member, whose statements would wait for all of it at once.
func (c *Scrub) charge(work time.Duration) {
	if c.learns || !c.tracker.IsBusy() {
		c.busyUntil += work * scrubShare
	} else {
		c.busyUntil = max(c.busyUntil, alarm.Now()-alarm.Period) + min(cores.Stretch(work*busyShare), scrubBurst*scrubShare)
	}
}

// round reads each file that is due, and returns the first failure.
func (c *Scrub) round(ctx context.Context) (failure error) {
	c.began = alarm.Now()
	for _, name := range c.due() {
		if !c.hurried && len(c.waiting) > 0 {
			break // the whole pass comes next
		}
		c.isCompared = c.tracker.unsure.Load()
		err := c.read(ctx, name)
		if errors.Is(err, ErrDamaged) || ctx.Err() != nil {
			return err
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errUnlisted) {
			failure = cmp.Or(failure, err)
		} else if c.isCompared {
			c.compared[name] = true
		}
	}
	return cmp.Or(failure, c.pace(ctx))
}

// due goes by the latest measurement. The files that have changed last come first.
func (c *Scrub) due() (names []string) {
	e := c.extents
	e.mu.Lock()
	defer e.mu.Unlock()
	maps.DeleteFunc(c.readings, func(name string, _ reading) bool { return e.Files[name].Pages == 0 })
	for name := range e.Files {
		last, read := c.readings[name]
		hasChanged := compareTimes(e.changed[name], last.changed) > 0 // the measurement may be older than the reading
		if isDue := !read || hasChanged || c.began > last.at+rescrubTime; isDue && c.covers(name) && bounds.Covers(name) {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b string) int { return compareTimes(e.changed[b], e.changed[a]) })
	return names
}

func compareTimes(a, b unix.StatxTimestamp) int {
	return cmp.Or(cmp.Compare(a.Sec, b.Sec), cmp.Compare(a.Nsec, b.Nsec))
}

func (c *Scrub) read(ctx context.Context, name string) error {
	file, err := c.dir.open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	var stat unix.Statx_t
	if err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_SIZE|unix.STATX_CTIME, &stat); err != nil {
		return err
	}
	spans := []span{wholeFile}
	if c.only != nil {
		spans = c.only[name]
	}
	if spans[0] == wholeFile {
		c.readings[name] = reading{alarm.Now(), stat.Ctime}
	} else {
		c.isCompared = false
	}
	parsed, _ := bounds.ParseFile(name)
	if isUnlogged := !parsed.IsLog() && c.dir.exists(parsed.First().String()+"_init"); isUnlogged {
		return nil
	}
	for _, s := range spans {
		for first := s.first; first < min(s.beyond, int(stat.Size/pageSize)); first += chunkPages {
			if err := c.pace(ctx); err != nil {
				return err
			}
			if err := c.readChunk(ctx, parsed, file, first, min(chunkPages, s.beyond-first)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Scrub) readChunk(ctx context.Context, name bounds.File, file *os.File, first, count int) error {
	checkpoint := c.tracker.checkpoint()
	n, err := file.ReadAt(c.buffer[:count*pageSize], int64(first)*pageSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	pages := make([]bounds.Page, n/pageSize)
	var unmarked uint64
	for i := range pages {
		page := bounds.Page(c.buffer[i*pageSize:][:pageSize])
		if !name.IsLog() && !page.IsReadable(name.Block(first+i), c.hasChecksums) {
			if err := c.judgeUnreadable(ctx, name, file, first+i, page, checkpoint.Redo); err != nil {
				return err
			}
			continue
		}
		if c.isCompared && name.HasLength() && page.IsZeros() {
			c.isCompared, _ = c.tracker.askOthers(name, first+i)
		}
		if pages[i] = page; !name.IsLog() && page.HasPosition() && page.Position() < checkpoint.Redo && !page.IsAllVisible() {
			unmarked |= 1 << i
		}
	}
	if c.isCompared && name.HasLength() {
		if c.isCompared, err = c.tracker.compare(ctx, name, first, pages, checkpoint.Redo); err != nil {
			return err
		}
	}
	if err := c.judgeMap(ctx, name, first, unmarked, checkpoint.Redo); err != nil {
		return err
	}
	return c.tracker.checkPages(ctx, name, first, pages, checkpoint)
}
