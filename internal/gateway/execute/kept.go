package execute

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// keptAnswers is the result of a batch that has run to its end.
type keptAnswers struct {
	// notices are those of all parts and their calls, in the order in which they were raised. They come before any rows.
	notices keptChunks
	parts   []keptPart
	err     error
}

type keptPart struct {
	rows, posts keptChunks
	tag         []byte
	read        bool
}

func newKeptAnswers(host Host, parts int) *keptAnswers {
	k := &keptAnswers{notices: keptChunks{queue: host.Stage()}, parts: make([]keptPart, parts)}
	for i := range k.parts {
		k.parts[i].rows.queue, k.parts[i].posts.queue = host.Stage(), host.Stage()
	}
	return k
}

// add keeps messages of a part, but for a Callback, which it returns.
func (k *keptAnswers) add(i int, messages []byte) (stop pgwire.Message, err error) {
	var notices, rows, posts []byte
	for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
		switch m.Type() {
		case shardwire.CallbackType:
			stop = m
		case shardwire.PostType:
			posts = append(posts, m...)
		case noticeResponse:
			notices = append(notices, m...)
		default:
			rows = append(rows, m...)
		}
	}
	return stop, cmp.Or(k.notices.add(notices), k.parts[i].rows.add(rows), k.parts[i].posts.add(posts))
}

func (k *keptAnswers) Next(i int) ([]byte, error) {
	if notices, err := k.notices.Next(); notices != nil || err != nil {
		return slices.Clone(notices), err // another part's reader may take the next
	}
	if k.err != nil {
		return nil, k.err
	}
	rows, err := k.parts[i].rows.Next()
	k.parts[i].read = rows == nil
	return rows, err
}

func (k *keptAnswers) Ready(from, to int) (int, error) {
	for i := from; i < to; i++ {
		if !k.parts[i].read {
			return i, nil
		}
	}
	return -1, nil
}

func (k *keptAnswers) Tag(i int) []byte { return k.parts[i].tag }
func (k *keptAnswers) Arrived() bool    { return k.err == nil }
func (k *keptAnswers) Buffer() error    { return k.err }

var errInputSent = sqlerr.New(sqlerr.CodeInternal, "a COPY that calls back has had all its input")

func (*keptAnswers) CopyData(int, []byte) error { return errInputSent }
func (*keptAnswers) CopyEnd(int) error          { return errInputSent }

func (k *keptAnswers) Free() error {
	k.notices.drop()
	for i := range k.parts {
		k.parts[i].rows.drop()
		k.parts[i].posts.drop()
	}
	return k.err
}

// keptChunks holds chunks of messages, each after its length, within the gateway's budget of memory and disk.
type keptChunks struct {
	queue *boundary.Queue
	chunk []byte
}

func (k *keptChunks) add(messages []byte) error {
	if len(messages) == 0 {
		return nil
	}
	k.chunk = append(binary.BigEndian.AppendUint32(k.chunk[:0], uint32(len(messages))), messages...)
	return k.queue.Append(k.chunk)
}

// Next returns a chunk that is valid until the next call, or nil after the last.
func (k *keptChunks) Next() ([]byte, error) {
	if k.queue.Len() == 0 {
		return nil, nil
	}
	var length [lengthSize]byte
	if _, err := k.queue.ReadAt(length[:], 0); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(length[:]))
	k.chunk = slices.Grow(k.chunk[:0], size)[:size]
	if _, err := k.queue.ReadAt(k.chunk, lengthSize); err != nil {
		return nil, err
	}
	k.queue.Discard(int64(lengthSize + size))
	return k.chunk, nil
}

func (k *keptChunks) drop() { k.queue.Truncate(0) }
