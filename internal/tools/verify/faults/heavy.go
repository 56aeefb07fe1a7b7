package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
)

// startHeavy sends a query for shard 0 through a gateway, with time for several failovers. The channel gets its SQLSTATE, or another error's text.
func (j *Injector) startHeavy(ctx context.Context, sql string) (<-chan string, error) {
	conn, err := pgconn.Connect(ctx, j.Cluster.DSNs()[0])
	if err != nil {
		return nil, err
	}
	_, err = conn.Exec(ctx, "SET sluice.retry_timeout = '60s'; CREATE TABLE IF NOT EXISTS verify_heavy AS SELECT 1 AS n").ReadAll()
	if err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	ended := make(chan string, 1)
	go func() {
		defer conn.Close(ctx)
		_, err := conn.Exec(ctx, sql).ReadAll()
		if e, ok := errors.AsType[*pgconn.PgError](err); ok {
			ended <- e.Code
		} else {
			ended <- fmt.Sprint(err)
		}
	}()
	return ended, nil
}

func leadsShardZero(n health.Node) bool { return isPrimary(n) && n.Shard == 0 }

// lethalStatement kills one statement's backend wherever it runs, as a kernel would that has run out of memory.
func lethalStatement(ctx context.Context, j *Injector) error {
	const (
		statement = "SELECT pg_sleep(60) AS lethal FROM verify_heavy"
		backend   = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%lethal%'"
	)
	j.pick(leadsShardZero)
	ended, err := j.startHeavy(ctx, statement)
	if err != nil {
		return err
	}
	var killed []int
	for len(ended) == 0 && alarm.Sleep(ctx, 50*time.Millisecond) {
		primary, serves := j.Cluster.Status(ctx).Primary(0)
		if !serves {
			continue
		}
		rows, _ := j.ask(ctx, primary, backend)
		for _, row := range rows {
			if pid, err := strconv.Atoi(string(row[0])); err == nil && !slices.Contains(killed, pid) && local.Signal(syscall.SIGKILL, pid) == nil {
				killed = append(killed, pid)
			}
		}
	}
	if got := <-ended; ctx.Err() == nil && (got != sqlerr.CodeCrashed || len(killed) != 2) {
		j.Stuck = append(j.Stuck, fmt.Sprintf("a statement lost %d backends and gave %s, where two should give %s", len(killed), got, sqlerr.CodeCrashed))
	}
	return nil
}

// largeSort runs a statement whose temporary files would fill any disk. In a sandbox, those of shard 0 are small.
func largeSort(ctx context.Context, j *Injector) error {
	const statement = "SELECT count(*) FROM (SELECT repeat('x', 1000) || generate_series(n, 1000000000) FROM verify_heavy ORDER BY 1) sorted"
	j.pick(leadsShardZero)
	j.fault.Shard = -1 // it must go on serving
	ended, err := j.startHeavy(ctx, statement)
	if err != nil {
		return err
	}
	if got := <-ended; ctx.Err() == nil && got != "53400" {
		j.Stuck = append(j.Stuck, "a sort that is larger than the disk gave "+got+", and not 53400")
	}
	return nil
}

// fillTogether leaves all members of shard 0 little room, and runs a statement that would fill any disk. The shard must go on within that room.
func fillTogether(ctx context.Context, j *Injector) (err error) {
	const room = 200 << 20
	j.fault.Nodes = j.membersOf(0)
	for _, name := range j.fault.Nodes {
		undo, failure := j.leaveRoom(j.Cluster.NodeDir(name), room)
		if failure != nil {
			return failure
		}
		defer func() { err = errors.Join(err, undo()) }()
	}
	limited, cancel := context.WithTimeout(ctx, 2*recoveryLimit)
	defer cancel()
	// CREATE TABLE AS would keep the clients' DDL waiting.
	for _, step := range []struct{ sql, want string }{
		{"CREATE TABLE IF NOT EXISTS verify_endless (pad text)", fmt.Sprint(nil)},
		{"INSERT INTO verify_endless SELECT repeat(md5(g::text), 58) FROM (SELECT generate_series(n, 1000000000) g FROM verify_heavy) numbers", "53100"},
		{"TRUNCATE verify_endless", fmt.Sprint(nil)},
	} {
		ended, err := j.startHeavy(limited, step.sql)
		if err != nil {
			return err
		}
		if got := <-ended; ctx.Err() == nil && got != step.want {
			j.Stuck = append(j.Stuck, fmt.Sprintf("on disks with little room, %.26s gave %s, and not %s", step.sql, got, step.want))
			return nil
		}
	}
	j.awaitShard(ctx, 0, j.load.Now())
	return nil
}
