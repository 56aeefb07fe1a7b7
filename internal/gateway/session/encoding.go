package session

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Under a client encoding other than UTF-8, messages are converted as they are handled and as
// they go to the boundary. Everything in between sees UTF-8.

var (
	// textTypes have their text as their binary form, or for jsonb behind an ASCII byte.
	textTypes = []uint32{pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID, pgtype.NameOID, pgtype.UnknownOID, pgtype.JSONOID, pgtype.JSONBOID}
	// textlessTypes have no text in their binary form.
	textlessTypes = []uint32{
		pgtype.BoolOID, pgtype.ByteaOID, pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.OIDOID, pgtype.Float4OID, pgtype.Float8OID,
		pgtype.NumericOID, pgtype.DateOID, pgtype.TimeOID, pgtype.TimetzOID, pgtype.TimestampOID, pgtype.TimestamptzOID, pgtype.IntervalOID,
		pgtype.UUIDOID, pgtype.InetOID, pgtype.CIDROID, pgtype.BitOID, pgtype.VarbitOID, pgtype.ByteaArrayOID, pgtype.Int2ArrayOID,
		pgtype.Int4ArrayOID, pgtype.Int8ArrayOID, pgtype.Float4ArrayOID, pgtype.Float8ArrayOID, pgtype.NumericArrayOID, pgtype.UUIDArrayOID,
		pgtype.DateArrayOID, pgtype.TimestampArrayOID, pgtype.TimestamptzArrayOID,
	}

	errBinaryEncoding = sqlerr.Unsupported("Use text format, or the client encoding UTF8.", "this binary data cannot be converted to or from the client's encoding")
)

type recoder func(b, text []byte) ([]byte, error)

// layout is how the rows that are being sent are made.
type layout struct {
	statement *statement
	formats   pgwire.Formats
}

func isASCII(b []byte) bool { return !slices.ContainsFunc(b, func(c byte) bool { return c >= 0x80 }) }

// copyFormat returns a COPY statement's options, or nil.
func copyFormat(p *plan.Plan) *physical.CopyFormat {
	switch s := p.Statement.(type) {
	case *plan.CopyIn:
		return &s.Format
	case *plan.Query:
		return s.CopyOut
	}
	return nil
}

// checkEncoding refuses a statement whose data could not be converted.
func (s *session) checkEncoding(p *plan.Plan) error {
	if s.settings.Current.Charset != nil && copyFormat(p) != nil && copyFormat(p).Binary {
		return errBinaryEncoding
	}
	return nil
}

// recodeValues converts the values of a Bind or a DataRow in place of the old.
func (s *session) recodeValues(values [][]byte, formats pgwire.Formats, typeOf func(i int) uint32, recode recoder) (err error) {
	for i, value := range values {
		if isASCII(value) {
			continue
		}
		if formats.At(i) != pgtype.TextFormatCode {
			oid := typeOf(i)
			t := s.env.Catalog.TypeByOID(oid)
			for ; t != nil && t.Kind == catalog.Domain; t = s.env.Catalog.TypeByOID(oid) {
				oid = t.Element
			}
			if slices.Contains(textlessTypes, oid) {
				continue
			}
			if !slices.Contains(textTypes, oid) && (t == nil || t.Kind != catalog.Enum) {
				return errBinaryEncoding
			}
		}
		if values[i], err = recode(nil, value); err != nil {
			return err
		}
	}
	return nil
}

// leadingStrings says how many strings each of a client's messages starts with.
var leadingStrings = map[byte]int{'Q': 1, 'P': 2, 'B': 2, 'D': 1, 'E': 1, 'C': 1}

// decodeMessage converts a client's message. One that is malformed is left for its handler to reject.
func (s *session) decodeMessage(m pgwire.Message) (_ pgwire.Message, err error) {
	rest := m.Body()
	if leadingStrings[m.Type()] == 0 || isASCII(rest) {
		return m, nil
	}
	decode := s.settings.Current.Charset.Decode
	out, start := pgwire.Begin(nil, m.Type())
	for range leadingStrings[m.Type()] {
		end := bytes.IndexByte(rest, 0) + 1
		if out, err = decode(out, rest[:end]); err != nil {
			s.spent = s.spent || m.Type() == 'Q'
			return nil, err
		}
		rest = rest[end:]
	}
	out = pgwire.End(append(out, rest...), start)
	var bind pgproto3.Bind
	if m.Type() != 'B' || bind.Decode(pgwire.Message(out).Body()) != nil {
		return out, nil
	}
	args, err := frontend.DecodeArguments(rest)
	if st := s.statements.get(bind.PreparedStatement); err == nil && st != nil && args.Count == len(st.clientParams()) {
		if err := s.recodeValues(bind.Parameters, args.ParamFormats, func(i int) uint32 { return st.params[i] }, decode); err != nil {
			return nil, err
		}
	}
	return bind.Encode(nil)
}

// decodeCopyData converts input for the running COPY, unless that names an encoding of its own.
func (s *session) decodeCopyData(data []byte) ([]byte, error) {
	if c := s.settings.Current.Charset; c != nil && copyFormat(s.work.sending.statement.plan).Encoding == "" {
		return c.Decode(make([]byte, 0, len(data)), data)
	}
	return data, nil
}

// send converts messages for the client and passes them on, as far as the first row that cannot be converted.
func (s *session) send(messages []byte, pass func([]byte) error) error {
	if s.settings.Current.Charset == nil {
		return pass(messages)
	}
	var out []byte
	var failure error
	for m, rest := pgwire.Cut(messages); m != nil && failure == nil; m, rest = pgwire.Cut(rest) {
		var body []byte
		if body, failure = s.encodeBody(m); failure == nil {
			out = pgwire.Append(out, m.Type(), body)
		}
	}
	if len(out) > 0 {
		if err := pass(out); err != nil {
			return err
		}
	}
	return failure
}

// encodeBody fails only for data. Names and messages make do with question marks.
func (s *session) encodeBody(m pgwire.Message) ([]byte, error) {
	body, encode := m.Body(), s.settings.Current.Charset.Encode
	if isASCII(body) {
		return body, nil
	}
	switch m.Type() {
	case 'E', 'N', 'S':
		body, _ = encode(nil, body)
	case 'A':
		const pidSize = 4
		body, _ = encode(bytes.Clone(body[:pidSize]), body[pidSize:])
	case 'T':
		out := binary.BigEndian.AppendUint16(nil, uint16(columnCount(m)))
		for rest := body[2:]; len(rest) > 0; {
			name := bytes.IndexByte(rest, 0) + 1
			out, _ = encode(out, rest[:name])
			out, rest = append(out, rest[name:name+pgwire.FieldSize]...), rest[name+pgwire.FieldSize:]
		}
		return out, nil
	case 'd':
		if copyFormat(s.work.sending.statement.plan).Encoding == "" {
			return encode(nil, body)
		}
	case 'D':
		sending := s.work.sending
		var row pgproto3.DataRow
		if err := row.Decode(body); err != nil {
			return nil, err
		}
		typeOf := func(i int) uint32 { return columns(s.rowOf(sending.statement))[i].DataTypeOID }
		err := s.recodeValues(row.Values, sending.formats, typeOf, encode)
		return pgwire.AppendValues(nil, row.Values), err
	}
	return body, nil
}
