// Package outcome keeps the durable record of which transactions committed.
//
// A commit inserts its row in the same PostgreSQL transaction as its writes. A
// lookup that finds none inserts a fence under the same unique key, so exactly
// one of the two succeeds. Rows are purged only below the lowest watermark of
// all shards, and no shard's watermark passes a transaction prepared there.
//
// Older commits move into packs, which take a tenth of the room and expire by an index. A lookup
// can then put a fence under such a commit's key, so a pack always outranks a fence.
package outcome

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/sluicedb/sluice/internal/shard/pool"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
	"github.com/sluicedb/sluice/internal/txid/pack"
)

// packsSQL gives the packs near id.session and id.seq.
var packsSQL = `LATERAL (SELECT array_agg(first) AS firsts, array_agg(commits) AS commits FROM sluice.outcome_packs p WHERE ` + pack.MayHoldSQL + `) AS packs`

// idsSQL gives the ids that columns has taken apart.
const idsSQL = `unnest($1::bigint[], $2::bigint[], $3::bigint[]) WITH ORDINALITY AS id(session, seq, issued, n)`

func columns(ids []txid.ID) (sessions, seqs, issued []int64) {
	for _, id := range ids {
		sessions, seqs, issued = append(sessions, int64(id.Session)), append(seqs, int64(id.Seq)), append(issued, int64(id.Issued))
	}
	return sessions, seqs, issued
}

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
	// Reads do not wait behind fences, which may wait for a commit under way.
	reads, fences queue[shardwire.Findings, shardwire.Finding]
	rows          queue[[]reading, reading]
}

// Open returns the store and its watermark.
func Open(ctx context.Context, db *pgxpool.Pool) (*Store, uint32, error) {
	var watermark uint32
	if err := db.QueryRow(ctx, `SELECT watermark FROM sluice.retention`).Scan(&watermark); err != nil {
		return nil, 0, err
	}
	return &Store{ctx: ctx, db: db, rows: queue[[]reading, reading]{eager: true}}, watermark, nil
}

// Lookup answers for each id, after fencing those without a row if asked to.
func (s *Store) Lookup(q shardwire.Lookup) (shardwire.Findings, error) {
	if len(q.IDs) > shardwire.MaxLookup {
		return nil, errors.New("too many ids in one lookup")
	} else if q.Fence {
		return s.fences.ask(q, s.lookup)
	}
	return s.reads.ask(q, s.lookup)
}

func (s *Store) lookup(q shardwire.Lookup) (shardwire.Findings, error) {
	sessions, seqs, issued := columns(q.IDs)
	if q.Fence {
		// A fence must outlive its session, which may renew the id and commit under it at any time.
		// A row that is already there is locked, so this commit waits for its replication too.
		// Inserting in key order keeps concurrent lookups from deadlocking.
		_, err := s.db.Exec(s.ctx, `
			INSERT INTO sluice.outcomes AS o (session, seq, issued)
			SELECT session, seq, least(max(issued) + $4, 2147483647) FROM `+idsSQL+` GROUP BY 1, 2 ORDER BY 1, 2
			ON CONFLICT (session, seq) DO UPDATE SET issued = excluded.issued
			WHERE o.attempt IS NULL AND o.issued < excluded.issued`, sessions, seqs, issued, int64(txid.SeriesLife/time.Second))
		if err != nil {
			return nil, err
		}
	}
	// One snapshot shows the watermark, the rows and the packs.
	rows, _ := s.db.Query(s.ctx, `
		SELECT r.watermark, o.issued, o.attempt IS NOT NULL, packs.* FROM sluice.retention r, `+idsSQL+`
		LEFT JOIN LATERAL (SELECT * FROM sluice.outcomes WHERE session = id.session AND seq = id.seq LIMIT 1) o ON true, `+packsSQL+`
		ORDER BY n`, sessions, seqs, issued)
	asked := q.IDs
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (shardwire.Finding, error) {
		id := asked[0]
		asked = asked[1:]
		return findingFor(id, q.Fence, row)
	})
}

func findingFor(id txid.ID, fenced bool, row pgx.CollectableRow) (shardwire.Finding, error) {
	var watermark uint32
	var issued *uint32
	var committed bool
	var near nearby
	if err := row.Scan(&watermark, &issued, &committed, &near.firsts, &near.commits); err != nil {
		return 0, err
	}
	packed, err := near.find(id.Key)
	if packed != nil && !committed {
		issued, committed = &packed.Issued, true
	}
	switch {
	// A commit's own age counts: a client that has been idle for long may not have read that its id was renewed.
	case committed && max(*issued, id.Issued) >= watermark:
		return shardwire.FoundCommit, err
	case committed:
		return shardwire.FoundOldCommit, err
	case id.Issued < watermark:
		return shardwire.FoundExpired, err
	case issued != nil && fenced: // another lookup's fence may not be replicated yet
		return shardwire.FoundFence, err
	}
	return shardwire.FoundNothing, err
}

// nearby is the packs that may hold one key, as packsSQL gives them.
type nearby struct {
	firsts  []int64
	commits [][]byte
}

// find returns a key's commit, or nil. Only a renewal's key can have several, of which the youngest counts.
func (n nearby) find(key txid.Key) (found *pack.Record, _ error) {
	for i, first := range n.firsts {
		records, err := pack.Unpack(txid.Key{Session: key.Session, Seq: uint64(first)}, n.commits[i])
		if err != nil {
			return nil, err
		}
		for _, r := range records {
			if r.Key == key && (found == nil || r.Issued > found.Issued) {
				found = &r
			}
		}
	}
	return found, nil
}
