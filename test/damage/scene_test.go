// Package damage_test harms a primary's files, and uses them at once.
package damage_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shard"
	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/testcluster"
)

const pageSize = 8 << 10

// oneShard has so few buffers that pages are soon read again.
var oneShard = testcluster.Options{Shards: 1, Replicas: 3, Gateways: 1, ShardFlags: []string{"--shared-buffers=2MB"}}

// scene is a whole shard, whose primary is about to be harmed.
type scene struct {
	testcluster.Session
	t       *testing.T
	cluster *testcluster.Cluster
	victim  health.Node
	// logged is how long the victim's log was.
	logged int
}

func newScene(t *testing.T, c *testcluster.Cluster) *scene {
	c.Heal(t)
	s := &scene{Session: c.Session(t, 0), t: t, cluster: c, victim: c.Primary(t, 0)}
	s.Run("SET sluice.retry_timeout = '1min'; DROP TABLE IF EXISTS answers; CREATE TABLE answers (n bigint)")
	s.logged = len(s.log())
	return s
}

func (s *scene) must(err error) {
	s.t.Helper()
	testcluster.Check(s.t, err)
}

func (s *scene) log() string {
	text, err := os.ReadFile(s.cluster.LogFile(s.victim.Name))
	s.must(err)
	return string(text[s.logged:])
}

func (s *scene) noticed() bool { return strings.Contains(s.log(), postgres.ErrDamaged.Error()) }

func (s *scene) directly() testcluster.Session {
	return testcluster.Dial(s.t, s.cluster.SocketDSN(s.victim))
}

func (s *scene) path(name string) string {
	return filepath.Join(s.cluster.NodeDir(s.victim.Name), "postgres/data", name)
}

func (s *scene) fileOf(relation string) string {
	return s.path(s.directly().Run("SELECT pg_relation_filepath('%s')", relation))
}

func (s *scene) read(file string) []byte {
	content, err := os.ReadFile(file)
	s.must(err)
	return content
}

// evict pushes all pages out of the victim's buffers, with no checkpoint.
func (s *scene) evict() {
	s.Run("CREATE TABLE filler (pad text)")
	s.Run("INSERT INTO filler SELECT repeat('x', 1900) FROM generate_series(1, 8000)")
	s.Run("DROP TABLE filler")
}

func (s *scene) switchTo(n health.Node) error {
	dialer := link.NewDialer(s.cluster.Secret)
	defer dialer.Close()
	return shard.Switch(s.t.Context(), dialer, n.Addr)
}

func (s *scene) handOver() {
	for _, n := range s.cluster.Status(s.t.Context()).Nodes {
		if n.Member != nil && n.Name != s.victim.Name {
			s.must(s.switchTo(n))
			s.cluster.Heal(s.t)
			return
		}
	}
}

// restart leaves the victim the primary again, knowing only what it had stored.
func (s *scene) restart() {
	s.handOver()
	s.must(s.cluster.Kill(s.victim.Name))
	s.cluster.Heal(s.t)
	s.must(s.switchTo(s.victim))
	s.cluster.Heal(s.t)
}

// wantStored stores a query's result, which must be right on a sound member too, and waits for the victim to notice its damage.
func (s *scene) wantStored(want, query string) {
	s.t.Helper()
	if got := s.Run("INSERT INTO answers " + query + " RETURNING n"); got != want {
		s.t.Fatalf("%s has stored %s, want %s", query, got, want)
	}
	testcluster.Eventually(s.t, "the damage to be noticed", s.noticed)
	s.cluster.Heal(s.t)
	s.Want(want, "SELECT n FROM answers")
	s.Want(want, query)
}

// A harm takes a file, and what that held earlier.
type harm func(file string, older []byte) error

// overwrite spares the first page, whose loss PostgreSQL would see for itself.
func overwrite(file string, content []byte) error {
	f, err := os.OpenFile(file, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(content[pageSize:], pageSize)
	return errors.Join(err, f.Close())
}

func zero(file string, _ []byte) error {
	info, err := os.Stat(file)
	if err != nil {
		return err
	}
	return overwrite(file, make([]byte, info.Size()))
}

func cut(file string, _ []byte) error {
	info, err := os.Stat(file)
	if err != nil {
		return err
	}
	return os.Truncate(file, info.Size()-pageSize)
}

// play runs a test under each harm, with and without a restart before it, on one cluster.
func play(t *testing.T, harms map[string]harm, test func(s *scene, h harm, restarts bool)) {
	c := testcluster.Start(t, oneShard)
	for name, h := range harms {
		t.Run(name, func(t *testing.T) { test(newScene(t, c), h, false) })
		t.Run(name+" after a restart", func(t *testing.T) { test(newScene(t, c), h, true) })
	}
}
