package session

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// fixNow gives the transaction's time to the parameters that say 'now' or 'today', which each shard would read from its own clock.
func (s *session) fixNow(p *portal) error {
	types := p.statement.params
	if !slices.ContainsFunc(types, s.env.Catalog.ReadsClock) || !catalog.MentionsClock(p.bind) {
		return nil
	}
	args, _ := frontend.DecodeArguments(p.bind) // checked when it was bound
	head := 2 + len(args.ParamFormats)
	values, rest, _ := pgwire.CutValues(nil, p.bind[head:])
	fixed := map[string]string{}
	for i, value := range values {
		if i >= len(types) || !s.env.Catalog.ReadsClock(types[i]) || args.ParamFormats.At(i) != 0 || !catalog.MentionsClock(value) {
			continue
		}
		pieces, ok := s.env.Catalog.CutAtClock(types[i], string(value))
		if !ok {
			return catalog.OwnClockRefusal(string(value))
		}
		values[i] = nil
		for _, piece := range pieces {
			text, err := s.fixPiece(piece, fixed)
			if err != nil {
				return err
			}
			values[i] = append(values[i], text...)
		}
	}
	if len(fixed) > 0 {
		p.bind = append(pgwire.AppendValues(slices.Clone(p.bind[:head]), values), rest...)
	}
	return nil
}

// fixPiece spells out the clock's words in a part of a value. Known has those that have been spelled out before.
func (s *session) fixPiece(piece catalog.Piece, known map[string]string) (string, error) {
	if !piece.Clock {
		return piece.Text, nil
	}
	if text, ok := known[piece.Text]; ok {
		return text, nil
	}
	if err := s.runQueue(); err != nil {
		return "", err
	}
	// Only PostgreSQL knows the session's time zone. Each of the types takes the part that it needs.
	text, err := s.askValue(s.env.Last, s.settings.Current, shardwire.Reads,
		"SELECT sluice.fix_clock($1, $2)", []byte(piece.Text), s.tx.began.UTC().AppendFormat(nil, "2006-01-02 15:04:05.999999+00"))
	known[piece.Text] = text
	return text, err
}
