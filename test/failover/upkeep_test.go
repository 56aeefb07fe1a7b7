package failover

import (
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/testcluster"
)

var upgradeTo = flag.String("upgrade-to", "", "the directory of a later minor release's programs, for the test of an upgrade")

// packaged is a directory of PostgreSQL's programs that a test can replace.
type packaged struct {
	t         *testing.T
	bin, real string
}

func newPackage(t *testing.T) packaged {
	install, err := postgres.Find("")
	testcluster.Check(t, err)
	p := packaged{t, t.TempDir(), install.Bin}
	testcluster.Check(t, os.Chmod(filepath.Dir(p.bin), 0o755))
	testcluster.Check(t, os.Chmod(p.bin, 0o755))
	for _, program := range []string{"initdb", "pg_basebackup", "pg_rewind", "pg_controldata", "pg_waldump"} {
		testcluster.Check(t, os.Symlink(filepath.Join(p.real, program), filepath.Join(p.bin, program)))
	}
	p.install(p.real, "")
	return p
}

// install replaces the server program as a package manager does. The new one first runs the given line of shell.
func (p packaged) install(bin, first string) {
	path := filepath.Join(p.bin, "postgres")
	script := fmt.Sprintf("#!/bin/sh\n%s\nexec '%s/postgres' \"$@\"\n", first, bin)
	testcluster.Check(p.t, os.WriteFile(path+".new", []byte(script), 0o755))
	testcluster.Check(p.t, os.Rename(path+".new", path))
}

const cannotStart = `[ "$1" != -D ] || { echo "FATAL:  out of order" >&2; exit 1; }`

func members(t *testing.T, c *testcluster.Cluster) map[string]health.Node {
	found := map[string]health.Node{}
	for _, n := range c.Status(t.Context()).Nodes {
		if n.Member != nil {
			found[n.Name] = n
		}
	}
	return found
}

func TestUpgradeRestartsStandbysFirst(t *testing.T) {
	for _, replicas := range []int{1, 3} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			p := newPackage(t)
			c := testcluster.New(t, testcluster.Options{Shards: 1, Replicas: replicas, Gateways: 1})
			c.Spec.PostgresBin = p.bin
			c.Heal(t)
			l := startLoad(t, c)
			before, primary := members(t, c), c.Primary(t, 0)

			p.install(p.real, cannotStart)
			testcluster.Eventually(t, "every member to refuse the broken programs", func() bool {
				for _, n := range members(t, c) {
					if n.Healthy || !strings.Contains(n.Problem, "out of order") {
						return false
					}
				}
				return true
			})
			if l.awaitCommits(); c.Primary(t, 0).Term != primary.Term {
				t.Fatal("broken programs caused an election")
			}

			if *upgradeTo != "" {
				p.real = *upgradeTo
			}
			p.install(p.real, "# upgraded")
			testcluster.Eventually(t, "every member to restart", func() bool {
				now, waiting := members(t, c), 0
				for name, n := range now {
					if n.PostgresPID == before[name].PostgresPID {
						waiting++
					}
				}
				if waiting > 0 && now[primary.Name].PostgresPID != primary.PostgresPID {
					t.Fatal("the primary restarted before a standby")
				}
				return waiting == 0
			})
			if l.check(); len(l.errors) > 0 || c.Primary(t, 0).Term != primary.Term+1 {
				t.Errorf("term %d became %d, and clients got %v", primary.Term, c.Primary(t, 0).Term, l.errors)
			}
		})
	}
}

func TestMemberThatCannotServeSaysWhy(t *testing.T) {
	p := newPackage(t)
	c := testcluster.New(t, testcluster.Options{Shards: 1, Replicas: 3, Gateways: 1})
	c.Spec.PostgresBin = p.bin
	p.install(p.real, cannotStart)
	testcluster.Check(t, c.Start("meta-a")) // so that Up leaves the nodes running when it fails
	if err := c.Up(t.Context()); err == nil || !strings.Contains(err.Error(), "cannot serve") || !strings.Contains(err.Error(), "out of order") {
		t.Fatalf("up gave %v", err)
	}
	time.Sleep(3 * time.Second) // in which elections would go on
	for name, n := range members(t, c) {
		ready, err := http.Get("http://" + n.HTTPAddr + "/readyz")
		testcluster.Check(t, err)
		_ = ready.Body.Close()
		if n.Healthy || n.Term > 1 || ready.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("%s: healthy %v, term %d, /readyz %s", name, n.Healthy, n.Term, ready.Status)
		}
	}
	p.install(p.real, "")
	c.Primary(t, 0)
}

func dataOf(n health.Node) string { return filepath.Join(cluster.NodeDir(n.Name), "postgres", "data") }

func TestDamagedMemberCopiesAnew(t *testing.T) {
	for name, damage := range map[string]func(s *scene, table string) (victim health.Node, file string){
		"a primary loses a table": func(s *scene, table string) (health.Node, string) {
			s.remove(s.primary, table)
			return s.primary, table
		},
		"a primary reads a bad page": func(s *scene, table string) (health.Node, string) {
			s.must(s.switchTo(s.first)) // which restarts the old primary's PostgreSQL, with nothing in its buffers
			cluster.Heal(s.t)
			s.must(s.switchTo(s.primary))
			cluster.Heal(s.t)
			s.changeColdRow(s.primary, table)
			cluster.Session(s.t, 0).Want("7", "SELECT v FROM cold")
			return s.primary, table
		},
		"a member with a bad page is asked to lead": func(s *scene, table string) (health.Node, string) {
			s.must(s.switchTo(s.first))
			cluster.Heal(s.t)
			s.changeColdRow(s.primary, table)
			_ = s.switchTo(s.primary) // which fails if it finds the damage first
			cluster.Session(s.t, 0).Want("7", "SELECT v FROM cold")
			return s.primary, table
		},
		"a standby loses a table": func(s *scene, table string) (health.Node, string) {
			s.remove(s.first, table)
			return s.first, table
		},
		"a new primary cannot open the database": func(s *scene, table string) (health.Node, string) {
			file := filepath.Dir(table) + "/pg_filenode.map"
			s.remove(s.first, file)
			_ = s.switchTo(s.first) // which fails
			return s.first, file
		},
		"all stop, and the primary loses a directory": func(s *scene, _ string) (health.Node, string) {
			s.must(cluster.Kill(s.primary.Name, s.first.Name, s.second.Name))
			s.remove(s.primary, "pg_replslot")
			cluster.Heal(s.t)
			return s.primary, "pg_replslot"
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			session := cluster.Session(t, 0)
			session.Run("DROP TABLE IF EXISTS cold; CREATE TABLE cold (v int); INSERT INTO cold VALUES (7)")
			table := directly(t, s.primary).Run("SELECT pg_relation_filepath('cold')")
			directly(t, s.first).Await("t", "SELECT pg_relation_filepath(to_regclass('cold')) = '%s' AND pg_relation_size(to_regclass('cold')) > 0", table)

			victim, file := damage(s, table)
			testcluster.Eventually(t, "a new copy", func() bool {
				_, err := os.Stat(filepath.Join(dataOf(victim), file))
				return err == nil && s.status(victim).Healthy
			})
			cluster.Heal(t)
			s.must(s.switchTo(victim))
			session.Want("7", "SELECT v FROM cold")
			s.check()
		})
	}
}

// changeColdRow overwrites the value of the table's only row on a member's disk.
func (s *scene) changeColdRow(n health.Node, table string) {
	file, err := os.OpenFile(filepath.Join(dataOf(n), table), os.O_WRONLY, 0)
	s.must(err)
	_, err = file.WriteAt([]byte{8}, 8184)
	s.must(errors.Join(err, file.Close()))
}

func (s *scene) remove(n health.Node, file string) {
	s.must(os.RemoveAll(filepath.Join(dataOf(n), file)))
}

// directly connects to the clients' database on a member, as its superuser.
func directly(t testing.TB, n health.Node) testcluster.Session {
	return testcluster.Dial(t, cluster.SocketDSN(n))
}

// Another library is played by a collation whose locale and recorded version are changed under its indexes.
func TestNewPrimaryRebuildsWhatAnotherLibrarySorted(t *testing.T) {
	s := newScene(t)
	session := cluster.Session(t, 0)
	session.Run(`CREATE TABLE words (w text COLLATE "sv-x-icu" PRIMARY KEY);
		INSERT INTO words SELECT letter || i FROM unnest('{a,ä,b,ö,p,z}'::text[]) letter, generate_series(1, 500) i`)
	defer session.Run("DROP TABLE words")
	const findable = "SET enable_seqscan = off; SELECT count(*) FROM words a WHERE (SELECT true FROM words b WHERE b.w = a.w)"
	primary := directly(t, s.primary)
	locale := primary.Run("SELECT attname FROM pg_attribute WHERE attrelid = 'pg_collation'::regclass AND attname ~ 'locale$'")
	primary.Run(`UPDATE pg_collation SET %s = 'de', collversion = '0' WHERE collname = 'sv-x-icu'`, locale)
	if directly(t, s.primary).Int(findable) == 3000 {
		t.Fatal("the index is still in order, so this test no longer tests anything")
	}
	testcluster.Eventually(t, "the standby to notice", func() bool { return strings.Contains(s.status(s.first).Problem, "sv-x-icu was 0") })

	s.must(s.switchTo(s.first))
	session.Want("3000", findable)
	session.Fails("23505", "INSERT INTO words VALUES ('ä7')")
	s.check()
}
