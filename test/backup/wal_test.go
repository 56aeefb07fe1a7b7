package backup

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shard"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/testcluster"
)

// flipInWAL changes one bit of some text in a member's WAL, once it is there.
func (c archived) flipInWAL(t *testing.T, member, text string) {
	testcluster.Eventually(t, "the record on "+member, func() bool {
		segments, _ := filepath.Glob(filepath.Join(c.NodeDir(member), "postgres/data/pg_wal", strings.Repeat("?", 24)))
		return slices.ContainsFunc(segments, func(segment string) bool {
			content, _ := os.ReadFile(segment)
			at := bytes.Index(content, []byte(text))
			if at >= 0 {
				file, err := os.OpenFile(segment, os.O_WRONLY, 0)
				testcluster.Check(t, err)
				_, err = file.WriteAt([]byte{text[0] ^ 1}, int64(at))
				testcluster.Check(t, errors.Join(err, file.Close()))
			}
			return at >= 0
		})
	})
}

// A new term archives its first segment again from the start, under a name that hides the sound copy.
func TestDamagedWALOfANewPrimaryIsNotArchived(t *testing.T) {
	c := start(t, 1, 3)
	c.awaitPoint(t)
	conn := c.Session(t, 0)
	conn.Run("CREATE TABLE notes (note text); INSERT INTO notes VALUES (repeat('needle', 2))")
	nodes := c.Status(t.Context()).Nodes
	standby := nodes[slices.IndexFunc(nodes, func(n health.Node) bool { return n.Member != nil && !n.Primary })]
	c.awaitPoint(t)
	testcluster.Dial(t, c.SocketDSN(standby)).Await("1", "SELECT count(*) FROM pg_class WHERE relname = 'notes'")
	testcluster.Dial(t, c.SocketDSN(standby)).Await("1", "SELECT count(*) FROM notes")
	c.flipInWAL(t, standby.Name, "needleneedle")

	dialer := link.NewDialer(c.Secret)
	defer dialer.Close()
	_ = shard.Switch(t.Context(), dialer, standby.Addr) // it cannot serve
	conn.Run("INSERT INTO notes VALUES ('later')")
	c.awaitPoint(t)
	restored, _ := c.restore(t, "latest", 1)
	restored.Want("2", "SELECT count(*) FROM notes")
}

// With no standby, the archive is the first to read the WAL. A restart would lose all that follows the damage.
func TestShardOfOneLeavesDamagedWALBehind(t *testing.T) {
	c := start(t, 1, 1)
	conn := c.Session(t, 0)
	conn.Run("CREATE TABLE notes (note text)")
	c.awaitPoint(t)
	testcluster.Check(t, os.Rename(c.archive, c.archive+".away"))
	testcluster.Eventually(t, "archiving to fail", func() bool { return strings.Contains(c.Primary(t, 0).Problem, "archiving fails") })
	conn.Run("INSERT INTO notes VALUES (repeat('needle', 2))")
	// PostgreSQL writes its last page again with each commit, which would mend it.
	conn.Run("CREATE TABLE later (n int); INSERT INTO later SELECT generate_series(1, 1000); INSERT INTO notes VALUES ('later')")
	c.flipInWAL(t, c.Primary(t, 0).Name, "needleneedle")
	testcluster.Check(t, os.Rename(c.archive+".away", c.archive))

	c.awaitPoint(t)
	restored, _ := c.restore(t, "latest", 1)
	restored.Want("2", "SELECT count(*) FROM notes")
	testcluster.Check(t, c.Kill(c.Primary(t, 0).Name))
	c.Heal(t)
	conn.Want("2", "SELECT count(*) FROM notes")
}
