package draw

import (
	"encoding/binary"
	"errors"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/sqlerr"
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
}

// Kind implements link.Message.
func (Question) Kind() link.Kind { return kindQuestion }

// Append implements link.Message.
func (q Question) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(b, uint32(q.Count))
	return append(b, q.Name...)
}

func decodeQuestion(b []byte) (Question, error) {
	if len(b) < 4 {
		return Question{}, errGarbled
	}
	return Question{Name: string(b[4:]), Count: int(binary.BigEndian.Uint32(b))}, nil
}

// Answer has at least one value, or an error. A *sqlerr.Error says that the sequence is exhausted, and any other may pass.
type Answer struct {
	Values []int64
	Err    error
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
	for _, v := range a.Values {
		b = binary.BigEndian.AppendUint64(b, uint64(v))
	}
	return b
}

func decodeAnswer(kind link.Kind, b []byte) Answer {
	switch {
	case kind == kindExhausted:
		return Answer{Err: sqlerr.New(CodeExhausted, "%s", b)}
	case kind == kindFailure:
		return Answer{Err: errors.New(string(b))}
	case kind != kindValues || len(b) == 0 || len(b)%8 != 0:
		return Answer{Err: errGarbled}
	}
	values := make([]int64, len(b)/8)
	for i := range values {
		values[i] = int64(binary.BigEndian.Uint64(b[8*i:]))
	}
	return Answer{Values: values}
}
