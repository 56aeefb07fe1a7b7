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
	if !slices.ContainsFunc(types, s.env.Catalog.OnlyTimes) || !catalog.MentionsClock(p.bind) {
		return nil
	}
	args, _ := frontend.DecodeArguments(p.bind) // checked when it was bound
	head := 2 + len(args.ParamFormats)
	values, rest, _ := pgwire.CutValues(nil, p.bind[head:])
	fixed := map[string][]byte{}
	for i, value := range values {
		if i >= len(types) || !s.env.Catalog.OnlyTimes(types[i]) || args.ParamFormats.At(i) != 0 || !catalog.MentionsClock(value) {
			continue
		}
		if fixed[string(value)] == nil {
			if err := s.runQueue(); err != nil {
				return err
			}
			// Only PostgreSQL knows the session's time zone. Each of the types takes the part that it needs.
			text, err := s.askValue(s.env.Last, s.settings.Current, shardwire.Reads,
				"SELECT sluice.fix_clock($1, $2)", value, s.tx.began.UTC().AppendFormat(nil, "2006-01-02 15:04:05.999999+00"))
			if err != nil {
				return err
			}
			fixed[string(value)] = []byte(text)
		}
		values[i] = fixed[string(value)]
	}
	if len(fixed) > 0 {
		p.bind = append(pgwire.AppendValues(slices.Clone(p.bind[:head]), values), rest...)
	}
	return nil
}
