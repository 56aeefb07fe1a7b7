package takeover

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/sluicedb/sluice/internal/wal"
)

// script writes records as PostgreSQL does, all for one page.
type script struct {
	*History
	at wal.LSN
}

func (s *script) write(xid uint32, manager, info uint8, data ...byte) {
	s.at++
	s.Note(&wal.Record{Start: s.at, Xid: xid, Manager: manager, Info: info, Data: data, Blocks: []wal.Block{{Relation: wal.Relation{Number: firstUserFile}}}})
}

const keyShare, forUpdate = 0x0a, 0x16

func (s *script) lock(xid uint32, item, bits byte) {
	s.write(xid, wal.HeapManager, 0x60, 0, 0, 0, 0, item, 0, bits, 0)
}

func (s *script) update(xid uint32, from, to byte) {
	s.write(xid, wal.HeapManager, 0x40, 0, 0, 0, 0, from, 0, 0, 0, 0, 0, 0, 0, to, 0)
}

func (s *script) commit(xid uint32) { s.write(xid, wal.TransactionManager, 0x00) }
func (s *script) abort(xid uint32)  { s.write(xid, wal.TransactionManager, 0x20) }

// The xids straddle 2^32.
const first, holder, mover, asker = math.MaxUint32 - 1, math.MaxUint32, 3, 4

func (s *script) ask(shown ...uint32) error {
	_, err := s.Ask(&Question{
		Until: math.MaxUint64, Xmin: holder, MayOwn: func(xid uint32) bool { return xid == asker }, Shows: func(xid uint32) bool { return slices.Contains(shown, xid) },
	})
	return err
}

func TestWhoHasTakenOverARow(t *testing.T) {
	for name, c := range map[string]struct {
		before func(*script)
		shown  []uint32
		bits   byte
		want   error
	}{
		"the same row":     {func(s *script) { s.lock(holder, 1, keyShare); s.commit(holder) }, nil, forUpdate, ErrLock},
		"a shared lock":    {func(s *script) { s.lock(holder, 1, keyShare); s.commit(holder) }, nil, keyShare, nil},
		"another row":      {func(s *script) { s.lock(holder, 2, forUpdate); s.commit(holder) }, nil, forUpdate, nil},
		"a visible holder": {func(s *script) { s.lock(holder, 1, forUpdate); s.commit(holder) }, []uint32{holder}, forUpdate, nil},
		"a rollback":       {func(s *script) { s.lock(holder, 1, forUpdate); s.abort(holder) }, nil, forUpdate, nil},
		"an earlier version": {
			func(s *script) {
				s.lock(holder, 2, forUpdate)
				s.commit(holder)
				s.update(mover, 2, 1)
				s.commit(mover)
			}, nil, keyShare, ErrLock,
		},
		"a lock that an update has carried on": {
			func(s *script) { s.lock(holder, 2, keyShare); s.update(mover, 2, 1); s.commit(mover); s.commit(holder) }, []uint32{mover}, forUpdate, ErrLock,
		},
		"a holder that was trimmed": {func(s *script) { s.lock(holder, 1, forUpdate); s.commit(holder); s.Trim(mover) }, nil, forUpdate, ErrForgotten},
	} {
		s := &script{History: NewHistory(15, first)}
		c.before(s)
		if s.lock(asker, 1, c.bits); !errors.Is(s.ask(c.shown...), c.want) {
			t.Errorf("%s: %v, want %v", name, s.ask(c.shown...), c.want)
		}
	}
}

func TestThePlaceOfAnUndoneUpdatePassesOnNoLock(t *testing.T) {
	const stranger = 5
	for _, holderEndsFirst := range []bool{false, true} {
		for item, want := range map[byte]error{1: ErrLock, 2: nil, 3: nil} {
			s := &script{History: NewHistory(15, first)}
			s.lock(holder, 1, keyShare)
			if s.update(mover, 1, 2); holderEndsFirst {
				s.commit(holder)
			}
			s.abort(mover)
			s.update(stranger, 9, 2)
			s.update(stranger, 2, 3)
			if s.commit(stranger); !holderEndsFirst {
				s.commit(holder)
			}
			if s.lock(asker, item, forUpdate); !errors.Is(s.ask(stranger), want) {
				t.Errorf("item %d, holder ends first %v: %v, want %v", item, holderEndsFirst, s.ask(stranger), want)
			}
		}
	}
}

func TestAHistoryStaysWithinItsLimitAndSaysWhatItLacks(t *testing.T) {
	s := &script{History: NewHistory(15, first)}
	for range maxEvents + 10 {
		s.update(holder, 2, 3)
	}
	s.commit(holder)
	if s.size > maxEvents+transactionSize {
		t.Errorf("it keeps %d events", s.size)
	}
	if s.lock(asker, 1, forUpdate); !errors.Is(s.ask(), ErrForgotten) {
		t.Errorf("the answer is %v", s.ask())
	}
	if s.abort(asker); len(s.open)+len(s.sharers) > 0 {
		t.Error("it keeps transactions that have ended as open")
	}
	if s.Trim(asker + 1); s.size != 0 {
		t.Errorf("it counts %d events, and has none", s.size)
	}
}
