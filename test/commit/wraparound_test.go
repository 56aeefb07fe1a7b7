package commit

import (
	"fmt"
	"os"
	osexec "os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/test/testcluster"
)

func TestSnapshotsAcrossXidWraparound(t *testing.T) {
	const wrap, margin = 1 << 32, 500
	conn := cluster.Connect(t, 0)
	keys := createItems(t, conn, "wrapping")
	exec(t, conn, "INSERT INTO wrapping VALUES (%d, 0), (%d, 0), (%d, 0), (%d, 0)", keys[0][0], keys[0][1], keys[1][0], keys[1][1])
	if err := cluster.Down(); err != nil {
		t.Fatal(err)
	}
	for _, shard := range []string{"shard-0-a", "shard-1-a"} {
		advanceXids(t, filepath.Join(cluster.NodeDir(shard), "postgres", "data"), wrap-margin)
	}
	cluster.Heal(t)

	reader := cluster.Connect(t, 1)
	const nextXid = "SELECT txid_current() FROM wrapping WHERE k = $1"
	if xid := testcluster.Value[int64](t, reader, nextXid, keys[0][0]); xid < wrap-margin || xid >= wrap {
		t.Fatalf("the run starts at xid %d", xid)
	}
	var writers sync.WaitGroup
	var finished atomic.Int32
	for i := range 2 {
		writer := cluster.Connect(t, 0)
		writers.Go(func() {
			defer finished.Add(1)
			for range margin {
				err := try(t, writer, "BEGIN; SAVEPOINT a; UPDATE wrapping SET n = n - 1 WHERE k = %d; UPDATE wrapping SET n = n + 1 WHERE k = %d; COMMIT", keys[0][i], keys[1][i])
				if err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	defer writers.Wait()
	for finished.Load() < 2 {
		exec(t, reader, "BEGIN")
		sum := 0
		for _, shard := range keys {
			sum += testcluster.Value[int](t, reader, "SELECT sum(n) FROM wrapping WHERE k IN ($1, $2)", shard[0], shard[1])
		}
		if exec(t, reader, "COMMIT"); sum != 0 {
			t.Fatalf("a snapshot sums to %d", sum)
		}
	}
	moved := testcluster.Value[int](t, reader, "SELECT sum(n) FROM wrapping WHERE n > 0")
	if xid := testcluster.Value[int64](t, reader, nextXid, keys[0][0]); xid <= wrap || moved != 2*margin {
		t.Errorf("the run ended at xid %d, having moved %d", xid, moved)
	}
}

// advanceXids moves a stopped server's next xid to target, in steps small enough to freeze all rows between.
func advanceXids(t *testing.T, data string, target uint64) {
	install, err := postgres.Find(os.Getenv("SLUICE_PG_BIN"))
	if err != nil {
		t.Fatal(err)
	}
	dir, err := os.Open(data)
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	run := func(input, program string, args ...string) {
		cmd := osexec.Command(program, args...)
		cmd.Stdin, cmd.Dir, cmd.ExtraFiles = strings.NewReader(input), "/", []*os.File{dir}
		if info, err := dir.Stat(); err == nil && os.Geteuid() == 0 {
			owner := info.Sys().(*syscall.Stat_t)
			cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: owner.Uid, Gid: owner.Gid}}
		}
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", program, err, out)
		}
	}
	const inherited, xidsPerSegment, steps = "/proc/self/fd/3", 1 << 20, 3
	freeze := func() {
		for _, database := range []string{"template0", "template1", "postgres", "sluice"} {
			run("VACUUM FREEZE\n", filepath.Join(install.Bin, "postgres"), "--single", "-D", inherited, "-c", "config_file=/dev/null",
				"-c", "max_prepared_transactions=8", "-c", "fsync=off", database)
		}
	}
	run("", "rm", "-f", inherited+"/standby.signal")
	freeze()
	for step := uint64(1); step <= steps; step++ {
		xid := target * step / steps
		run("", filepath.Join(install.Bin, "pg_resetwal"), "-x", fmt.Sprint(xid), inherited)
		run("", "truncate", "--size=256K", fmt.Sprintf("%s/pg_xact/%04X", inherited, xid/xidsPerSegment))
		freeze()
	}
}
