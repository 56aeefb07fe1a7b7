package failover

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/wal"
	"github.com/sluicedb/sluice/test/testcluster"
)

// The block meets PostgreSQL's fault in SP-GiST, fills the index, and only then lets the error reach the node.
func TestOwnBadReadOfAnIndexThatHasGrownSince(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 3, Gateways: 1})
	c.Heal(t)
	s, primary := c.Session(t, 0), c.Primary(t, 0)
	const nulls = "INSERT INTO spots SELECT NULL FROM generate_series(1, 30000)"
	// SP-GiST places its pages at random, so not every attempt shows it.
	faults := 0
	damaged := showsOnce(func() bool {
		s.Run("DROP TABLE IF EXISTS spots")
		s.Run("BEGIN; CREATE TABLE spots (p point); CREATE INDEX ON spots USING spgist (p);" + nulls + "; TRUNCATE spots; COMMIT")
		s.Run("SET sluice.retry_timeout = '1ms'")
		_, err := s.Try("DO $$BEGIN " + nulls + `; EXCEPTION WHEN data_corrupted THEN
			INSERT INTO spots SELECT point(random(), random()) FROM generate_series(1, 30000); RAISE; END$$`)
		if s.Run("RESET sluice.retry_timeout"); err == nil {
			return false
		}
		faults++
		time.Sleep(2 * time.Second) // for the node's upkeep
		log, _ := os.ReadFile(c.LogFile(primary.Name))
		return strings.Contains(string(log), "is damaged")
	})
	if faults == 0 {
		t.Skip("this PostgreSQL does not have the fault")
	}
	if damaged {
		t.Error("the primary calls itself damaged")
	}
}

func TestWALOfAStandbyWhoseNodeIsFrozen(t *testing.T) {
	const rounds, bound = 32, 2 * (32 + 64) << 20
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 3, Gateways: 1, ShardFlags: []string{"--max-wal-mb=32"}})
	c.Heal(t)
	s, frozen := c.Session(t, 0), "shard-0-c"
	if c.Primary(t, 0).Name == frozen {
		frozen = "shard-0-b"
	}
	s.Run("CREATE TABLE bulk (s text)")
	testcluster.Check(t, c.Signal(frozen, syscall.SIGSTOP))
	defer func() { testcluster.Check(t, c.Signal(frozen, syscall.SIGCONT)) }()
	for range rounds { // of 10 MB each
		s.Run("INSERT INTO bulk SELECT repeat('x', 1000) FROM generate_series(1, 10000)")
		s.Run("TRUNCATE bulk")
		time.Sleep(400 * time.Millisecond)
	}
	for _, name := range []string{frozen, c.Primary(t, 0).Name} {
		testcluster.Eventually(t, name+" to hold little WAL", func() bool {
			segments, _ := filepath.Glob(filepath.Join(c.NodeDir(name), "postgres", "data", "pg_wal", strings.Repeat("?", 24)))
			return len(segments)*wal.SegmentSize <= bound
		})
	}
	c.Heal(t)
}

// showsOnce is for a bug that must win a race against the node.
func showsOnce(attempt func() (shown bool)) bool {
	for range 12 {
		if attempt() {
			return true
		}
	}
	return false
}
