package guard

import (
	"fmt"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	pageSize = 8 << 10
	// segmentSize fills a relation's file, and the next page lies in another.
	segmentSize = 1 << 30
	// batchSize is the most that PostgreSQL reads at once, by default.
	batchSize = 16 * pageSize
)

// Bounds know what the files must at least hold, and fail if one holds less. They name it from the data directory.
// Their methods run concurrently, while a process of PostgreSQL waits.
type Bounds interface {
	// JudgeRead gets less than was asked for at the file's end.
	JudgeRead(file string, offset int64, asked int, got []byte) error
	// JudgeLength measures the file itself, since others may be extending it.
	JudgeLength(file string, size func() (int64, error)) error
}

// Damage says what a file has lost.
type Damage string

func (d Damage) Error() string { return string(d) }

var batches = sync.Pool{New: func() any { return new([batchSize]byte) }}

func (g *Guard) judge(c *call) error {
	if c.number == unix.SYS_LSEEK {
		f, err := g.callers.fileOf(c)
		if f == nil {
			return err
		}
		return g.judgeLength(f, f.name)
	}
	offset, size, err := g.callers.sharedRead(c)
	if size == 0 {
		return err
	}
	f, err := g.callers.open(c)
	if f == nil {
		return err
	}
	defer f.close()
	return g.judgeRead(f, offset, size)
}

func (g *Guard) judgeRead(f *file, offset, size int64) error {
	batch := batches.Get().(*[batchSize]byte)
	defer batches.Put(batch)
	for end := offset + size; offset < end; offset += batchSize {
		asked := int(min(end-offset, batchSize))
		got, err := f.read(batch[:asked], offset)
		if err != nil {
			return err
		}
		if err := g.config.Bounds.JudgeRead(f.name, offset, asked, got); err != nil {
			return Damage(err.Error())
		}
	}
	return nil
}

// judgeLength takes the name of f, or of a later file of its relation.
func (g *Guard) judgeLength(f *file, name string) error {
	var size int64
	var failure error
	err := g.config.Bounds.JudgeLength(name, func() (int64, error) {
		size, failure = f.size(name)
		return size, failure
	})
	switch {
	case failure != nil:
		return failure
	case err != nil:
		return Damage(err.Error())
	case size >= segmentSize: // PostgreSQL would take a missing file for the relation's end, and ask nothing
		return g.judgeLength(f, nextSegment(name))
	}
	return nil
}

func nextSegment(name string) string {
	relation, suffix, _ := strings.Cut(name, ".")
	segment, _ := strconv.Atoi(suffix)
	return fmt.Sprint(relation, ".", segment+1)
}
