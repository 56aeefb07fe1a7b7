package beat

import (
	"encoding/binary"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// The kinds of message on a stream to a meta node.
const (
	KindQuestion link.Kind = 64
	KindAnswer   link.Kind = 65
)

// Question goes to the holder and to its witnesses at once.
type Question struct {
	Serial uint64
	// Starts says that a term will start at the tick.
	Starts bool
	// Oldest, unless zero, is the lowest tick that the asking gateway may still read at.
	Oldest uint64
}

// Answer comes from every node that is asked. One that later becomes the holder answers the last Question again.
type Answer struct {
	Serial uint64
	// Node is the sender's name, by whatever address it was reached. Members has all names, with commas.
	Node, Members string
	// Promised is the highest epoch that it knows of. Unless it is Informed, a restart may have made it forget a higher one.
	Promised uint64
	Informed bool

	// Epoch is zero, as is the rest, unless the sender is the holder.
	Epoch uint64
	Beat  timestamp.Beat
	// Horizon is zero while a new holder has not heard from the gateways.
	Horizon uint64
	// Gap is the least time between two beats of one Asker that the holder can bear from all.
	Gap time.Duration
}

func (a *Answer) upholds(epoch uint64) bool { return a.Informed && a.Promised <= epoch }

func (a *Answer) lists(node string) bool {
	for member := range strings.SplitSeq(a.Members, ",") {
		if member == node {
			return true
		}
	}
	return false
}

// Kind implements link.Message.
func (*Question) Kind() link.Kind { return KindQuestion }

// Append implements link.Message.
func (q *Question) Append(b []byte) []byte { return appendWords(b, q.Serial, word(q.Starts), q.Oldest) }

// Decode fills q, and reports whether the payload was a Question.
func (q *Question) Decode(payload []byte) bool {
	var starts uint64
	rest, ok := cutWords(payload, &q.Serial, &starts, &q.Oldest)
	q.Starts = starts != 0
	return ok && len(rest) == 0
}

// Kind implements link.Message.
func (*Answer) Kind() link.Kind { return KindAnswer }

// Append implements link.Message.
func (a *Answer) Append(b []byte) []byte {
	b = appendWords(b, a.Serial, a.Promised, word(a.Informed), a.Epoch, a.Beat.Tick, a.Beat.Started, a.Horizon, uint64(a.Gap), uint64(len(a.Node)))
	return append(append(b, a.Node...), a.Members...)
}

// Decode fills a, and reports whether the payload was an Answer. It allocates only for names that differ from a's.
func (a *Answer) Decode(payload []byte) bool {
	var informed, gap, nameSize uint64
	names, ok := cutWords(payload, &a.Serial, &a.Promised, &informed, &a.Epoch, &a.Beat.Tick, &a.Beat.Started, &a.Horizon, &gap, &nameSize)
	if !ok || nameSize > uint64(len(names)) {
		return false
	}
	a.Informed, a.Gap = informed != 0, time.Duration(gap)
	if node, members := names[:nameSize], names[nameSize:]; a.Node != string(node) || a.Members != string(members) {
		a.Node, a.Members = string(node), string(members)
	}
	return true
}

func word(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

func appendWords(b []byte, words ...uint64) []byte {
	for _, w := range words {
		b = binary.BigEndian.AppendUint64(b, w)
	}
	return b
}

func cutWords(b []byte, words ...*uint64) (rest []byte, ok bool) {
	if len(b) < 8*len(words) {
		return nil, false
	}
	for i, w := range words {
		*w = binary.BigEndian.Uint64(b[8*i:])
	}
	return b[8*len(words):], true
}
