package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/alarm"
)

// trip takes one of the clients' tables from its shard key to another, and back. With no other, it becomes plain.
type trip struct{ table, home, away string }

// Between them these have rows with and without keys, global and foreign keys, triggers, additive columns and a publication.
var trips = []trip{
	{"verify_cells", "id", ""},
	{"verify_entries", "id", "writer"},
	{"verify_members", "club", "name"},
	{"verify_members", "club", ""},
	{"verify_passes", "gate", "member"},
	{"verify_legs", "account", "transfer"},
	{"verify_postings", "transfer", ""},
	{"verify_tills", "id", ""},
}

// moveTable makes a trip while the clients go on. A real fault may strike meanwhile.
func moveTable(ctx context.Context, j *Injector) (err error) {
	t := trips[j.Rand.IntN(len(trips))]
	j.fault.Parts = []string{t.table}
	limited, cancel := context.WithTimeout(ctx, 2*recoveryLimit)
	defer cancel()
	dsn, ended := j.Cluster.DSNs()[0], make(chan error)
	go func() {
		err := place(limited, dsn, t.table, t.away)
		if err == nil {
			err = place(limited, dsn, t.table, t.home)
		}
		ended <- err
	}()
	j.hold(ctx, 100, 9000)
	for name := range j.stopped { // the move waits for them
		if j.Cluster.PID(name) == 0 {
			err = errors.Join(err, j.start(name))
		}
	}
	if failure := <-ended; failure != nil && ctx.Err() == nil {
		j.Stuck = append(j.Stuck, fmt.Sprintf("%s was not moved: %v", t.table, failure))
	}
	return err
}

// place gives a table a shard key, or none. It goes on after the errors that a fault may give.
func place(ctx context.Context, dsn, table, key string) error {
	for {
		err := tryToPlace(ctx, dsn, table, key)
		e, refused := errors.AsType[*pgconn.PgError](err)
		if err == nil || refused && !slices.Contains([]string{"40001", "08007", "53300", "55006", "57P01", "57P03"}, e.Code) || !alarm.Sleep(ctx, 200*time.Millisecond) {
			return err
		}
	}
}

func tryToPlace(ctx context.Context, dsn, table, key string) error {
	conn, err := pgconn.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for called := false; ; called = true {
		found := conn.ExecParams(ctx, "SELECT coalesce(min(objname), '') FROM pg_seclabels WHERE objoid = $1::regclass AND label = 'shard key'", [][]byte{[]byte(table)}, nil, nil, nil).Read()
		if found.Err != nil {
			return found.Err
		}
		call := fmt.Sprintf("alter_distributed_table('%s', '%s'", table, key)
		switch now := strings.TrimPrefix(string(found.Rows[0][0]), table+"."); {
		case now == key:
			return nil
		case called:
			return &pgconn.PgError{Severity: "ERROR", Code: "XX000", Message: "the call has succeeded, and the shard key is " + now}
		case now == "":
			call = fmt.Sprintf("create_distributed_table_concurrently('%s', '%s'", table, key)
		case key == "":
			call = fmt.Sprintf("undistribute_table('%s'", table)
		}
		if err := conn.Exec(ctx, "SELECT "+call+")").Close(); err != nil {
			return err
		}
	}
}
