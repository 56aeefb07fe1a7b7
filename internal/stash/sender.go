package stash

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/sluicedb/sluice/internal/link"
)

// ErrFull says that the shard's disk has no more room for such files.
var ErrFull = errors.New("no room")

// File is a file that is being sent, or has been. It belongs to one goroutine at a time.
type File struct {
	stream  *link.Stream
	answers answers
	unheard int
}

// answers has nil for each piece that was written, and room for the stream's end.
type answers chan error

func (a answers) Receive(kind link.Kind, payload []byte) {
	switch kind {
	case kindWritten:
		a <- nil
	case kindFull:
		a <- fmt.Errorf("%w: %s", ErrFull, payload)
	default:
		a <- errors.New(string(payload))
	}
}

func (a answers) Closed(err error) { a <- cmp.Or(err, errors.New("the node has closed the file")) }

// Create starts a file on the node at the other end of a link. The caller must Remove it.
func Create(conn *link.Conn, name Name) (_ *File, err error) {
	f := &File{answers: make(answers, window+2)}
	if f.stream, err = conn.Open(f.answers); err != nil {
		return nil, err
	}
	f.stream.Send(message{kindOpen, name[:]})
	return f, nil
}

// Append sends more of the file. After an error only Remove may be called.
func (f *File) Append(ctx context.Context, data []byte) error {
	for piece := range slices.Chunk(data, maxPiece) {
		if err := f.await(ctx, window-1); err != nil {
			return err
		}
		f.stream.Send(message{kindPiece, piece})
		f.unheard++
	}
	return nil
}

// Flush returns once PostgreSQL can read all that has been appended.
func (f *File) Flush(ctx context.Context) error { return f.await(ctx, 0) }

func (f *File) await(ctx context.Context, unheard int) error {
	for ; f.unheard > unheard; f.unheard-- {
		select {
		case err := <-f.answers:
			if err != nil {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// Remove has the node delete the file, and does not wait for that.
func (f *File) Remove() { f.stream.Close() }
