// Package survey reads Sluice's own tables on all shards, at one snapshot of the cluster, and finds when transactions committed.
package survey

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
	"github.com/sluicedb/sluice/internal/txid/pack"
)

const commitsSQL = "SELECT pg_sluice.find_commits($1)"

// packsSQL finds the packs that may hold them. Only a reader that has fallen minutes behind needs those.
var packsSQL = `SELECT json_build_object('Session', session, 'Seq', first, 'Commits', encode(commits, 'base64'))
	FROM (SELECT DISTINCT p.session, first, commits FROM (SELECT * FROM json_to_recordset($1::json) AS ("Session" int8, "Seq" int8)) AS id (session, seq)
		JOIN sluice.outcome_packs p ON ` + pack.MayHoldSQL + `) AS packs`

// ErrSplit is for a survey that has found more shards than it covers.
var ErrSplit = errors.New("a shard has been split")

// Key is a transaction as sluice.outcomes names it.
type Key struct{ Session, Seq int64 }

// Survey is a read-only transaction. It must be closed.
type Survey struct {
	*txn.Txn
	Shards int
	stop   func() bool
}

// Begin starts a Survey, whose reads fail once ctx has ended.
func Begin(ctx context.Context, txns *txn.Manager, shards int) *Survey {
	t := txns.NewTxn(nil, nil)
	t.Begin(txn.Options{ID: txid.ID{Key: txid.Key{Session: txid.NewSeries().Session}}, ReadOnly: true})
	return &Survey{t, shards, context.AfterFunc(ctx, func() { t.Interrupt(context.Cause(ctx)) })}
}

// Close gives up the snapshot.
func (s *Survey) Close() {
	s.stop()
	s.Txn.Close()
}

// Query returns a part of a batch that reads one shard. Its plan is kept, and so must suit tables of any size.
func Query(shard int, joined bool, sql string, bind []byte) txn.Statement {
	s := shardwire.Statement{SQL: sql, Bind: bind, Options: shardwire.Own, Access: shardwire.Harmless}
	return txn.Statement{Shard: shard, Joined: joined, Statement: s}
}

// Ask runs a query of one JSON column on every shard, and returns the rows in the order of their shards.
func Ask[T any](s *Survey, sql string, bind func(shard int) []byte) (rows []T, err error) {
	batch := txn.Batch{Times: shardwire.Times{Transaction: 1}} // which has the node tell its term
	for shard := range s.Shards {
		batch.Statements = append(batch.Statements, Query(shard, shard > 0, sql, bind(shard)))
	}
	run, err := s.Send(batch)
	if err != nil {
		return nil, err
	}
	defer run.Close()
	for shard := range s.Shards {
		for cursor := (Cursor{Run: run, Part: shard}); ; {
			if err := cursor.Advance(); err != nil {
				return nil, err
			}
			if cursor.Row == nil {
				break
			}
			rows = append(rows, *new(T))
			if err := json.Unmarshal(cursor.Row[0], &rows[len(rows)-1]); err != nil {
				return nil, err
			}
		}
	}
	return rows, run.Close()
}

// Cursor goes through the rows of one part of a batch.
type Cursor struct {
	Run  *txn.Run
	Part int
	// Row is valid until the next Advance, and nil at the end.
	Row      [][]byte
	messages []byte
}

// Advance moves to the next row.
func (c *Cursor) Advance() (err error) {
	for {
		if len(c.messages) == 0 {
			if c.messages, err = c.Run.Next(c.Part); err != nil || c.messages == nil {
				c.Row = nil
				return err
			}
		}
		var m pgwire.Message
		if m, c.messages = pgwire.Cut(c.messages); m != nil && m.Type() == 'D' {
			c.Row, _, _ = pgwire.CutValues(c.Row[:0], m.Body()) // PostgreSQL's rows are well formed
			return nil
		}
	}
}

// Date fills in the timestamps that are zero. One stays so if its outcome has expired.
func (s *Survey) Date(commits map[Key]timestamp.Timestamp) error {
	// An outcome is a commit's own row, or a pack that starts at the Key.
	type outcome struct {
		Key
		timestamp.Timestamp
		Commits []byte
	}
	for _, sql := range []string{commitsSQL, packsSQL} {
		undated := slices.DeleteFunc(slices.Collect(maps.Keys(commits)), func(k Key) bool { return !commits[k].IsZero() })
		if len(undated) == 0 {
			break
		}
		keys, _ := json.Marshal(undated) // cannot fail
		bind := pgwire.TextBind(string(keys))
		outcomes, err := Ask[outcome](s, sql, func(int) []byte { return bind })
		if err != nil {
			return err
		}
		for _, o := range outcomes {
			if o.Commits == nil {
				commits[o.Key] = o.Timestamp
			}
			records, err := pack.Unpack(txid.Key{Session: uint64(o.Session), Seq: uint64(o.Seq)}, o.Commits)
			if err != nil {
				return err
			}
			for _, c := range records {
				commits[Key{int64(c.Session), int64(c.Seq)}] = c.At
			}
		}
	}
	return nil
}
