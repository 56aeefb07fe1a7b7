package session

import (
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/ddl"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

var discardTemp = shardwire.Statement{SQL: "DISCARD TEMP", Effect: shardwire.RunsCode, Access: ddl.OnTemporary}

// onlyTemporary reports whether the transaction has a catalog of its own, but not the lock that keeps others from changing the schema.
func (s *session) onlyTemporary() bool { return s.tx.private != nil && !s.tx.private.Changed }

// carryTemporary is refresh for a private catalog. It puts the temporary tables onto the newest one, if what was checked at their creation still holds.
func (s *session) carryTemporary() (changed bool, err error) {
	if !s.onlyTemporary() || s.tx.withinDDL {
		return false, schemaChanging()
	}
	if err := s.fetchCatalog(); err != nil {
		return false, err
	}
	old, newest := s.tx.private, s.server.config.Schema.Current()
	if newest.Version == old.Version {
		return false, nil
	}
	hides := func(t catalog.TemporaryTable) bool { return newest.Named(t.Name) != nil }
	// A default or check of theirs runs on shard 0, and its function may now need other shards.
	if slices.ContainsFunc(old.Temporary, hides) || old.TemporaryRunsCode() && newest.ChangesCode(old) {
		return false, schemaChanging()
	}
	s.tx.committed = newest
	s.useCatalog(newest.WithTemporary(old.Temporary))
	return true, nil
}

// askOwnBackend runs a statement that others' DDL does not concern, in the transaction on shard 0.
func (s *session) askOwnBackend(st shardwire.Statement) ([]byte, error) {
	if s.onlyTemporary() {
		return s.env.AskUnderAnySchema(0, st)
	}
	return s.env.Ask(0, st)
}

// dropTemporary comes before the commit of a transaction that has made temporary tables. No other session may find them on its backend.
func (s *session) dropTemporary() error {
	// A table with a pending check cannot be dropped. Other tables' checks must wait for the commit, which knows what they have to see.
	if tables := s.env.Catalog.Temporary; len(tables) > 0 && tables[0].Deferrable != "" {
		check := discardTemp
		check.SQL, check.Options = "SET CONSTRAINTS "+tables[0].Deferrable+" IMMEDIATE", shardwire.Once
		if _, err := s.askOwnBackend(check); err != nil {
			return err
		}
	}
	if _, err := s.askOwnBackend(discardTemp); err != nil {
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
	_, err := s.ask(0, s.settings.Current, discardTemp)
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
