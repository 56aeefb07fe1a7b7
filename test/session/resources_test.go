package session

import (
	"bytes"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/test/testcluster"
)

// Clients must not take the descriptors that a gateway needs to reach a shard again.
func TestClientsLeaveFilesForLinks(t *testing.T) {
	small := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1})
	program, limited := small.Program, small.Dir+"/limited"
	testcluster.Check(t, os.WriteFile(limited, []byte("#!/bin/sh\nulimit -n 100\nexec "+program+` "$@"`), 0o755))
	testcluster.Check(t, small.Stop("gateway-0"))
	small.Program = limited
	small.Heal(t)
	small.Program = program

	c := small.Session(t, 0)
	c.Run("create table t (k int)")
	for {
		conn, err := pgx.Connect(t.Context(), small.DSNs()[0]+"?connect_timeout=60")
		if err != nil {
			testcluster.WantError(t, err, "53300")
			break
		}
		defer conn.Close(t.Context())
	}
	testcluster.Check(t, small.Kill(small.Primary(t, 0).Name))
	small.Heal(t)
	c.Want("INSERT 0 1", "set sluice.retry_timeout = '1min'; insert into t values (1)")
}

// Fetching ahead stops once the budget is scarce, which must come before the disk is full.
func TestASmallDiskMakesTheBudgetScarce(t *testing.T) {
	dir := t.TempDir()
	if err := syscall.Mount("disk", dir, "tmpfs", 0, "size=8m"); err != nil {
		t.Skip("cannot mount a small disk:", err)
	}
	defer func() { testcluster.Check(t, syscall.Unmount(dir, 0)) }()
	budget, err := boundary.NewBudget(boundary.Config{Memory: 1, Dir: dir})
	testcluster.Check(t, err)
	defer budget.Close()
	queue := budget.NewQueue()
	for !budget.Scarce() {
		testcluster.Check(t, queue.Append(make([]byte, 100<<10)))
	}
	if mib := queue.Len() >> 20; mib < 5 || mib > 6 {
		t.Errorf("it became scarce at %d of 8 MiB", mib)
	}
}

func TestLargeObjects(t *testing.T) {
	c := connect(t, 0)
	oid := c.Int(`select lo_from_bytea(0, '\xc0ffee15')`)
	defer c.Run("select lo_unlink(%d)", oid)
	out, err := command(t, "pg_dump", cluster.DSNs()[0]).CombinedOutput()
	if err != nil || !bytes.Contains(out, []byte("c0ffee15")) {
		t.Errorf("pg_dump: %v\n%.2000s", err, out)
	}
	// psql reads and writes through the function call message too.
	file := t.TempDir() + "/scan"
	content := bytes.Repeat([]byte("\x00\xffscan"), 10_000)
	testcluster.Check(t, os.WriteFile(file, content, 0o644))
	psql := command(t, "psql", "-Xq", "-v", "ON_ERROR_STOP=1", cluster.DSNs()[0])
	psql.Stdin, psql.Stdout = strings.NewReader("\\lo_import "+file+"\n\\lo_export :LASTOID "+file+".back\n\\lo_unlink :LASTOID\n"), io.Discard
	var complaint bytes.Buffer
	psql.Stderr = &complaint
	if err := psql.Run(); err != nil {
		t.Fatalf("psql: %v: %s", err, &complaint)
	}
	if back, err := os.ReadFile(file + ".back"); err != nil || !bytes.Equal(back, content) {
		t.Errorf("%d bytes came back of %d: %v", len(back), len(content), err)
	}
}

func TestStatisticsKeepNoConstants(t *testing.T) {
	c := connect(t, 0)
	c.Run("select /* ann */ length('ann@example.com') as redacted")
	c.Want("select length($1) as redacted", "select query from sluice.statements where query like 'select%as redacted'")
}
