package stash

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"syscall"

	"github.com/sluicedb/sluice/internal/link"
)

// diskShare says that the files may take a quarter of the room that the disk has without them. A full disk would end the term.
const diskShare = 4

// Disk is where a node keeps the files.
type Disk interface {
	// CreateTemporary makes a file that Close removes.
	CreateTemporary(name string) (io.WriteCloser, error)
	FreeBytes() (uint64, error)
}

// Serve has a node take files. The function returns its disk, if it has one yet.
func Serve(mux *link.Mux, disk func() (Disk, error)) {
	held := new(atomic.Int64)
	mux.Handle(kindOpen, func(stream *link.Stream) link.Handler {
		r := &receiver{stream: stream, messages: make(chan []byte, window+1), held: held}
		go r.run(disk)
		return r
	})
}

// receiver writes one file, away from the link's goroutine.
type receiver struct {
	stream   *link.Stream
	messages chan []byte
	// held counts the bytes in all the node's files, and size those in this one.
	held *atomic.Int64
	size int64
}

func (r *receiver) Receive(_ link.Kind, payload []byte) { r.messages <- bytes.Clone(payload) }
func (r *receiver) Closed(error)                        { close(r.messages) }

func (r *receiver) run(open func() (Disk, error)) {
	disk, err := open()
	if err == nil {
		err = r.keep(disk)
	}
	r.held.Add(-r.size)
	if errors.Is(err, syscall.ENOSPC) {
		r.stream.SendLast(message{kindFull, []byte(err.Error())})
	} else if err != nil {
		r.stream.SendLast(message{kindFailed, []byte(err.Error())})
	}
}

// keep returns when the stream ends.
func (r *receiver) keep(disk Disk) error {
	name := <-r.messages
	if len(name) != len(Name{}) {
		return errors.New("the file has no name")
	}
	file, err := disk.CreateTemporary(Name(name).String())
	if err != nil {
		return err
	}
	defer file.Close()
	for piece := range r.messages {
		if err := r.reserve(disk, int64(len(piece))); err != nil {
			return err
		}
		if _, err := file.Write(piece); err != nil {
			return err
		}
		r.stream.Send(message{kind: kindWritten})
	}
	return nil
}

func (r *receiver) reserve(disk Disk, size int64) error {
	free, err := disk.FreeBytes()
	if err != nil {
		return err
	}
	r.size += size
	held := r.held.Add(size)
	if limit := (int64(free) + held - size) / diskShare; held > limit {
		return fmt.Errorf("gathered rows may take %d MiB: %w", limit>>20, syscall.ENOSPC)
	}
	return nil
}
