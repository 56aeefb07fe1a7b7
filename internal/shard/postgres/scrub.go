package postgres

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"maps"
	"math"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/wal"
)

// The scrub reads the relations' files again and again, and compares their pages with what pages.go remembers.

const (
	pagesFile = dataDir + "/sluice_pages"

	// scrubShare is the part of the time that it works, and scrubBurst how much of that it may save up.
	scrubShare = 100
	scrubBurst = 200 * time.Millisecond
	// firstScrub is how long a node that has just started looks at files that changed meanwhile, before it takes part.
	firstScrub = time.Second
	// rescrubTime is the least time between two readings of a file that has not changed.
	rescrubTime = 20 * time.Second
	// judgeTime bounds the search for an excuse.
	judgeTime = time.Minute
)

// selectScrubbedFiles leaves out the kinds of index that may clear a page without logging it.
const selectScrubbedFiles = selectRelationFiles + ` AND (relkind = 'S' OR relam IN (SELECT oid FROM pg_am WHERE amname IN ('heap', 'btree')))`

var errInFlux = errors.New("the pages are being written")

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
}

// startScrub takes a fenced standby. Before that, replay may still put older images over pages.
func (s *Server) startScrub(ctx context.Context, p *process) {
	if p.scrubbed {
		return
	}
	c := &scrub{server: s, process: p, files: map[string]*pageFile{}, readAt: map[string]time.Duration{}, busyUntil: alarm.Now()}
	first := !s.scrubbed && s.exists(pagesFile)
	if p.scrubbed, s.scrubbed = true, true; first {
		c.busyUntil -= firstScrub * scrubShare
	}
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
	c.round(ctx)
	for close(passed); ; c.round(ctx) {
		c.busyUntil = max(c.busyUntil, alarm.Now()-scrubBurst*scrubShare)
		select {
		case <-alarm.Pulse():
		case <-ctx.Done():
			return
		}
	}
}

// pace counts the work since it last returned, and rests if that has used up the scrub's share.
func (c *scrub) pace(ctx context.Context) error {
	c.busyUntil += min(alarm.Now()-c.began, scrubBurst) * scrubShare // more than that is a stall
	alarm.Sleep(ctx, c.busyUntil-alarm.Now())
	c.began = alarm.Now()
	return ctx.Err()
}

// round reads each file that is due.
func (c *scrub) round(ctx context.Context) {
	c.began = alarm.Now()
	for _, name := range c.due() {
		if err := c.read(ctx, name); errors.Is(err, ErrDamaged) || ctx.Err() != nil {
			return
		} else if err != nil {
			slog.Debug("cannot scrub a file", "file", name, "error", err) // PostgreSQL reports what it cannot read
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
	_ = c.pace(ctx)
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
		case !isRelationFile(name):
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
	whole := true
	for i := range f.Chunks {
		if err := c.pace(ctx); err != nil {
			return err
		}
		if err := c.readChunk(ctx, name, file, i, redo); errors.Is(err, errInFlux) {
			whole = false
		} else if err != nil {
			return err
		}
	}
	// A chunk that was passed over may still remember pages from before a truncation.
	if whole {
		f.Since, f.Changed = redo, stat.Ctime
	}
	return nil
}

func (c *scrub) readChunk(ctx context.Context, name string, file *os.File, index int, redo wal.LSN) error {
	f := c.files[name]
	known := &f.Chunks[index]
	positions, err := c.positions(file, index)
	if err != nil {
		return err
	}
	expected := min(chunkPages, int(f.Pages)-index*chunkPages)
	if len(positions) < expected {
		return errInFlux
	}
	positions = positions[:expected]
	// A page that has changed since the redo point may also have been truncated away, so it is settled no longer.
	next := chunk{seen: known.seen}
	next.seen.note(positions, math.MaxUint64)
	next.Settled.note(positions, redo)
	page, lost := known.seen.lost(positions)
	if !lost && next == *known {
		return nil
	}
	// A read beside a write may get a mixture.
	if again, err := c.positions(file, index); err != nil || len(again) < len(positions) || !slices.Equal(again[:len(positions)], positions) {
		return cmp.Or(err, errInFlux)
	}
	if !lost {
		c.unsaved = c.unsaved || next.Settled != known.Settled
		*known = next
		return nil
	}
	if err := c.judge(ctx, name, index*chunkPages+page, positions[page] == 0); err != nil {
		return err
	}
	clear(f.Chunks)
	c.unsaved = true
	return nil
}

// positions returns those in the headers of a chunk's pages.
func (c *scrub) positions(file *os.File, index int) (positions []wal.LSN, err error) {
	if c.buffer == nil {
		c.buffer = make([]byte, chunkPages*pageSize)
	}
	n, err := file.ReadAt(c.buffer, int64(index*len(c.buffer)))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	for page := range slices.Chunk(c.buffer[:n-n%pageSize], pageSize) {
		positions = append(positions, wal.LSN(binary.NativeEndian.Uint32(page))<<32|wal.LSN(binary.NativeEndian.Uint32(page[4:])))
	}
	return positions, nil
}

// judge condemns the member for a page that has gone back, unless the catalog or the WAL excuses that.
func (c *scrub) judge(ctx context.Context, name string, page int, zeroed bool) error {
	s := c.server
	ctx, cancel := context.WithTimeout(ctx, judgeTime)
	defer cancel()
	defer func() { c.began = alarm.Now() }() // it mostly waits
	conn, err := s.connectTo(ctx, s.Database, "")
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	suspects, err := amongRelations(ctx, conn, selectScrubbedFiles, map[string]uint64{name: uint64(page)})
	if err == nil && zeroed {
		err = s.removeLogged(ctx, suspects, c.files[name].Since)
	}
	if err = cmp.Or(err, ctx.Err()); err != nil || len(suspects) == 0 {
		return err
	}
	if s.running.Load() != c.process {
		return errNotRunning // the files may be others by now
	}
	return s.condemn(fmt.Sprintf("%spage %d of %s", hollowSign, page, name))
}

// load starts from nothing if what was saved is not whole. It is not synced, since it can be learned again.
func (c *scrub) load() {
	const sumSize = 4
	saved, err := c.server.root.ReadFile(pagesFile)
	if err != nil || len(saved) < sumSize || crc32.ChecksumIEEE(saved[sumSize:]) != binary.BigEndian.Uint32(saved) ||
		gob.NewDecoder(bytes.NewReader(saved[sumSize:])).Decode(&c.files) != nil {
		clear(c.files)
	}
	for _, f := range c.files {
		f.restart()
	}
}

func (c *scrub) save() error {
	var body strings.Builder
	sum := crc32.NewIEEE()
	if err := gob.NewEncoder(io.MultiWriter(&body, sum)).Encode(c.files); err != nil {
		return err
	}
	// The next start holds this lock while it decides whether the file still applies.
	c.server.extents.mu.Lock()
	defer c.server.extents.mu.Unlock()
	if c.server.running.Load() != c.process {
		return errNotRunning
	}
	return c.server.write(pagesFile, string(sum.Sum(nil))+body.String(), false)
}
