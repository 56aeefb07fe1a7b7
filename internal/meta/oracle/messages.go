// Package oracle hands out ticks: microseconds of the cluster's running time.
//
// A tick is greater than every tick that was returned, to anyone, before it
// was asked for. One meta node at a time, the holder, makes ticks from its own
// monotonic clock, so a tick costs two round trips and no disk. Two rules keep
// ticks in order when the holder changes:
//
//   - A holder stays below a ceiling that it has stored in etcd. Its successor
//     takes the next epoch by compare-and-swap and starts from that ceiling.
//   - A holder answers only under a lease from a majority of the meta nodes.
//     A node grants none to a new epoch until those of older epochs have run out.
//
// Leases assume that monotonic clocks run at about the same rate. So that one which stops does
// no harm, each tick also waits for a majority to confirm the epoch after the ask has come. Wall clocks play no part.
package oracle

import (
	"encoding/binary"
	"strings"

	"github.com/sluicedb/sluice/internal/link"
)

const (
	kindAsk    link.Kind = 64
	kindAnswer link.Kind = 65
	kindNodes  link.Kind = 66
)

// ask requests a tick. A node that is not the holder keeps a stream's latest
// ask, and answers it if it becomes the holder.
type ask struct {
	round uint64
	// oldest, unless zero, is the lowest tick that the asking gateway may still read at.
	oldest uint64
}

func (*ask) Kind() link.Kind { return kindAsk }

func (a *ask) Append(b []byte) []byte { return appendWords(b, a.round, a.oldest) }

func (a *ask) decode(b []byte) bool { return decodeWords(b, &a.round, &a.oldest) }

type answer struct {
	round, tick uint64
	// horizon is zero while a new holder has not heard from the gateways.
	horizon uint64
}

func (*answer) Kind() link.Kind { return kindAnswer }

func (a *answer) Append(b []byte) []byte { return appendWords(b, a.round, a.tick, a.horizon) }

func (a *answer) decode(b []byte) bool { return decodeWords(b, &a.round, &a.tick, &a.horizon) }

// nodeList opens each stream, so that a client follows the replacement of a meta node.
type nodeList []string

func (nodeList) Kind() link.Kind { return kindNodes }

func (l nodeList) Append(b []byte) []byte { return append(b, strings.Join(l, ",")...) }

func appendWords(b []byte, words ...uint64) []byte {
	for _, w := range words {
		b = binary.BigEndian.AppendUint64(b, w)
	}
	return b
}

func decodeWords(b []byte, words ...*uint64) bool {
	if len(b) != 8*len(words) {
		return false
	}
	for i, w := range words {
		*w = binary.BigEndian.Uint64(b[8*i:])
	}
	return true
}
