package profiles_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestSnapshotFilesAreMadeAgain(t *testing.T) {
	s := newSession(t, "CREATE TABLE bins (id int PRIMARY KEY); SELECT create_distributed_table('bins', 'id')")
	// The reader's second statement is on a snapshot that the shards have to build.
	readOld := func(round int) {
		reader := newSession(t, "BEGIN", "SELECT count(*) FROM bins")
		s.Run("INSERT INTO bins SELECT generate_series(%d, %d)", 10*round, 10*round+9)
		reader.Want(fmt.Sprint(10*round), "SELECT count(*) FROM bins")
		reader.Run("COMMIT")
	}
	readOld(0)
	links, err := filepath.Glob(filepath.Join(cluster.Dir, "*", "postgres", "data", "pg_snapshots", "*"))
	testcluster.Check(t, err)
	removed := 0
	for _, link := range links {
		if file, err := os.Readlink(link); err == nil {
			testcluster.Check(t, os.RemoveAll(filepath.Dir(file)))
			removed++
		}
	}
	if removed == 0 {
		t.Fatal("no snapshot file was in use")
	}
	readOld(1)
}
