// Package pack stores many commits of one session in one row of sluice.outcome_packs. See journal/outcome-packs.md.
package pack

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

const (
	// MaxSpan is how far a pack's last number may lie from its first. It bounds the packs that a lookup reads.
	MaxSpan = 1 << 14
	// fullPack is the size at which a pack takes no more, so that it fits a page.
	fullPack = 1800
)

// Record is all that the outcome table has of a commit.
type Record struct {
	txid.Attempt
	At     timestamp.Timestamp
	Result string
}

// Pack holds commits of one session, in the order of their numbers. Each is stored as its difference from the one before:
// number, tick and issue; then its counter and attempt; then the place of its result among the pack's, followed by the result if that is new.
// This is a stored format.
type Pack struct {
	First, Last Record
	// Issued is the latest of its commits'.
	Issued  uint32
	Commits []byte
	results []string
}

// takes reports whether r, which follows p's commits, may join them.
func (p *Pack) takes(r Record) bool {
	return p.Commits == nil || r.Session == p.First.Session && r.Seq-p.First.Seq < MaxSpan && len(p.Commits) < fullPack
}

func (p *Pack) add(r Record) {
	if p.Commits == nil {
		p.First, p.Last.Seq = r, r.Seq
	}
	b := binary.AppendUvarint(p.Commits, r.Seq-p.Last.Seq)
	b = binary.AppendVarint(b, int64(r.At.Tick-p.Last.At.Tick))
	b = binary.AppendVarint(b, int64(r.Issued)-int64(p.Last.Issued))
	b = binary.AppendUvarint(binary.AppendUvarint(b, r.At.Counter), uint64(r.N))
	if known := slices.Index(p.results, r.Result); known >= 0 {
		b = binary.AppendUvarint(b, uint64(known))
	} else {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(len(p.results))), uint64(len(r.Result)))
		b, p.results = append(b, r.Result...), append(p.results, r.Result)
	}
	p.Commits, p.Last, p.Issued = b, r, max(p.Issued, r.Issued)
}

// All takes records in the order of their keys.
func All(records iter.Seq[Record]) iter.Seq[*Pack] {
	return func(yield func(*Pack) bool) {
		p := new(Pack)
		for r := range records {
			if !p.takes(r) {
				if !yield(p) {
					return
				}
				p = new(Pack)
			}
			p.add(r)
		}
		if p.Commits != nil {
			yield(p)
		}
	}
}

var errBadPack = errors.New("a pack of outcomes cannot be read")

// Unpack returns the commits of a pack that starts at a key.
func Unpack(first txid.Key, commits []byte) (records []Record, err error) {
	unsigned := func() uint64 {
		n, size := binary.Uvarint(commits)
		if size <= 0 {
			commits, err = nil, errBadPack
			return 0
		}
		commits = commits[size:]
		return n
	}
	signed := func() uint64 {
		zigzag := unsigned()
		return zigzag>>1 ^ -(zigzag & 1)
	}
	var results []string
	var r Record
	for r.Key = first; len(commits) > 0; records = append(records, r) {
		r.Seq += unsigned()
		r.At.Tick += signed()
		r.Issued += uint32(signed())
		r.At.Counter, r.N = unsigned(), uint32(unsigned())
		place := unsigned()
		if place == uint64(len(results)) {
			size := unsigned()
			if size > uint64(len(commits)) {
				return nil, errBadPack
			}
			results, commits = append(results, string(commits[:size])), commits[size:]
		}
		if err != nil || place >= uint64(len(results)) {
			return nil, errBadPack
		}
		r.Result = results[place]
	}
	return records, nil
}

// MayHoldSQL is the condition under which a row p of that table may hold id.session and id.seq.
var MayHoldSQL = fmt.Sprintf("p.session = id.session AND p.first > id.seq - %d AND p.first <= id.seq AND p.last >= id.seq", MaxSpan)
