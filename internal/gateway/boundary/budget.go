package boundary

import (
	"cmp"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Config sizes a Budget. Zero values take the defaults.
type Config struct {
	// Memory is the most bytes held in chunks and stream windows: 64 MiB by default.
	Memory int64
	// Spill is the most bytes on disk, if that has the room: 32 GiB by default.
	Spill int64
	// Dir holds the spill file, which has no name: the system's temporary directory by default.
	Dir string
}

const (
	// Most results fit a small chunk, so thousands of waiting sessions cost little.
	smallChunk = 1 << 10
	largeChunk = 32 << 10
	// measureEvery is how far the spill file grows between two looks at its disk, which others may be filling too.
	measureEvery = 1 << 20
	// ahead is how much of the disk the file takes before it is needed, so that work under way survives the disk's filling.
	ahead = 32 << 20
	// A lasting queue takes one part in lastingShare of the memory.
	lastingShare = 16
)

var errNoRoomToKeep = func() error {
	e := sqlerr.New("53400", "the gateway has no more room to keep rows for this session")
	e.Hint = "Use a cursor without SCROLL and WITH HOLD, close other cursors, or give the gateway a larger --spill-size and a disk that holds it."
	return e
}()

var (
	smallChunks = sync.Pool{New: func() any { return new([smallChunk]byte) }}
	largeChunks = sync.Pool{New: func() any { return new([largeChunk]byte) }}
)

// Budget is one gateway's memory and disk for buffered results and kept input.
type Budget struct {
	config       Config
	memory       atomic.Int64
	spilled      atomic.Int64
	everSpilled  atomic.Int64
	earlyFlushes atomic.Int64
	file         *os.File
	// room is how large the file may become, as of its last growth.
	room atomic.Int64

	mu    sync.Mutex
	end   int64   // of the file's blocks
	taken int64   // from the disk
	free  []int64 // offsets of unused blocks below end
}

// NewBudget returns an unused Budget.
func NewBudget(c Config) (*Budget, error) {
	c.Memory, c.Spill = cmp.Or(c.Memory, 64<<20), cmp.Or(c.Spill, 32<<30)
	file, err := os.CreateTemp(c.Dir, "sluice-spill-")
	if err == nil {
		err = os.Remove(file.Name())
	}
	if err != nil {
		return nil, fmt.Errorf("create the spill file: %w", err)
	}
	b := &Budget{config: c, file: file}
	return b, b.measureRoom()
}

// measureRoom needs b.mu, once b is in use.
func (b *Budget) measureRoom() error {
	var disk unix.Statfs_t
	if err := unix.Fstatfs(int(b.file.Fd()), &disk); err != nil {
		return diskError(err)
	}
	b.taken = max(b.taken, b.end)
	room := min(b.config.Spill, b.taken+int64(disk.Bavail)*disk.Bsize)
	// If this fails, writes can still take the room.
	if wanted := min(b.end+ahead, room); wanted > b.taken && unix.Fallocate(int(b.file.Fd()), 0, b.taken, wanted-b.taken) == nil {
		b.taken = wanted
	}
	b.room.Store(room)
	return nil
}

// Size returns Config.Memory.
func (b *Budget) Size() int64 { return b.config.Memory }

// Close frees the spill file.
func (b *Budget) Close() error { return b.file.Close() }

// Usage is a Budget's state.
type Usage struct {
	// Memory and Spilled are the bytes held now, and EverSpilled all that were written to disk.
	Memory, Spilled, EverSpilled int64
	// EarlyFlushes counts the times that results left for none of the boundary's reasons.
	EarlyFlushes int64
}

// Usage returns the current state.
func (b *Budget) Usage() Usage {
	return Usage{b.memory.Load(), b.spilled.Load(), b.everSpilled.Load(), b.earlyFlushes.Load()}
}

// Scarce reports whether what is left should be kept for transactions already begun.
func (b *Budget) Scarce() bool { return b.spilled.Load() > b.room.Load()/4*3 }

// Ample reports whether there is room for rows that nobody has asked for yet. Those never make it Scarce.
func (b *Budget) Ample() bool { return b.spilled.Load() <= b.room.Load()/2 }

// spares reports whether a lasting queue of that size may grow. Its bytes count half again, so one alone stops at a third of the
// disk. One of a few chunks may go on until halfway from Ample to Scarce, so that others' large ones do not stop it.
func (b *Budget) spares(size int64) bool {
	spilled, room := b.spilled.Load(), b.room.Load()
	return spilled+size/2 < room/2 || size < 8*largeChunk && spilled < room/8*5
}

// Reserve takes n bytes of memory for a large transfer, if that leaves a quarter for small ones.
func (b *Budget) Reserve(n int) bool { return b.reserve(n, b.config.Memory/4*3) }

// Return gives back reserved memory.
func (b *Budget) Return(n int) { b.memory.Add(int64(-n)) }

func (b *Budget) reserve(n int, limit int64) bool {
	if b.memory.Add(int64(n)) > limit {
		b.Return(n)
		return false
	}
	return true
}

// chunk returns an empty chunk, or nil if memory is used up.
func (b *Budget) chunk(small bool) []byte {
	switch {
	case !small && b.Reserve(largeChunk):
		return largeChunks.Get().(*[largeChunk]byte)[:0]
	case small && b.reserve(smallChunk, b.config.Memory):
		return smallChunks.Get().(*[smallChunk]byte)[:0]
	}
	return nil
}

func (b *Budget) freeChunk(c []byte) {
	b.Return(cap(c))
	if cap(c) == smallChunk {
		smallChunks.Put((*[smallChunk]byte)(c[:smallChunk]))
	} else {
		largeChunks.Put((*[largeChunk]byte)(c[:largeChunk]))
	}
}

// block returns the offset of largeChunk unused bytes in the spill file.
func (b *Budget) block() (offset int64, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.free) == 0 && (b.end%measureEvery == 0 || b.end+largeChunk > b.room.Load()) {
		if err := b.measureRoom(); err != nil {
			return 0, err
		}
	}
	switch n := len(b.free); {
	case n > 0:
		offset, b.free = b.free[n-1], b.free[:n-1]
	case b.end+largeChunk > b.room.Load():
		return 0, sqlerr.New("53400", "the gateway's %d MiB of disk for buffered results is used up", b.room.Load()>>20)
	default:
		offset, b.end = b.end, b.end+largeChunk
	}
	b.spilled.Add(largeChunk)
	return offset, nil
}

func (b *Budget) freeBlock(offset int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.free = append(b.free, offset)
	if b.spilled.Add(-largeChunk) == 0 && b.end > ahead && b.file.Truncate(ahead) == nil {
		b.end, b.taken, b.free = 0, ahead, nil
	}
}

func diskError(err error) error {
	return sqlerr.New("58030", "the gateway cannot buffer results on disk: %v", err)
}
