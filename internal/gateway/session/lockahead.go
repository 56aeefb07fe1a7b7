package session

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/ddl"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// maxLocksAhead bounds the locks that a replay takes first. Any others are taken by the DDL itself.
const maxLocksAhead = 256

// locksAhead has the tables that a transaction's DDL has locked in its earlier attempts. A snapshot from before such a
// lock lacks the commits of the writers that it waited for, on every attempt. So a replay begins with LOCK TABLE.
type locksAhead struct {
	tables []ddl.Lock
	// needed says that one was taken under a snapshot, and refused that the role may not lock one of them by itself.
	needed, refused bool
	// alters says that an attempt has locked a table by DDL, and lost counts the attempts that have been retried since.
	alters bool
	lost   int
}

// patientAttempts is how many attempts of a migration may be lost before it keeps others from the tables that it changes.
const patientAttempts = 2

// noteWrite adds the tables in which a migration that keeps losing changes rows. Unless a row is named, no turn gets it through their writers.
func (a *locksAhead) noteWrite(cat *catalog.Catalog, p *plan.Plan) {
	q, ok := p.Statement.(*plan.Query)
	if !ok || a.lost < patientAttempts || q.Access.Blind() || q.Access.Pointed() {
		return
	}
	for _, oid := range q.Reached {
		if q.Access.Writes.Meets(cat.Roots(oid)) {
			a.note([]ddl.Lock{{OID: oid, Mode: "ShareRowExclusiveLock"}}, true)
		}
	}
}

func (a *locksAhead) note(locks []ddl.Lock, underSnapshot bool) {
	a.needed, a.alters = a.needed || underSnapshot && locks != nil, a.alters || locks != nil
	for _, l := range locks {
		if len(a.tables) < maxLocksAhead && !slices.Contains(a.tables, l) {
			a.tables = append(a.tables, l)
		}
	}
}

// lockAhead comes before each statement, and takes those locks ahead of an attempt's first.
func (s *session) lockAhead() error {
	a := &s.replay.ahead
	if !a.needed || a.refused || !s.inTxn || s.txn.Started() || s.begun.Level != txn.RepeatableRead {
		return nil
	}
	for _, l := range a.tables {
		err := s.lockTable(l.SQL(s.env.Catalog))
		if err != nil && sqlerr.From(err).Code == "42501" {
			a.refused = true
			return txn.Restart("its tables could not be locked ahead of its snapshot")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *session) lockTable(sql string) error {
	if sql == "" {
		return nil
	}
	p, err := s.plan(sql)
	if err != nil {
		return err
	}
	_, err = s.server.ddl.Run(ddl.Statement{
		Statement: shardwire.Statement{SQL: sql}, Tree: p.Statement.(*plan.DDL).Tree,
		Txn: s.txn, Options: s.begun, Catalog: s.env.Catalog, Path: s.path.schemas, ForDDL: true,
	})
	return err
}
