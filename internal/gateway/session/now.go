package session

import (
	"bytes"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// fixNow gives the transaction's time to the parameters that say 'now', which each shard would read from its own clock.
func (s *session) fixNow(p *portal) error {
	// A value of three bytes follows its length.
	if !bytes.Contains(p.bind, []byte("\x03now")) && !bytes.Contains(p.bind, []byte("\x03NOW")) && !bytes.Contains(p.bind, []byte("\x03Now")) {
		return nil
	}
	types := p.statement.params
	args, _ := frontend.DecodeArguments(p.bind) // checked when it was bound
	head := 2 + len(args.ParamFormats)
	values, rest, _ := pgwire.CutValues(nil, p.bind[head:])
	var now []byte
	for i, value := range values {
		if i >= len(types) || plan.TimeTypes[types[i]] == "" || args.ParamFormats.At(i) != 0 || !bytes.EqualFold(value, []byte("now")) {
			continue
		}
		if now == nil {
			if err := s.runQueue(); err != nil {
				return err
			}
			// Only PostgreSQL knows the session's time zone. Each of the types takes the part that it needs.
			text, err := s.askValue(s.env.Last, s.settings.Current, shardwire.Reads,
				"SELECT pg_catalog.replace(pg_catalog.to_json($1::pg_catalog.timestamptz) #>> '{}', 'T', ' ')", s.tx.began.UTC().AppendFormat(nil, "2006-01-02 15:04:05.999999+00"))
			if err != nil {
				return err
			}
			now = []byte(text)
		}
		values[i] = now
	}
	if now != nil {
		p.bind = append(pgwire.AppendValues(slices.Clone(p.bind[:head]), values), rest...)
	}
	return nil
}
