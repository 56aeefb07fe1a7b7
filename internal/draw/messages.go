package draw

import (
	"encoding/binary"
	"errors"
	"strings"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/timestamp"
)

const (
	kindQuestion link.Kind = 96 + iota
	kindValues
	// kindExhausted is an error that asking again would not mend, and kindFailure any other. Each is only its text.
	kindExhausted
	kindFailure
)

// CodeExhausted is the SQLSTATE of a sequence that has no more values.
const CodeExhausted = "2200H"

var (
	errNoAnswer = errors.New("its primary gave no answer")
	errGarbled  = errors.New("a message about a sequence cannot be read")
)

// Question asks shard 0 for up to Count values.
type Question struct {
	// Name is qualified, and quoted as SQL.
	Name  string
	Count int
	// For, unless zero, gets the values as its keys, in that Session.
	For     Insert
	Session uint64
}

// Insert is a statement that has yet to begin. It gets values only if its role has the rights, and its table's lock is free.
type Insert struct {
	// Table is qualified, and quoted as SQL.
	Table, Role string
}

// Kind implements link.Message.
func (Question) Kind() link.Kind { return kindQuestion }

// Append implements link.Message.
func (q Question) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(b, uint32(q.Count))
	b = binary.BigEndian.AppendUint64(b, q.Session)
	return append(b, q.Name+"\x00"+q.For.Table+"\x00"+q.For.Role...)
}

func decodeQuestion(b []byte) (Question, error) {
	const numbers = 12
	names := strings.Split(string(b[min(numbers, len(b)):]), "\x00")
	if len(names) != 3 {
		return Question{}, errGarbled
	}
	return Question{Name: names[0], Count: int(binary.BigEndian.Uint32(b)), For: Insert{names[1], names[2]}, Session: binary.BigEndian.Uint64(b[4:])}, nil
}

// Answer has at least one value, or an error. A *sqlerr.Error says that the sequence is exhausted, and any other may pass.
type Answer struct {
	Values []int64
	// At, for an Insert, precedes the announcement of every lock that its table has had since the draw.
	At  timestamp.Timestamp
	Err error
}

// Kind implements link.Message.
func (a Answer) Kind() link.Kind {
	if _, final := errors.AsType[*sqlerr.Error](a.Err); final {
		return kindExhausted
	}
	if a.Err != nil {
		return kindFailure
	}
	return kindValues
}

// Append implements link.Message.
func (a Answer) Append(b []byte) []byte {
	if e, final := errors.AsType[*sqlerr.Error](a.Err); final {
		return append(b, e.Message...)
	}
	if a.Err != nil {
		return append(b, a.Err.Error()...)
	}
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, a.At.Tick), a.At.Counter)
	for _, v := range a.Values {
		b = binary.BigEndian.AppendUint64(b, uint64(v))
	}
	return b
}

func decodeAnswer(kind link.Kind, b []byte) Answer {
	const timeSize = 16
	switch {
	case kind == kindExhausted:
		return Answer{Err: sqlerr.New(CodeExhausted, "%s", b)}
	case kind == kindFailure:
		return Answer{Err: errors.New(string(b))}
	case kind != kindValues || len(b) <= timeSize || len(b)%8 != 0:
		return Answer{Err: errGarbled}
	}
	at := timestamp.Timestamp{Tick: binary.BigEndian.Uint64(b), Counter: binary.BigEndian.Uint64(b[8:])}
	b = b[timeSize:]
	values := make([]int64, len(b)/8)
	for i := range values {
		values[i] = int64(binary.BigEndian.Uint64(b[8*i:]))
	}
	return Answer{Values: values, At: at}
}
