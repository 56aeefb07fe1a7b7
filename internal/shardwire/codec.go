package shardwire

import (
	"encoding/binary"
	"errors"
	"time"
	"unsafe"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/strain"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

// ErrMalformed reports a payload that is not the message it claims to be.
var ErrMalformed = errors.New("malformed shard message")

// Kind implements link.Message.
func (*Request) Kind() link.Kind { return KindRequest }

// Append implements link.Message.
func (r *Request) Append(b []byte) []byte {
	b = appendNumbers(b, r.Term, r.Schema, r.Clock.Tick, r.Clock.Counter, r.Age, uint64(r.Isolation),
		r.Snapshot.Tick, r.Snapshot.Counter, uint64(r.Flags), uint64(r.Then), uint64(r.Home), r.HomeTerm)
	b = appendNumbers(appendAttempt(b, r.Attempt), r.Times.Transaction, r.Times.Statement)
	b = appendText(appendText(b, r.Role), r.Settings)
	b = appendNumbers(b, uint64(len(r.Turns)))
	b = appendNumbers(b, r.Turns...)
	b = appendNumbers(b, uint64(len(r.Statements)))
	for i := range r.Statements {
		s := &r.Statements[i]
		b = appendText(appendText(b, s.SQL), s.Bind)
		b = appendNumbers(b, uint64(s.Effect), uint64(s.Options), s.Turn, uint64(s.Locks), bit(s.Keys.All), uint64(len(s.Keys.Hashes)))
		b = appendNumbers(b, s.Keys.Hashes...)
		b = appendNumbers(b, uint64(len(s.ParamTypes)))
		for _, oid := range s.ParamTypes {
			b = appendNumbers(b, uint64(oid))
		}
	}
	return b
}

// Decode fills r from payload. Its strings and slices point into payload, which must never change again.
func (r *Request) Decode(payload []byte) error {
	d := decoder{rest: payload}
	r.Term, r.Schema, r.Clock, r.Age, r.Isolation = d.number(), d.number(), d.timestamp(), d.number(), Isolation(d.number())
	r.Snapshot, r.Flags, r.Then = d.timestamp(), Flags(d.number()), Then(d.number())
	r.Home, r.HomeTerm, r.Attempt = uint32(d.number()), d.number(), d.attempt()
	r.Times = Times{d.number(), d.number()}
	r.Role, r.Settings, r.Turns = d.text(), Settings(d.text()), decodeList[uint64](&d)
	r.Statements = r.Statements[:0]
	for n := d.count(); n > 0 && !d.bad; n-- {
		r.Statements = append(r.Statements, Statement{
			SQL: d.text(), Bind: d.bytes(), Effect: Effect(d.number()), Options: Options(d.number()), Turn: d.number(),
			Locks:      Tables(d.number()),
			Keys:       Keys{All: d.number() != 0, Hashes: decodeList[uint64](&d)},
			ParamTypes: decodeList[uint32](&d),
		})
	}
	return d.finish()
}

// Kind implements link.Message.
func (*Done) Kind() link.Kind { return KindDone }

// Append implements link.Message.
func (m *Done) Append(b []byte) []byte {
	b = appendNumbers(b, uint64(m.Failure), m.Turn, m.Clock.Tick, m.Clock.Counter, m.Schema,
		m.At.Tick, m.At.Counter, bit(m.HasXid), bit(m.Unsettled), uint64(m.Queued), uint64(m.Strain))
	return appendText(appendText(b, m.Error), m.Rows)
}

// Decode fills m from payload. Rows and Error point into payload.
func (m *Done) Decode(payload []byte) error {
	d := decoder{rest: payload}
	*m = Done{
		Failure: Failure(d.number()), Turn: d.number(), Clock: d.timestamp(), Schema: d.number(), At: d.timestamp(),
		HasXid: d.number() != 0, Unsettled: d.number() != 0, Queued: time.Duration(d.number()), Strain: strain.Level(d.number()),
		Error: d.bytes(), Rows: d.bytes(),
	}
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
	return appendNumbers(b, bit(m.Committed), m.At.Tick, m.At.Counter)
}

// Decode fills m from payload.
func (m *Decision) Decode(payload []byte) error {
	d := decoder{rest: payload}
	*m = Decision{Committed: d.number() != 0, At: d.timestamp()}
	return d.finish()
}

// Kind implements link.Message.
func (Probe) Kind() link.Kind { return KindProbe }

// Append implements link.Message.
func (m Probe) Append(b []byte) []byte {
	return appendNumbers(appendAttempt(b, m.Origin), m.Age, m.Round)
}

// Decode fills m from payload.
func (m *Probe) Decode(payload []byte) error {
	d := decoder{rest: payload}
	*m = Probe{Origin: d.attempt(), Age: d.number(), Round: d.number()}
	return d.finish()
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func appendText[T ~string | ~[]byte](b []byte, s T) []byte {
	return append(appendNumbers(b, uint64(len(s))), s...)
}

func appendAttempt(b []byte, a txid.Attempt) []byte {
	return appendNumbers(b, a.Session, a.Seq, uint64(a.Issued), uint64(a.N))
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// decoder returns zeros after its first error, so callers check once, at the end.
type decoder struct {
	rest []byte
	bad  bool
}

func (d *decoder) number() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.rest, d.bad = nil, true
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

// count reads a length, which cannot exceed the bytes left.
func (d *decoder) count() int {
	n := d.number()
	if n > uint64(len(d.rest)) {
		d.rest, d.bad = nil, true
		return 0
	}
	return int(n)
}

func (d *decoder) bytes() []byte {
	n := d.count()
	if n == 0 {
		return nil
	}
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}

func (d *decoder) text() string {
	b := d.bytes()
	return unsafe.String(unsafe.SliceData(b), len(b))
}

func (d *decoder) timestamp() timestamp.Timestamp {
	return timestamp.Timestamp{Tick: d.number(), Counter: d.number()}
}

func (d *decoder) attempt() txid.Attempt {
	key := txid.Key{Session: d.number(), Seq: d.number()}
	return txid.Attempt{ID: txid.ID{Key: key, Issued: uint32(d.number())}, N: uint32(d.number())}
}

func decodeList[T uint32 | uint64](d *decoder) []T {
	n := d.count()
	if n == 0 {
		return nil
	}
	list := make([]T, n)
	for i := range list {
		list[i] = T(d.number())
	}
	return list
}

func (d *decoder) finish() error {
	if d.bad || len(d.rest) > 0 {
		return ErrMalformed
	}
	return nil
}
