package session

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/session/settings"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

type savepoint struct {
	name      string
	settings  settings.State
	readOnly  bool
	private   *catalog.Catalog
	serial    int
	channels  []string
	postponed []postponed
	lent      int
	writes    int
}

func (s *session) savepoint(name string) error {
	if err := s.needBlock("SAVEPOINT"); err != nil {
		return err
	}
	// A shard's cursor would not outlast a rollback to a savepoint that came before it.
	if err := s.startBound(nil); err != nil {
		return err
	}
	s.join(s.level())
	if err := s.txn.Savepoint(name); err != nil {
		return err
	}
	s.tx.savepoints = append(s.tx.savepoints, savepoint{name, s.settings, s.tx.readOnly, s.tx.private, s.tx.serial, s.tx.channels, s.tx.postponed, len(s.tx.lent), s.tx.writes})
	s.complete("SAVEPOINT")
	return nil
}

func (s *session) findSavepoint(command, name string) (int, error) {
	if err := s.needBlock(command); err != nil {
		return 0, err
	}
	for i, sp := range slices.Backward(s.tx.savepoints) {
		if sp.name == name {
			return i, nil
		}
	}
	return 0, sqlerr.New("3B001", `savepoint "%s" does not exist`, name)
}

func (s *session) release(name string) error {
	i, err := s.findSavepoint("RELEASE SAVEPOINT", name)
	if err == nil {
		err = s.txn.Release(name)
	}
	if err != nil {
		return err
	}
	s.tx.readOnly = s.tx.savepoints[i].readOnly
	s.tx.savepoints = s.tx.savepoints[:i:i]
	s.complete("RELEASE")
	return nil
}

func (s *session) rollbackTo(name string) error {
	i, err := s.findSavepoint("ROLLBACK TO SAVEPOINT", name)
	if err != nil {
		return err
	}
	sp := s.tx.savepoints[i]
	s.dropPortals(sp.serial)
	if err := s.txn.RollbackTo(name); err != nil {
		return err
	}
	s.settings.RollBack(sp.settings)
	s.tx.readOnly, s.tx.private, s.tx.failed = sp.readOnly, sp.private, false
	s.tx.savepoints, s.tx.channels = s.tx.savepoints[:i+1:i+1], sp.channels
	s.tx.postponed = sp.postponed
	s.passed.resume()
	s.returnLocks(sp.lent)
	s.forgetWrites(sp.writes)
	s.keys.Places.Forget()
	s.adopt()
	s.complete("ROLLBACK")
	return nil
}
