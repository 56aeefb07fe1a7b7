package client

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"github.com/jackc/pgx/v5/pgconn"
)

// Result is one statement's answer. It is valid until the connection sends again.
type Result struct {
	Rows []Row
	// Count is the number in the command tag.
	Count int64
	// Complete is false for rows that an error cut short.
	Complete bool
}

// Row is a row in text format: the body of a DataRow, or a line of COPY output.
type Row struct {
	data []byte
	line bool
}

// NoInt is what Int returns for NULL, a missing column, or text that is no integer.
const NoInt = math.MinInt64

// Text returns column i, or nil if it is NULL or missing. COPY's escapes are left as they are.
func (r Row) Text(i int) []byte {
	b := r.data
	if r.line {
		for ; i > 0; i-- {
			_, b, _ = bytes.Cut(b, []byte{'\t'})
		}
		b, _, _ = bytes.Cut(b, []byte{'\t'})
		return bytes.TrimSuffix(b, []byte{'\n'})
	}
	for b = b[min(2, len(b)):]; len(b) >= 4; i-- {
		n := int(int32(binary.BigEndian.Uint32(b)))
		if b = b[4:]; n > len(b) || i == 0 && n < 0 {
			return nil
		}
		if i == 0 {
			return b[:n]
		}
		b = b[max(n, 0):]
	}
	return nil
}

// Int returns column i as an integer.
func (r Row) Int(i int) int64 { return parseInt(r.Text(i)) }

func parseInt(b []byte) int64 {
	digits := bytes.TrimPrefix(b, []byte{'-'})
	if len(digits) == 0 || len(digits) > 18 {
		return NoInt
	}
	var n int64
	for _, c := range digits {
		if c-'0' > 9 {
			return NoInt
		}
		n = n*10 + int64(c-'0')
	}
	if len(digits) < len(b) {
		return -n
	}
	return n
}

// Int returns the first column of the only row, or NoInt.
func (r Result) Int() int64 {
	if len(r.Rows) != 1 {
		return NoInt
	}
	return r.Rows[0].Int(0)
}

// Code returns the SQLSTATE of an error that the server sent, and "" for any other.
func Code(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	}
	return ""
}
