package shardwire

import (
	"errors"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/strain"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/trace"
)

// ErrMalformed reports a payload that is not the message it claims to be.
var ErrMalformed = errors.New("malformed shard message")

// Kind implements link.Message.
func (*Request) Kind() link.Kind { return KindRequest }

// Append implements link.Message.
func (r *Request) Append(b []byte) []byte { return r.AppendWith(b, nil) }

// AppendWith implements link.Wordy.
func (r *Request) AppendWith(b []byte, texts *link.Texts) []byte {
	b = appendNumbers(b, r.Term, r.Schema, uint64(r.Shards), r.Age, uint64(r.Flags), uint64(r.Then), uint64(r.Home), r.HomeTerm)
	b = appendNumbers(b, r.Times.Transaction, r.Times.Statement, r.Times.Batch, uint64(r.LockTimeout), uint64(r.View.Mode))
	b = appendTimestamps(b, r.Clock, r.View.At, r.View.Floor, r.View.Sure, r.View.Since, r.View.Tried, r.View.Reached, r.View.CodeSaw)
	b = appendBeat(appendNumbers(b, r.View.Pinned, bit(r.AwaitsBeat)), r.Beat)
	b = appendAttempt(b, r.Attempt)
	b = appendNumbers(b, r.Guard.Session, r.Guard.Seq, uint64(r.Resent))
	b = appendKnown(b, r.Role, texts)
	b = appendKnown(b, string(r.Settings), texts)
	b = appendKnown(b, r.Times.Session, nil)
	b = appendText(b, r.ReadBack)
	b = appendList(b, r.Turns)
	b = appendTableLocks(b, r.TableLocks)
	b = appendNumbers(b, uint64(len(r.View.Seen)))
	for i := range r.View.Seen {
		b = appendAccess(b, &r.View.Seen[i], texts)
	}
	b = appendNumbers(b, uint64(len(r.Statements)))
	for i := range r.Statements {
		s := &r.Statements[i]
		if s.Options&Once != 0 {
			b = appendKnown(b, s.SQL, nil)
		} else {
			b = appendKnown(b, s.SQL, texts)
		}
		b = texts.Lend(appendNumbers(b, uint64(len(s.Bind))), s.Bind)
		b = appendList(b, s.ParamTypes)
		b = appendNumbers(b, uint64(s.Effect), uint64(s.Options))
		b = appendNesting(b, s.Nesting, texts)
		b = appendAccess(b, &s.Access, texts)
	}
	return b
}

// Decode fills r from payload. Its strings and slices point into payload, which must never change again.
func (r *Request) Decode(payload []byte, texts link.Heard) error {
	d := decoder{rest: payload}
	*r = Request{
		Term: d.number(), Schema: d.number(), Shards: int(d.number()), Age: d.number(), Flags: Flags(d.number()), Then: Then(d.number()),
		Home: uint32(d.number()), HomeTerm: d.number(), Times: Times{Transaction: d.number(), Statement: d.number(), Batch: d.number()},
		LockTimeout: time.Duration(d.number()), Statements: r.Statements[:0],
	}
	r.View.Mode = Mode(d.number())
	r.Clock = d.timestamp()
	r.View.At = d.timestamp()
	r.View.Floor = d.timestamp()
	r.View.Sure = d.timestamp()
	r.View.Since = d.timestamp()
	r.View.Tried = d.timestamp()
	r.View.Reached = d.timestamp()
	r.View.CodeSaw = d.timestamp()
	r.View.Pinned, r.AwaitsBeat, r.Beat = d.number(), d.number() != 0, d.beat()
	r.Attempt = d.attempt()
	r.Guard.Session, r.Guard.Seq, r.Resent = d.number(), d.number(), uint8(d.number())
	r.Role = d.known(texts)
	r.Settings = Settings(d.known(texts))
	r.Times.Session = d.known(texts)
	r.ReadBack = string(d.bytes())
	r.Turns = decodeList[Row](&d)
	r.TableLocks = d.tableLocks()
	for n := d.count(); n > 0 && !d.bad; n-- {
		r.View.Seen = append(r.View.Seen, Access{})
		d.access(&r.View.Seen[len(r.View.Seen)-1], texts)
	}
	for n := d.count(); n > 0 && !d.bad; n-- {
		r.Statements = append(r.Statements, Statement{
			SQL: d.known(texts), Bind: d.bytes(), ParamTypes: decodeList[uint32](&d),
			Effect: Effect(d.number()), Options: Options(d.number()), Nesting: d.nesting(texts),
		})
		d.access(&r.Statements[len(r.Statements)-1].Access, texts)
	}
	d.bad = d.bad || r.View.Mode > Certify || r.Then > Commit
	return d.finish()
}

// kindBits is the room for each of an Access's kinds in the one number that carries them.
const kindBits = 5

func (a *Access) kinds() [9]*byte {
	return [...]*byte{
		(*byte)(&a.Proof), (*byte)(&a.Code), (*byte)(&a.Care), (*byte)(&a.Grip),
		(*byte)(&a.Sight), (*byte)(&a.Waits), (*byte)(&a.Sequences), (*byte)(&a.Mode), (*byte)(&a.Addition),
	}
}

func (a *Access) sets() [11]*Tables {
	return [...]*Tables{&a.Reads, &a.Direct, &a.Writes, &a.Locks, &a.Refers, &a.Seizes, &a.Named, &a.Removes, &a.Rekeys, &a.Steady, &a.Sheds}
}

// appendAccess leaves out the sets of tables that are empty, and those that repeat the one before.
func appendAccess(b []byte, a *Access, texts *link.Texts) []byte {
	kinds, sets := bit(a.Keys.All), a.sets()
	for i, kind := range a.kinds() {
		kinds |= uint64(*kind) << (1 + i*kindBits)
	}
	var present, fresh uint64
	last := NoTables
	for i, set := range sets {
		if *set != NoTables {
			present, fresh, last = present|1<<i, fresh|bit(*set != last)<<i, *set
		}
	}
	b = appendNumbers(b, kinds, uint64(a.Row), uint64(a.Keyed), present, fresh)
	for i, set := range sets {
		if fresh>>i&1 != 0 {
			b = appendKnown(b, string(*set), texts)
		}
	}
	return appendList(appendList(appendList(appendList(b, a.Keys.Hashes), a.Parents), a.Seized), a.Freed)
}

func (d *decoder) access(a *Access, texts link.Heard) {
	kinds := d.number()
	for i, kind := range a.kinds() {
		*kind = byte(kinds >> (1 + i*kindBits) % (1 << kindBits))
	}
	a.Keys.All, a.Row, a.Keyed = kinds&1 != 0, Row(d.number()), Row(d.number())
	present, fresh, last := d.number(), d.number(), NoTables
	for i, set := range a.sets() {
		if fresh>>i&1 != 0 {
			last = d.tables(texts)
		}
		if present>>i&1 != 0 {
			*set = last
		}
	}
	a.Keys.Hashes, a.Parents, a.Seized, a.Freed = decodeList[uint64](d), decodeList[Row](d), decodeList[Row](d), decodeList[Row](d)
	d.bad = d.bad || a.Mode > ForKeyShare || a.Proof > Shallow || a.Sight > Advises || a.Code > NoCode
}

// tables copies a set that has no number, since the ledger keeps it for longer than its message should last.
func (d *decoder) tables(texts link.Heard) Tables {
	numbered := len(d.rest) > 0 && d.rest[0] != 0
	if text := d.known(texts); numbered {
		return Tables(text)
	} else if text != allBut {
		return Tables(strings.Clone(text))
	}
	return AllTables
}

// Kind implements link.Message.
func (*Done) Kind() link.Kind { return KindDone }

func (m *Done) bits() [10]*bool {
	return [...]*bool{&m.Joins, &m.HasXid, &m.Drew, &m.Unsettled, &m.Missed, &m.Recent, &m.Short, &m.MetHolder, &m.Skimmed, &m.Swept}
}

// Append implements link.Message.
func (m *Done) Append(b []byte) []byte {
	bits := m.bits()
	b = appendNumbers(appendBeat(b, m.Beat), bit(m.Stands), pack(bits[:]), uint64(m.Failure), uint64(m.Row), m.Schema, uint64(m.Queued), uint64(m.Strain), uint64(m.Completed))
	b = appendTimestamps(b, m.Clock, m.At, m.Floor, m.Commit, m.HeldAt, m.Unlocked, m.Holder)
	for _, micros := range &m.Stay {
		b = appendNumbers(b, uint64(micros))
	}
	b = appendTableLocks(appendNumbers(b, uint64(m.Hottest), uint64(m.Heat)), m.TableLocks)
	b = appendTableLocks(b, m.Undone)
	return appendText(appendText(appendText(b, m.ReadBack), m.Error), m.Rows)
}

func (d *decoder) stay() (s trace.Stay) {
	for i := range s {
		s[i] = uint32(d.number())
	}
	return s
}

// PeekDone returns the Beat and Stands of an encoded Done.
func PeekDone(payload []byte) (beat timestamp.Beat, stands bool) {
	d := decoder{rest: payload}
	return d.beat(), d.number() != 0
}

func appendBeat(b []byte, beat timestamp.Beat) []byte {
	return appendNumbers(b, beat.Tick, beat.Started)
}

func (d *decoder) beat() timestamp.Beat { return timestamp.Beat{Tick: d.number(), Started: d.number()} }

// Decode fills m from payload. Rows and Error point into payload.
func (m *Done) Decode(payload []byte) error {
	d := decoder{rest: payload}
	beat, stands, packed := d.beat(), d.number() != 0, d.number()
	*m = Done{
		Beat: beat, Stands: stands,
		Failure: Failure(d.number()), Row: Row(d.number()), Schema: d.number(), Queued: time.Duration(d.number()),
		Strain: strain.Level(d.number()), Completed: int(d.number()), Clock: d.timestamp(), At: d.timestamp(), Floor: d.timestamp(), Commit: d.timestamp(),
		HeldAt: d.timestamp(), Unlocked: d.timestamp(), Holder: d.timestamp(), Stay: d.stay(), Hottest: Row(d.number()), Heat: Heat(d.number()), TableLocks: d.tableLocks(),
		Undone:   d.tableLocks(),
		ReadBack: Settings(d.bytes()), Error: d.bytes(), Rows: d.bytes(),
	}
	bits := m.bits()
	unpack(bits[:], packed)
	return d.finish()
}

// Kind implements link.Message.
func (Rows) Kind() link.Kind { return KindRows }

// Append implements link.Message.
func (m Rows) Append(b []byte) []byte { return append(b, m...) }

// Kind implements link.Message.
func (CopyData) Kind() link.Kind { return KindCopyData }

// Append implements link.Message.
func (m CopyData) Append(b []byte) []byte { return append(b, m...) }

// Kind implements link.Message.
func (Cancel) Kind() link.Kind { return KindCancel }

// Append implements link.Message.
func (Cancel) Append(b []byte) []byte { return b }

// Kind implements link.Message.
func (Receipt) Kind() link.Kind { return KindReceipt }

// Append implements link.Message.
func (Receipt) Append(b []byte) []byte { return b }

// Kind implements link.Message.
func (Rollback) Kind() link.Kind { return KindRollback }

// Append implements link.Message.
func (Rollback) Append(b []byte) []byte { return b }

// Kind implements link.Message.
func (Credit) Kind() link.Kind { return KindCredit }

// Append implements link.Message.
func (m Credit) Append(b []byte) []byte { return appendNumbers(b, uint64(m)) }

// Decode fills m from payload.
func (m *Credit) Decode(payload []byte) error {
	d := decoder{rest: payload}
	*m = Credit(d.number())
	return d.finish()
}

// Kind implements link.Message.
func (Decision) Kind() link.Kind { return KindDecision }

// Append implements link.Message.
func (m Decision) Append(b []byte) []byte {
	return appendBeat(appendNumbers(b, bit(m.Committed), m.At.Tick, m.At.Counter), m.Beat)
}

// Decode fills m from payload.
func (m *Decision) Decode(payload []byte) error {
	d := decoder{rest: payload}
	*m = Decision{Committed: d.number() != 0, At: d.timestamp(), Beat: d.beat()}
	return d.finish()
}

// Kind implements link.Message.
func (Probe) Kind() link.Kind { return KindProbe }

// Append implements link.Message.
func (m Probe) Append(b []byte) []byte {
	return appendNumbers(appendAttempt(b, m.Origin), m.Age, m.Round, pack([]*bool{&m.Passed}), uint64(m.Via), m.Kept, m.Leader.Session, m.Leader.Seq, uint64(m.Shard))
}

// Decode fills m from payload.
func (m *Probe) Decode(payload []byte) error {
	d := decoder{rest: payload}
	*m = Probe{Origin: d.attempt(), Age: d.number(), Round: d.number(), Passed: d.number() != 0, Via: uint32(d.number()), Kept: d.number()}
	m.Leader.Session, m.Leader.Seq, m.Shard = d.number(), d.number(), int(d.number())
	return d.finish()
}
