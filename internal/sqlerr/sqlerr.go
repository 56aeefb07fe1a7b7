// Package sqlerr builds the errors that clients see.
//
// An SQLSTATE is a promise that clients act on: CodeRestart says that nothing
// was committed, and only CodeUnknown leaves the outcome of a commit open.
package sqlerr

import (
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// Error is a PostgreSQL error with all its fields.
type Error = pgconn.PgError

// The SQLSTATEs to which Sluice gives a meaning of its own.
const (
	CodeRestart     = "40001"
	CodeUnknown     = "08007"
	CodeOverloaded  = "53300"
	CodeUnsupported = "0A000"
	CodeLimit       = "54000"
	CodeCanceled    = "57014"
	CodeCrashed     = "57P02"
	CodeInternal    = "XX000"
)

// CodeProtocol is the SQLSTATE of a malformed message.
const CodeProtocol = "08P01"

// New returns an error with the given SQLSTATE.
func New(code, format string, args ...any) *Error {
	return &Error{Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: code, Message: fmt.Sprintf(format, args...)}
}

// Restart tells the client that nothing was committed and that it should run the transaction again.
func Restart(reason string) *Error { return New(CodeRestart, "restart transaction: %s", reason) }

// Unsupported refuses a statement that cannot be run correctly across shards.
func Unsupported(hint, format string, args ...any) *Error {
	e := New(CodeUnsupported, format, args...)
	e.Hint = hint
	return e
}

// From returns the Error inside err, or an internal error with its text.
func From(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	return New(CodeInternal, "%v", err)
}

// Decode reads the body of an ErrorResponse.
func Decode(body []byte) *Error {
	var m pgproto3.ErrorResponse
	if err := m.Decode(body); err != nil {
		return From(err)
	}
	return pgconn.ErrorResponseToPgError(&m)
}

// Append appends e to b as a whole ErrorResponse message.
func Append(b []byte, e *Error) []byte {
	m := pgproto3.ErrorResponse{
		Severity: e.Severity, SeverityUnlocalized: e.SeverityUnlocalized, Code: e.Code,
		Message: e.Message, Detail: e.Detail, Hint: e.Hint, Position: e.Position,
		InternalPosition: e.InternalPosition, InternalQuery: e.InternalQuery, Where: e.Where,
		SchemaName: e.SchemaName, TableName: e.TableName, ColumnName: e.ColumnName,
		DataTypeName: e.DataTypeName, ConstraintName: e.ConstraintName,
		File: e.File, Line: e.Line, Routine: e.Routine,
	}
	out, err := m.Encode(b)
	if err != nil {
		return Append(b, New(e.Code, "%v", err))
	}
	return out
}

// Clip cuts the long texts of the Error within err, if any, once it has been reported. Whoever still has it needs only its kind.
func Clip(err error) {
	const kept = 4 << 10
	if e, ok := errors.AsType[*Error](err); ok {
		for _, text := range []*string{&e.Message, &e.Detail, &e.Hint, &e.Where, &e.InternalQuery} {
			if len(*text) > kept {
				*text = strings.Clone(strings.ToValidUTF8((*text)[:kept], ""))
			}
		}
	}
}
