package session

import (
	"errors"
	"regexp"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/session/settings"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// PostgreSQL reads a prepared statement's literals when it parses it, and a shard reads them at each run. So once a
// setting that they depend on has changed, they are read under the old settings and spelled so that it cannot matter.

var (
	readingSettings = []string{"datestyle", "intervalstyle", "timezone", "timezone_abbreviations", "lc_monetary"}
	openingQuote    = regexp.MustCompile(`'|\$[^\s$]*\$`)

	errMoneyChanged = sqlerr.Unsupported("Prepare the statement again.", "lc_monetary has changed since this statement, which has an amount of money, was prepared")
)

// keepLiterals comes before a prepared statement is bound or described.
func (s *session) keepLiterals(st *statement) error {
	if err := s.respellIfNeeded(st); err != nil {
		return err
	}
	if st.hasMoney && !s.sameSetting("lc_monetary", st.parsedUnder, s.settings.Current) {
		return errMoneyChanged
	}
	return nil
}

func (s *session) readAlike(a, b *settings.Values) bool {
	return !slices.ContainsFunc(readingSettings, func(name string) bool { return !s.sameSetting(name, a, b) })
}

func (s *session) respellIfNeeded(st *statement) error {
	now := s.settings.Current
	switch {
	case st.parsedUnder == now && !st.respelled:
		return nil
	case !slices.Equal(st.path, s.path.schemas): // PostgreSQL parses it again too
		if st.respelled {
			st.sql, st.catalog = st.text, nil
			st.respelled, st.hasMoney = false, false
		}
		st.parsedUnder = now
		return nil
	case st.respelled || s.readAlike(st.parsedUnder, now):
		return nil
	}
	if _, isQuery := st.plan.Statement.(*plan.Query); !isQuery || !openingQuote.MatchString(st.text) {
		return nil
	}
	if err := s.runQueue(); err != nil {
		return err
	}
	for tries := 0; ; tries++ {
		if err := s.respell(st); !errors.Is(err, txn.ErrStaleSchema) {
			return withoutPosition(err)
		}
		if err := s.catchUp(tries); err != nil {
			return err
		}
	}
}

func (s *session) sameSetting(name string, a, b *settings.Values) bool {
	first, _ := s.known(a, name)
	second, _ := s.known(b, name)
	return first == second
}

// respell replaces a statement's literals with what they meant when it was parsed.
func (s *session) respell(st *statement) error {
	next := *st
	if next.sql = st.text; st.shape != nil {
		next.shape, next.types, next.params = nil, nil, nil
	}
	if err := s.planStatement(&next); err != nil {
		return err
	}
	then := s.settings.Current
	for _, name := range readingSettings {
		then = then.As(name, st.parsedUnder)
	}
	if err := s.prepareToAsk(); err != nil {
		return err
	}
	defer s.useSettings(then)()
	literals, err := s.server.executor.Literals(&s.env, next.plan, next.plan.Statement.(*plan.Query), next.types)
	if err != nil {
		return err
	}
	for _, l := range slices.Backward(literals) {
		next.hasMoney = next.hasMoney || l.Money
		if l.Query == "" {
			continue
		}
		spelled, err := s.spell(l)
		if err != nil {
			return err
		}
		next.sql = next.sql[:l.Start] + " " + sqltext.Literal(spelled) + next.sql[l.End:]
	}
	if err := s.planStatement(&next); err != nil {
		return err
	}
	next.respelled = true
	*st = next
	return nil
}

func (s *session) spell(l plan.Literal) (string, error) {
	messages, err := s.ask(0, s.settings.Current, shardwire.Statement{
		SQL: l.Query, ParamTypes: []uint32{l.Type}, Bind: pgwire.TextBind(l.Text), Effect: shardwire.Reads, Access: shardwire.Harmless,
	})
	if err != nil {
		return "", err
	}
	rows, err := pgwire.Rows(messages)
	if err != nil {
		return "", err
	}
	return string(rows[0][0]), nil
}
