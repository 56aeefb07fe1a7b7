package session

import (
	"encoding/binary"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// reply holds a message that is not a result, behind the results of all queued steps.
func (s *session) reply(kind byte, body ...byte) {
	s.work.held = pgwire.Append(s.work.held, kind, body)
}

// complete answers a statement whose success cannot depend on data.
func (s *session) complete(tag string) { s.work.held = pgwire.AppendTag(s.work.held, tag) }

// emit gives all held replies to the boundary. The queue must be empty.
func (s *session) emit() error {
	w := s.work
	err := s.emitUpTo(len(w.held))
	w.held, w.emitted, w.lastBound = w.held[:0], 0, nil
	return err
}

func (s *session) emitUpTo(end int) error {
	w := s.work
	if end <= w.emitted {
		return nil
	}
	replies := w.held[w.emitted:end]
	w.emitted = end
	return s.send(replies, s.out.Reply)
}

// result gives the boundary messages that expose the transaction when they leave. The queue must be empty.
func (s *session) result(messages []byte) error {
	if err := s.emit(); err != nil {
		return err
	}
	return s.send(messages, s.out.Result)
}

// tellError is result for the error that ends a statement.
func (s *session) tellError(e *sqlerr.Error) error {
	if err := s.emit(); err != nil {
		return err
	}
	return s.send(sqlerr.Append(nil, e), s.out.Error)
}

func (s *session) warn(code, message string) error {
	return s.result(appendReport(nil, 'N', "WARNING", sqlerr.New(code, "%s", message)))
}

// appendReport appends an ErrorResponse or NoticeResponse with the given severity.
func appendReport(b []byte, kind byte, severity string, e *sqlerr.Error) []byte {
	report, start := *e, len(b)
	report.Severity, report.SeverityUnlocalized = severity, severity
	b = sqlerr.Append(b, &report)
	b[start] = kind
	return b
}

// textBind returns the arguments of a Bind whose parameters are all in text.
func textBind(values [][]byte, results pgwire.Formats) []byte {
	size := 6 + len(results)
	for _, v := range values {
		size += 4 + len(v)
	}
	return pgwire.AppendFormats(pgwire.AppendValues(make([]byte, 2, size), values), results)
}

// oneColumn returns the RowDescription of a result with one column.
func oneColumn(name string, oid uint32) pgwire.Message { return appendColumn(nil, name, oid) }

// appendColumn adds a column of a type that the session makes to a RowDescription, which may be nil.
func appendColumn(row pgwire.Message, name string, oid uint32) pgwire.Message {
	if row == nil {
		row = pgwire.Append(nil, 'T', []byte{0, 0})
	}
	size := -1
	switch oid {
	case pgtype.BoolOID:
		size = 1
	case pgtype.Int4OID, voidOID:
		size = 4
	case pgtype.Int8OID, pgtype.TimestamptzOID:
		size = 8
	}
	binary.BigEndian.PutUint16(row.Body(), uint16(columnCount(row)+1))
	row = append(pgwire.AppendString(row, name), 0, 0, 0, 0, 0, 0)
	row = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(row, oid), uint16(size))
	return pgwire.End(append(row, 0xff, 0xff, 0xff, 0xff, 0, 0), 0)
}

func columnCount(row pgwire.Message) int {
	if row == nil {
		return 0
	}
	return int(binary.BigEndian.Uint16(row.Body()))
}

// columns decodes a RowDescription that a shard or the session made. It may be nil.
func columns(row pgwire.Message) []pgproto3.FieldDescription {
	var description pgproto3.RowDescription
	if row == nil || description.Decode(row.Body()) != nil {
		return nil
	}
	return description.Fields
}

// replyRow holds a RowDescription with the given formats, or NoData if row is nil.
func (s *session) replyRow(row pgwire.Message, formats pgwire.Formats) {
	if row == nil {
		s.reply('n')
		return
	}
	if formats.Len() == 0 {
		s.work.held = append(s.work.held, row...)
		return
	}
	s.work.held = pgwire.AppendDescription(s.work.held, row, formats)
}
