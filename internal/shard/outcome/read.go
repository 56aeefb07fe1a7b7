package outcome

import (
	"cmp"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/txid"
)

// reading is what Read finds of one transaction.
type reading struct {
	row    *commit.Outcome
	purged bool
	near   nearby
}

// Read returns a transaction's row, or nil if it surely has none. Those that ask together share their statements:
// the slower a home is, the more it is asked. See journal/bugs/slow-home-drowns-in-questions.md.
func (s *Store) Read(id txid.ID) (*commit.Outcome, error) {
	all, err := s.rows.ask(shardwire.Lookup{IDs: []txid.ID{id}}, s.readAll)
	if err != nil {
		return nil, err
	}
	r := all[0]
	if r.committed() {
		return r.row, nil
	}
	switch packed, err := r.near.find(id.Key); {
	case err != nil:
		return nil, err
	case packed != nil:
		return &commit.Outcome{N: packed.N, At: packed.At, Rows: shardwire.Rows(packed.Result)}, nil
	case r.purged: // a fence may have outlived a commit's pack
		return nil, commit.ErrExpired
	}
	return r.row, nil
}

func (r reading) committed() bool { return r.row != nil && !r.row.Fence }

func (s *Store) readAll(q shardwire.Lookup) ([]reading, error) {
	sessions, seqs, issued := columns(q.IDs)
	rows, _ := s.db.Query(s.ctx, `
		SELECT o.seq IS NOT NULL, id.issued < r.purged, o.attempt IS NULL,
		       coalesce(o.attempt, 0), coalesce(o.tick, 0), coalesce(o.counter, 0), o.result
		FROM sluice.retention r, `+idsSQL+`
		LEFT JOIN LATERAL (SELECT * FROM sluice.outcomes WHERE session = id.session AND seq = id.seq LIMIT 1) o ON true
		ORDER BY n`, sessions, seqs, issued)
	settled := true
	all, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (r reading, err error) {
		var o commit.Outcome
		var found bool
		if err = row.Scan(&found, &r.purged, &o.Fence, &o.N, &o.At.Tick, &o.At.Counter, &o.Rows); found {
			r.row = &o
		}
		settled = settled && r.committed()
		return r, err
	})
	if err == nil && len(all) != len(q.IDs) {
		err = errors.New("sluice.retention does not have one row")
	}
	if err != nil || settled {
		return all, err
	}
	// A commit is packed before its row goes.
	rows, _ = s.db.Query(s.ctx, `SELECT id.issued < r.purged, packs.* FROM sluice.retention r, `+idsSQL+`, `+packsSQL+` ORDER BY n`, sessions, seqs, issued)
	defer rows.Close()
	for i := 0; err == nil && rows.Next(); i++ {
		err = rows.Scan(&all[i].purged, &all[i].near.firsts, &all[i].near.commits)
	}
	if err = cmp.Or(err, rows.Err()); predatesPacks(err) {
		return all, nil
	}
	return all, err
}

// predatesPacks recognises the data of an earlier release, whose prepared transactions are resolved before it is upgraded.
func predatesPacks(err error) bool {
	const undefinedTable = "42P01"
	e, ok := errors.AsType[*pgconn.PgError](err)
	return ok && e.Code == undefinedTable
}
