package guard

import (
	"errors"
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

// judge returns the reply to a call on a sound file.
func (g *Guard) judge(c *call) (reply, error) {
	if c.number == unix.SYS_LSEEK {
		f, err := g.callers.fileOf(c)
		if f == nil {
			return goOn, err
		}
		return g.judgeLength(f, f.name)
	}
	offset, size, err := g.callers.sharedRead(c)
	if size == 0 {
		return goOn, err
	}
	f, err := g.callers.open(c)
	if f == nil {
		return goOn, err
	}
	defer f.close()
	return goOn, g.judgeRead(f, offset, size)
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
			return asDamage(err)
		}
	}
	return nil
}

// judgeLength takes the name of f, or of a later file of its relation. It replies with the very length that was
// judged, since the file may be cut a moment later. PostgreSQL never uses the position that lseek would have set.
func (g *Guard) judgeLength(f *file, name string) (reply, error) {
	length := goOn
	var failure error
	err := g.config.Bounds.JudgeLength(name, func() (size int64, _ error) {
		size, failure = f.size(name)
		length = reply{value: size}
		return size, failure
	})
	switch {
	case failure != nil:
		err = failure
	case err != nil:
		err = asDamage(err)
	case length.value >= segmentSize: // PostgreSQL would take a missing file for the relation's end, and ask nothing
		_, err = g.judgeLength(f, nextSegment(name))
	}
	return length, err
}

// asDamage takes an error of the Bounds. One of a system call says only that they could not judge.
func asDamage(err error) error {
	if errors.As(err, new(unix.Errno)) {
		return err
	}
	return Damage(err.Error())
}

func nextSegment(name string) string {
	relation, suffix, _ := strings.Cut(name, ".")
	segment, _ := strconv.Atoi(suffix)
	return fmt.Sprint(relation, ".", segment+1)
}
