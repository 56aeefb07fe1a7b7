package sequence

import (
	"cmp"
	"context"
	"errors"
	"net"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/sluicedb/sluice/internal/confirm"
	"github.com/sluicedb/sluice/internal/draw"
	"github.com/sluicedb/sluice/internal/socket"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/wal"
)

const (
	// sourceBackends is how many sequences can be drawn from at one moment.
	sourceBackends = 4
	// roundPatience is how long a draw waits for a standby to confirm the term. It is then asked for again.
	roundPatience = time.Second
)

// source draws from shard 0's sequences.
type source struct {
	Term
	db     *pgxpool.Pool
	values *batcher
}

func openSource(ctx context.Context, term Term) (*source, error) {
	config, err := pgxpool.ParseConfig("host=127.0.0.1 port=5432 sslmode=disable user=postgres dbname=sluice target_session_attrs=any")
	if err != nil {
		return nil, err
	}
	config.MaxConns, config.MaxConnIdleTime = sourceBackends, time.Minute
	// A sequence that DDL has locked must not keep a backend from the others.
	config.ConnConfig.RuntimeParams = map[string]string{
		"search_path": "pg_catalog", "synchronous_commit": "off", "lock_timeout": "50ms", "plan_cache_mode": "force_generic_plan",
	}
	config.ConnConfig.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) {
		conn, err := term.Dial(ctx)
		return socket.Wrap(conn), err
	}
	db, err := pgxpool.NewWithConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, db.Close)
	s := &source{Term: term, db: db}
	s.values = newBatcher(ctx, s.draw)
	return s, nil
}

func (s *source) ask(q draw.Question, reply func(draw.Answer)) {
	if err := s.MayDraw(); err != nil {
		reply(draw.Answer{Err: err})
		return
	}
	if q.For == (draw.Insert{}) {
		s.values.ask(q.Name, q.Count, reply)
		return
	}
	at, err := s.BeginDraw(q.Session)
	if err != nil {
		reply(draw.Answer{Err: err})
		return
	}
	s.values.askFrom(supply{q.Name, q.For}, q.Count, func(got draw.Answer) {
		got.At = at
		reply(got)
	})
}

// draw returns values that no later primary can give again. Of PostgreSQL's errors, only
// exhaustion is final: a sequence that is locked or missing may belong to DDL that is committing.
func (s *source) draw(ctx context.Context, from supply, count int) (values []int64, err error) {
	round := s.Rounds.Ask()
	var header []byte
	var batch pgx.Batch
	sql, args := `SELECT sluice.draw_values($1::text::regclass, $2)`, []any{from.name, count}
	if in := from.insert; in != (draw.Insert{}) {
		sql, args = `SELECT sluice.draw_keys($1::text::regclass, $2, $3::text::regclass, $4)`, append(args, in.Table, in.Role)
	}
	batch.Queue(sql, args...).QueryRow(func(row pgx.Row) error { return row.Scan(&values) })
	batch.Queue(`SELECT substr(sluice.raw_page($1, 0), 1, 8)`, from.name).
		QueryRow(func(row pgx.Row) error { return row.Scan(&header) })
	err = s.db.SendBatch(ctx, &batch).Close()
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == draw.CodeExhausted {
		return nil, cmp.Or(s.confirm(ctx, round), error(sqlerr.New(e.Code, "%s", e.Message)))
	} else if err != nil {
		return nil, errors.New(err.Error())
	}
	err = s.awaitDurable(ctx, header)
	if err == nil {
		err = s.confirm(ctx, round)
	}
	if err != nil {
		return nil, err
	}
	return values, nil
}

// confirm fails unless the term lasted until the round began. A successor may have drawn from the sequence, or restarted it.
func (s *source) confirm(ctx context.Context, round confirm.Round) error {
	ctx, cancel := context.WithTimeout(ctx, roundPatience)
	defer cancel()
	if s.Rounds.Await(ctx, round) != nil || !s.Leased() {
		return errors.New("shard 0's primary has no lease")
	}
	return nil
}

// awaitDurable waits for the last WAL record of a sequence, given the start of its page. One record covers 32 values.
// Only the page shows which record that is: after setval has gone back, a new one can look just like a durable one.
func (s *source) awaitDurable(ctx context.Context, header []byte) error {
	if wal.PageLSN(header) <= s.Log.Durable() {
		return nil
	}
	return s.Log.Sync(ctx)
}
