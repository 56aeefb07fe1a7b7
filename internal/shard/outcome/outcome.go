// Package outcome keeps the durable record of which transactions committed.
//
// A commit inserts its row in the same PostgreSQL transaction as its writes. A
// lookup that finds none inserts a fence under the same unique key, so exactly
// one of the two succeeds. Rows are purged only below the lowest watermark of
// all shards, and no shard's watermark passes a transaction prepared there.
package outcome

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/pool"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

// purgePages is how much of the table one DELETE covers, to keep its transaction short.
const purgePages = 1024

// QueueRecord queues the outcome row on the backend that is about to commit.
// It fails with a unique violation if the id is fenced.
func QueueRecord(b *pool.Backend, token []byte, a txid.Attempt, at timestamp.Timestamp, result shardwire.Rows) {
	var v [40]byte
	for i, n := range [...]uint64{a.Session, a.Seq, at.Tick, at.Counter, uint64(a.Issued)<<32 | uint64(a.N)} {
		binary.BigEndian.PutUint64(v[8*i:], n)
	}
	b.QueueOwn("INSERT INTO sluice.commits VALUES ($1, $2, $3, $4, $5, $6, $7, $8)", token, v[:8], v[8:16], v[16:24], v[24:32], v[32:36], v[36:], result)
}

// Store reads and maintains the outcome table on the node's own connections.
// Its context must last as long as the term: cancelling a commit could show it unreplicated.
type Store struct {
	ctx context.Context
	db  *pgxpool.Pool
}

// Open returns the store and its watermark.
func Open(ctx context.Context, db *pgxpool.Pool) (*Store, uint32, error) {
	var watermark uint32
	if err := db.QueryRow(ctx, `SELECT watermark FROM sluice.retention`).Scan(&watermark); err != nil {
		return nil, 0, err
	}
	return &Store{ctx, db}, watermark, nil
}

// Read returns a transaction's row, or nil if it surely has none.
func (s *Store) Read(id txid.ID) (*commit.Outcome, error) {
	var row commit.Outcome
	var found, purged bool
	err := s.db.QueryRow(s.ctx, `
		SELECT o.seq IS NOT NULL, $3::bigint < r.purged, o.attempt IS NULL,
		       coalesce(o.attempt, 0), coalesce(o.tick, 0), coalesce(o.counter, 0), o.result
		FROM sluice.retention r LEFT JOIN sluice.outcomes o ON o.session = $1 AND o.seq = $2`,
		int64(id.Session), int64(id.Seq), id.Issued,
	).Scan(&found, &purged, &row.Fence, &row.N, &row.At.Tick, &row.At.Counter, &row.Rows)
	switch {
	case err != nil:
		return nil, err
	case found:
		return &row, nil
	case purged:
		return nil, commit.ErrExpired
	}
	return nil, nil
}

// Lookup answers for each id, after fencing those without a row if asked to.
func (s *Store) Lookup(q shardwire.Lookup) (shardwire.Findings, error) {
	if len(q.IDs) > shardwire.MaxLookup {
		return nil, errors.New("too many ids in one lookup")
	}
	var sessions, seqs, issued []int64
	for _, id := range q.IDs {
		sessions, seqs, issued = append(sessions, int64(id.Session)), append(seqs, int64(id.Seq)), append(issued, int64(id.Issued))
	}
	const ids = `unnest($1::bigint[], $2::bigint[], $3::bigint[]) WITH ORDINALITY AS id(session, seq, issued, n)`
	if q.Fence {
		// A fence must outlive its session, which may renew the id and commit under it at any time.
		// A row that is already there is locked, so this commit waits for its replication too.
		// Inserting in key order keeps concurrent lookups from deadlocking.
		_, err := s.db.Exec(s.ctx, `
			INSERT INTO sluice.outcomes AS o (session, seq, issued)
			SELECT session, seq, least(max(issued) + $4, 2147483647) FROM `+ids+` GROUP BY 1, 2 ORDER BY 1, 2
			ON CONFLICT (session, seq) DO UPDATE SET issued = excluded.issued
			WHERE o.attempt IS NULL AND o.issued < excluded.issued`, sessions, seqs, issued, int64(txid.SeriesLife/time.Second))
		if err != nil {
			return nil, err
		}
	}
	// Another lookup's fence may not be replicated yet.
	fenced := map[bool]shardwire.Finding{true: shardwire.FoundFence, false: shardwire.FoundNothing}[q.Fence]
	// A commit's own age counts: a client that has been idle for long may not have read that its id was renewed.
	rows, _ := s.db.Query(s.ctx, `
		SELECT CASE WHEN o.attempt IS NOT NULL AND greatest(o.issued, id.issued) >= r.watermark THEN $6::integer
		            WHEN o.attempt IS NOT NULL THEN $8::integer
		            WHEN id.issued < r.watermark THEN $4::integer
		            WHEN o.seq IS NOT NULL THEN $5::integer ELSE $7::integer END
		FROM sluice.retention r, `+ids+`
		LEFT JOIN LATERAL (SELECT * FROM sluice.outcomes WHERE session = id.session AND seq = id.seq LIMIT 1) o ON true
		ORDER BY n`, sessions, seqs, issued,
		shardwire.FoundExpired, fenced, shardwire.FoundCommit, shardwire.FoundNothing, shardwire.FoundOldCommit)
	return pgx.CollectRows(rows, pgx.RowTo[shardwire.Finding])
}

// SetWatermark makes the watermark durable. Its commit also replicates every earlier COMMIT PREPARED.
func (s *Store) SetWatermark(watermark uint32) error {
	_, err := s.db.Exec(s.ctx, `UPDATE sluice.retention SET watermark = greatest(watermark, $1)`, watermark)
	return err
}

// Purge deletes the rows issued before lowest, the lowest durable watermark of all shards.
func (s *Store) Purge(lowest uint32) error {
	var pages int64
	err := s.db.QueryRow(s.ctx, `
		UPDATE sluice.retention SET purged = greatest(purged, $1)
		RETURNING pg_relation_size('sluice.outcomes') / current_setting('block_size')::bigint`, lowest).Scan(&pages)
	for page := int64(0); err == nil && page < pages; page += purgePages {
		_, err = s.db.Exec(s.ctx, `DELETE FROM sluice.outcomes WHERE ctid >= $1::text::tid AND ctid < $2::text::tid AND issued < $3`,
			fmt.Sprintf("(%d,0)", page), fmt.Sprintf("(%d,0)", page+purgePages), lowest)
	}
	return err
}
