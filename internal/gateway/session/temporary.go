package session

import (
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/ddl"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// dropTemporary comes before the commit of a transaction that has made temporary tables. No other session may find them on its backend.
func (s *session) dropTemporary() error {
	if _, err := s.env.Ask(0, shardwire.Statement{SQL: "DISCARD TEMP", Effect: shardwire.RunsCode}); err != nil {
		return err
	}
	s.txn.DecideOn(0)
	for _, table := range s.env.Catalog.Temporary {
		if table.Lasting {
			s.tx.lapsed = append(slices.Clip(s.tx.lapsed), table.Name)
		}
	}
	return nil
}

// discardTemporary runs DISCARD TEMP.
func (s *session) discardTemporary() error {
	if s.tx.lapsed = nil; len(s.env.Catalog.Temporary) == 0 {
		return nil
	}
	s.useCatalog(s.env.Catalog.WithTemporary(nil))
	_, err := s.ask(0, s.settings.Current, shardwire.Statement{SQL: "DISCARD TEMP", Effect: shardwire.RunsCode})
	return err
}

// explainLapsed turns the error for a missing table into a refusal, if PostgreSQL would still have the table.
func (s *session) explainLapsed(e *sqlerr.Error) *sqlerr.Error {
	for _, name := range s.lapsed {
		if e.Code == "42P01" && (strings.Contains(e.Message, `"`+name+`"`) || strings.Contains(e.Message, `"pg_temp.`+name+`"`)) {
			return sqlerr.From(ddl.ErrLapsed(name))
		}
	}
	return e
}
