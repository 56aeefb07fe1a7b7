package outcome

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

const (
	// maxSpan is how far a pack's last number may lie from its first. It bounds the packs that a lookup reads.
	maxSpan = 1 << 14
	// fullPack is the size at which a pack takes no more, so that it fits a page.
	fullPack = 1800
)

// record is all that the outcome table has of a commit.
type record struct {
	txid.Attempt
	at     timestamp.Timestamp
	result string
}

// pack holds commits of one session, in the order of their numbers. Each is stored as its difference from the one before:
// number, tick and issue; then its counter and attempt; then the place of its result among the pack's, followed by the result if that is new.
// This is a stored format.
type pack struct {
	first, last record
	issued      uint32
	commits     []byte
	results     []string
}

// takes reports whether r, which follows p's commits, may join them.
func (p *pack) takes(r record) bool {
	return p.commits == nil || r.Session == p.first.Session && r.Seq-p.first.Seq < maxSpan && len(p.commits) < fullPack
}

func (p *pack) add(r record) {
	if p.commits == nil {
		p.first, p.last.Seq = r, r.Seq
	}
	b := binary.AppendUvarint(p.commits, r.Seq-p.last.Seq)
	b = binary.AppendVarint(b, int64(r.at.Tick-p.last.at.Tick))
	b = binary.AppendVarint(b, int64(r.Issued)-int64(p.last.Issued))
	b = binary.AppendUvarint(binary.AppendUvarint(b, r.at.Counter), uint64(r.N))
	if known := slices.Index(p.results, r.result); known >= 0 {
		b = binary.AppendUvarint(b, uint64(known))
	} else {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(len(p.results))), uint64(len(r.result)))
		b, p.results = append(b, r.result...), append(p.results, r.result)
	}
	p.commits, p.last, p.issued = b, r, max(p.issued, r.Issued)
}

// packs takes records in the order of their keys.
func packs(records iter.Seq[record]) iter.Seq[*pack] {
	return func(yield func(*pack) bool) {
		p := new(pack)
		for r := range records {
			if !p.takes(r) {
				if !yield(p) {
					return
				}
				p = new(pack)
			}
			p.add(r)
		}
		if p.commits != nil {
			yield(p)
		}
	}
}

var errBadPack = errors.New("a pack of outcomes cannot be read")

// unpack returns the commits of a pack that starts at a key.
func unpack(first txid.Key, commits []byte) (records []record, err error) {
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
	var r record
	for r.Key = first; len(commits) > 0; records = append(records, r) {
		r.Seq += unsigned()
		r.at.Tick += signed()
		r.Issued += uint32(signed())
		r.at.Counter, r.N = unsigned(), uint32(unsigned())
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
		r.result = results[place]
	}
	return records, nil
}

// nearby is the packs that may hold one key, as packsSQL gives them.
type nearby struct {
	firsts  []int64
	commits [][]byte
}

// find returns a key's commit, or nil. Only a renewal's key can have several, of which the youngest counts.
func (n nearby) find(key txid.Key) (found *record, _ error) {
	for i, first := range n.firsts {
		records, err := unpack(txid.Key{Session: key.Session, Seq: uint64(first)}, n.commits[i])
		if err != nil {
			return nil, err
		}
		for _, r := range records {
			if r.Key == key && (found == nil || r.Issued > found.Issued) {
				found = &r
			}
		}
	}
	return found, nil
}
