// Package spelling rewrites a stream's values as its consumer's settings would have them. Rows are captured once, in one spelling for all.
//
// Only PostgreSQL knows all zones and locales, so it prints the values again. It gets only built-in types: reading
// a user's could run a domain's check, or fail for what has changed since. So those are taken apart here.
package spelling

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/session/nested"
	"github.com/sluicedb/sluice/internal/pgwire"
)

// Server does a Speller's I/O.
type Server interface {
	// Print returns values of a built-in type in the consumer's spelling.
	Print(ctx context.Context, oid uint32, values [][]byte) ([][]byte, error)
	// Catalog returns the latest.
	Catalog(ctx context.Context) (*catalog.Catalog, error)
}

// Speller must get all of a stream's messages, as package pgoutput has written them.
type Speller struct {
	differing []uint32
	server    Server
	catalog   *catalog.Catalog
	// tables has the type of each column that needs another spelling, and zero for the rest. Tables with none are left out.
	tables map[uint32][]uint32
}

// New returns a Speller for these built-in types, and the types that hold them.
func New(differing []uint32, server Server) *Speller {
	return &Speller{differing: differing, server: server, catalog: new(catalog.Catalog), tables: map[uint32][]uint32{}}
}

// piece is some bytes of a message that stay as they are, and the value, if any, that follows them.
type piece struct {
	same  []byte
	value *nested.Value
}

var errCount = errors.New("a shard has printed another number of values than it got")

// Spell returns whole CopyData messages with their values rewritten.
func (s *Speller) Spell(ctx context.Context, messages []byte) (spelled []byte, err error) {
	var all [][]piece
	opener := &nested.Opener{Opens: func(cat *catalog.Catalog, oid uint32) bool {
		return oid >= catalog.FirstUserOID && cat.Holds(oid, s.differing...)
	}}
	for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
		pieces, err := s.split(ctx, m.Body(), opener)
		if err != nil {
			return nil, err
		}
		all = append(all, pieces)
	}
	for oid, values := range opener.Plain {
		if err := s.print(ctx, oid, values); err != nil {
			return nil, err
		}
	}
	for _, pieces := range all {
		b, start := pgwire.Begin(spelled, 'd')
		for _, p := range pieces {
			if b = append(b, p.same...); p.value != nil {
				b = pgwire.AppendValue(b, p.value.Close(0))
			}
		}
		spelled = pgwire.End(b, start)
	}
	return spelled, nil
}

func (s *Speller) print(ctx context.Context, oid uint32, values []*nested.Value) error {
	if !slices.Contains(s.differing, oid) {
		return nil
	}
	texts := make([][]byte, len(values))
	for i, v := range values {
		texts[i] = v.Plain
	}
	texts, err := s.server.Print(ctx, oid, texts)
	if err != nil {
		return err
	} else if len(texts) != len(values) {
		return errCount
	}
	for i, v := range values {
		v.Plain = texts[i]
	}
	return nil
}

// An XLogData has two positions and a time before its message. Those that matter here go on with their kind and their table's OID.
const (
	kindAt  = 1 + 3*8
	tableAt = kindAt + 1
	restAt  = tableAt + 4
)

func (s *Speller) split(ctx context.Context, body []byte, opener *nested.Opener) (pieces []piece, err error) {
	if body[0] != 'w' {
		return []piece{{same: body}}, nil
	}
	switch table := binary.BigEndian.Uint32(body[tableAt:]); body[kindAt] {
	case 'R':
		err = s.describe(ctx, table, body[restAt:])
	case 'I', 'U', 'D':
		if types := s.tables[table]; types != nil {
			opener.Catalog = s.catalog
			return splitChange(body, types, opener), nil
		}
	}
	return []piece{{same: body}}, err
}

func splitChange(body []byte, types []uint32, opener *nested.Opener) (pieces []piece) {
	const rowHeader = 1 + 2
	from := 0
	for at := restAt; at < len(body); {
		at += rowHeader
		for _, oid := range types {
			if at++; body[at-1] != 't' {
				continue
			}
			text, rest, _ := pgwire.CutValue(body[at:])
			end := len(body) - len(rest)
			if oid != 0 {
				if value, err := opener.Open(oid, 0, text); err == nil { // or else its type has been altered since
					pieces, from = append(pieces, piece{body[from:at], value}), end
				}
			}
			at = end
		}
	}
	return append(pieces, piece{same: body[from:]})
}

// describe takes a Relation message after its OID.
func (s *Speller) describe(ctx context.Context, table uint32, relation []byte) (err error) {
	afterName := func(b []byte) []byte { return b[slices.Index(b, 0)+1:] }
	var types []uint32
	const identityAndCount, flags, typeAndModifier = 1 + 2, 1, 4 + 4
	for columns := afterName(afterName(relation))[identityAndCount:]; len(columns) > 0; columns = columns[typeAndModifier:] {
		columns = afterName(columns[flags:])
		types = append(types, binary.BigEndian.Uint32(columns))
	}
	if slices.ContainsFunc(types, func(oid uint32) bool { return oid >= catalog.FirstUserOID }) {
		if s.catalog, err = s.server.Catalog(ctx); err != nil {
			return err
		}
	}
	delete(s.tables, table)
	for i, oid := range types {
		if s.catalog.Holds(oid, s.differing...) {
			s.tables[table] = types
		} else {
			types[i] = 0
		}
	}
	return nil
}
