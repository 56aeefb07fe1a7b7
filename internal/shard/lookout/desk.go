package lookout

import (
	"context"
	"encoding/json"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
	"golang.org/x/sync/semaphore"

	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/overview"
	"github.com/sluicedb/sluice/internal/shard/desk"
)

// again is the query of a backend that has been given NULL, so that it could look for a cancel.
const again = "wait"

// question is any other query.
type question struct {
	// For is "locks", "processes", "blockers" or "signal".
	For string
	// Statement tells the backend's statements apart.
	Statement string
	overview.Signal
}

// answer has a Failure if its Value is missing or incomplete.
type answer struct {
	Value   any    `json:",omitzero"`
	Failure string `json:",omitzero"`
}

// Open serves until ctx ends.
func Open(ctx context.Context, dataDir string, nodes *topology.Client) error {
	o := &lookout{topology: nodes, turn: semaphore.NewWeighted(1)}
	column := &pgproto3.RowDescription{Fields: []pgproto3.FieldDescription{{Name: []byte("a"), DataTypeOID: pgtype.TextOID}}}
	return desk.Open(ctx, dataDir, desk.Lookout, func() desk.Clerk {
		v := &visitor{lookout: o}
		return func(query string, send func(pgproto3.BackendMessage)) {
			if query != again {
				v.ask(ctx, query)
			}
			send(column)
			send(&pgproto3.DataRow{Values: [][]byte{v.await()}})
			send(&pgproto3.CommandComplete{CommandTag: []byte("SELECT 1")})
		}
	})
}

// visitor is one backend at the desk.
type visitor struct {
	*lookout
	// since is when statement first asked, or last read pg_locks.
	statement string
	since     time.Time
	answered  chan []byte
}

func (v *visitor) ask(ctx context.Context, query string) {
	var q question
	err := json.Unmarshal([]byte(query), &q)
	// As in PostgreSQL, code sees in pg_locks a lock that it has just taken.
	if q.Statement != v.statement || q.For == "locks" {
		v.statement, v.since = q.Statement, time.Now()
	}
	answered, since := make(chan []byte, 1), v.since
	v.answered = answered
	go func() {
		var a answer
		if err == nil {
			a.Value, err = v.answer(ctx, q, since)
		}
		if err != nil {
			a.Failure = err.Error()
		}
		text, _ := json.Marshal(a) // its types cannot fail
		answered <- text
	}()
}

func (v *visitor) await() []byte {
	select {
	case text := <-v.answered:
		return text
	case <-time.After(desk.MaxSilence):
		return nil
	}
}

// answer gives a value beside an error only for the sessions, which no shard is needed to list.
func (o *lookout) answer(ctx context.Context, q question, since time.Time) (any, error) {
	if q.For == "signal" {
		receipt, err := o.signal(ctx, q.Signal)
		if err != nil {
			return nil, err
		}
		return receipt, nil
	}
	l, err := o.look(ctx, since)
	switch {
	case err != nil:
		return nil, err
	case q.For == "processes":
		return append([]*overview.Process{}, l.Processes...), l.missing
	case l.missing != nil:
		return nil, l.missing
	case q.For == "locks":
		return append([]overview.Lock{}, l.Locks...), nil
	}
	return append([]uint32{}, l.Blockers[q.PID]...), nil
}
