package sequence

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/sluicedb/sluice/internal/socket"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// sourceBackends is how many sequences can be drawn from at one moment.
	sourceBackends = 4
	// remembered is for how many sequences the source knows what is durable.
	remembered = 4096

	codeExhausted = "2200H"

	// selectPosition reads up to which value the last WAL record reaches. It takes a name as PostgreSQL
	// has quoted it. A function would have to plan this for each draw, which costs more than all the rest.
	selectPosition = `SELECT pg_relation_filenode(s.tableoid), (last_value + log_cnt * p.increment::numeric)::text, p.increment > 0
		FROM %s s, pg_sequence_parameters(s.tableoid) p`
)

// source draws from shard 0's sequences.
type source struct {
	Term
	db *pgxpool.Pool
	mu sync.Mutex
	// last has each sequence's latest draw, which is durable.
	last map[string]position
}

// position is a draw, and what tells its WAL record from others. One record covers 32 values.
type position struct {
	value  int64
	file   uint32
	logged string
	rising bool
}

// follows reports whether p has the same record as an earlier draw. After setval has gone back, a new record may look like the old.
func (p position) follows(earlier position) bool {
	return p.file == earlier.file && p.logged == earlier.logged && p.value != earlier.value && (p.value > earlier.value) == p.rising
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
	return &source{Term: term, db: db, last: map[string]position{}}, nil
}

// draw returns values that no later primary can give again. Of PostgreSQL's errors, only
// exhaustion is final: a sequence that is locked or missing may belong to DDL that is committing.
func (s *source) draw(ctx context.Context, name string, count int) (values []int64, err error) {
	var at position
	var batch pgx.Batch
	batch.Queue(`SELECT sluice.draw_values($1::text::regclass, $2)`, name, count).
		QueryRow(func(row pgx.Row) error { return row.Scan(&values) })
	batch.Queue(fmt.Sprintf(selectPosition, name)).
		QueryRow(func(row pgx.Row) error { return row.Scan(&at.file, &at.logged, &at.rising) })
	err = s.db.SendBatch(ctx, &batch).Close()
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == codeExhausted {
		return nil, sqlerr.New(e.Code, "%s", e.Message)
	} else if err != nil {
		return nil, errors.New(err.Error())
	}
	at.value = values[0]
	if err := s.awaitDurable(ctx, name, at); err != nil {
		return nil, err
	}
	if !s.Leased() {
		return nil, errors.New("shard 0's primary has no lease")
	}
	return values, nil
}

func (s *source) awaitDurable(ctx context.Context, name string, at position) error {
	s.mu.Lock()
	known := at.follows(s.last[name])
	s.mu.Unlock()
	if !known {
		if err := s.Sync(ctx); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.last) >= remembered {
		clear(s.last)
	}
	s.last[name] = at
	return nil
}
