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

// judge compares the files that calls name with some Bounds. One that hurries fails rather than wait.
type judge struct {
	Bounds
	callers *callers
	hurries bool
}

// judge returns the reply to a call on a sound file.
func (j judge) judge(c *call) (reply, error) {
	var offset, size int64
	if c.number != unix.SYS_LSEEK {
		var err error
		if offset, size, err = j.callers.sharedRead(c); size == 0 {
			return goOn, err
		}
	}
	f, err := j.callers.fileOf(c)
	if f == nil {
		return goOn, err
	}
	defer f.release()
	switch {
	case f.name == "":
		return goOn, nil
	case c.number == unix.SYS_LSEEK:
		return j.judgeLength(f, f.name)
	}
	return goOn, j.judgeRead(f, offset, size)
}

func (j judge) judgeRead(f *file, offset, size int64) error {
	batch := batches.Get().(*[batchSize]byte)
	defer batches.Put(batch)
	read := (*file).read
	if j.hurries {
		read = (*file).readCached
	}
	for end := offset + size; offset < end; offset += batchSize {
		asked := int(min(end-offset, batchSize))
		got, err := read(f, batch[:asked], offset)
		if err != nil {
			return err
		}
		if err := j.JudgeRead(f.name, offset, asked, got); err != nil {
			return asDamage(err)
		}
	}
	return nil
}

// judgeLength takes the name of f, or of the next file of its relation. It replies with the very length that was
// judged, since the file may be cut a moment later. PostgreSQL never uses the position that lseek would have set.
func (j judge) judgeLength(f *file, name string) (reply, error) {
	length := goOn
	var failure error
	err := j.JudgeLength(name, func() (size int64, _ error) {
		size, failure = f.size(name)
		length = reply{value: size}
		return size, failure
	})
	switch {
	case failure != nil:
		err = failure
	case err != nil:
		err = asDamage(err)
	case length.value >= segmentSize && name == f.name:
		// PostgreSQL would take a missing file for the relation's end, and ask nothing. If the next is there, it asks about that one too.
		_, err = j.judgeLength(f, nextSegment(name))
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
