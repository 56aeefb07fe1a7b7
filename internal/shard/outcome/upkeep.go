package outcome

import (
	"cmp"
	"fmt"
	"slices"
	"time"
	"unsafe"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid/pack"
)

const (
	// These keep each statement of the upkeep to some milliseconds.
	stepPages, stepRows, stepPacks = 32, 2000, 200
	// restFactor times a step's duration passes before the next.
	restFactor = 4
	// roundBytes bounds the commits that are held in memory to be sorted.
	roundBytes = 64 << 20
)

// SetWatermark makes the watermark durable. Its commit also replicates every earlier COMMIT PREPARED.
func (s *Store) SetWatermark(watermark uint32) error {
	_, err := s.db.Exec(s.ctx, `UPDATE sluice.retention SET watermark = greatest(watermark, $1)`, watermark)
	return err
}

// Tidy deletes what was issued before lowest, the lowest durable watermark of all shards, and packs the commits
// from before a timestamp. It must not run twice at once.
func (s *Store) Tidy(lowest uint32, before timestamp.Timestamp) error {
	var pages int64
	err := s.db.QueryRow(s.ctx, `
		UPDATE sluice.retention SET purged = greatest(purged, $1)
		RETURNING pg_relation_size('sluice.outcomes') / current_setting('block_size')::bigint`, lowest).Scan(&pages)
	if err == nil {
		err = s.dropPacks(lowest)
	}
	var round []pack.Record
	for page, size := int64(0), 0; err == nil && page < pages; page += stepPages {
		var found []pack.Record
		found, err = s.sweep(page, lowest, before)
		for _, r := range found {
			size += int(unsafe.Sizeof(r)) + len(r.Result)
		}
		if round = append(round, found...); err == nil && (size >= roundBytes || page+stepPages >= pages) {
			err = s.move(round)
			round, size = round[:0], 0
		}
	}
	return err
}

// step runs work, and then rests.
func (s *Store) step(work func() error) error {
	began := time.Now()
	if err := work(); err != nil {
		return err
	}
	alarm.Sleep(s.ctx, restFactor*time.Since(began))
	return s.ctx.Err()
}

func (s *Store) dropPacks(lowest uint32) (err error) {
	for more := true; more && err == nil; {
		err = s.step(func() error {
			tag, err := s.db.Exec(s.ctx, `DELETE FROM sluice.outcome_packs
				WHERE ctid = ANY (ARRAY(SELECT ctid FROM sluice.outcome_packs WHERE issued < $1 ORDER BY issued LIMIT $2))`, lowest, stepRows)
			more = tag.RowsAffected() > 0
			return err
		})
	}
	return err
}

// sweep deletes the expired rows in some pages of the outcome table, and returns the commits there that are to be packed.
func (s *Store) sweep(page int64, lowest uint32, before timestamp.Timestamp) (found []pack.Record, err error) {
	const within = `sluice.outcomes WHERE ctid >= $1::text::tid AND ctid < $2::text::tid`
	err = s.step(func() (err error) {
		rows, _ := s.db.Query(s.ctx, `WITH expired AS (DELETE FROM `+within+` AND issued < $3)
			SELECT session, seq, issued, attempt, tick, counter, result FROM `+within+` AND issued >= $3 AND attempt IS NOT NULL AND tick < $4`,
			fmt.Sprintf("(%d,0)", page), fmt.Sprintf("(%d,0)", page+stepPages), lowest, before.Tick)
		found, err = pgx.CollectRows(rows, scanRecord)
		return err
	})
	return found, err
}

func scanRecord(row pgx.CollectableRow) (r pack.Record, err error) {
	var session, seq int64
	var result []byte
	err = row.Scan(&session, &seq, &r.Issued, &r.N, &r.At.Tick, &r.At.Counter, &result)
	r.Session, r.Seq, r.Result = uint64(session), uint64(seq), string(result)
	return r, err
}

// move stores records as packs, and only then deletes their rows. After a failure in between, some are packed twice, which does no harm.
// The rows go in the table's order, so that each of its pages is written once.
func (s *Store) move(records []pack.Record) error {
	order := make([]int32, len(records))
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortFunc(order, func(i, j int32) int {
		return cmp.Or(cmp.Compare(records[i].Session, records[j].Session), cmp.Compare(records[i].Seq, records[j].Seq))
	})
	var rows [][]any
	for p := range pack.All(func(yield func(pack.Record) bool) {
		for i := 0; i < len(order) && yield(records[order[i]]); i++ {
		}
	}) {
		if rows = append(rows, []any{int64(p.First.Session), int64(p.First.Seq), int64(p.Last.Seq), p.Issued, p.Commits}); len(rows) == stepPacks {
			if err := s.storePacks(rows); err != nil {
				return err
			}
			rows = rows[:0]
		}
	}
	if err := s.storePacks(rows); err != nil {
		return err
	}
	for packed := range slices.Chunk(records, stepRows) {
		if err := s.deleteRows(packed); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) storePacks(rows [][]any) error {
	if len(rows) == 0 {
		return nil
	}
	return s.step(func() error {
		_, err := s.db.CopyFrom(s.ctx, pgx.Identifier{"sluice", "outcome_packs"}, []string{"session", "first", "last", "issued", "commits"}, pgx.CopyFromRows(rows))
		return err
	})
}

// deleteRows goes by the keys, since VACUUM FULL can give a row's place to another.
func (s *Store) deleteRows(records []pack.Record) error {
	var sessions, seqs []int64
	for _, r := range records {
		sessions, seqs = append(sessions, int64(r.Session)), append(seqs, int64(r.Seq))
	}
	return s.step(func() error {
		_, err := s.db.Exec(s.ctx, `DELETE FROM sluice.outcomes WHERE ctid = ANY (ARRAY(
			SELECT (SELECT ctid FROM sluice.outcomes WHERE session = id.session AND seq = id.seq) FROM unnest($1::bigint[], $2::bigint[]) AS id(session, seq)))`, sessions, seqs)
		return err
	})
}
