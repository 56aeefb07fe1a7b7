package twins_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/ports"
	"github.com/sluicedb/sluice/test/testcluster"
)

var seed = flag.Uint64("seed", 1, "the seed of the races' placements, DDL and victims")

// races moves the accounts of a busy bank to drawn placements, and has a rival strike at a step of each move.
type races struct {
	bank
	random *rand.Rand
	// key is the accounts' shard key, or empty.
	key string
	// resting says that the clients have finished.
	resting bool
}

func newRaces(b bank) *races {
	b.addGates()
	b.Run("SET sluice.retry_timeout = '2min'")
	b.T.Log("seed", *seed)
	return &races{bank: b, random: rand.New(rand.NewPCG(*seed, 0))}
}

// rivalsLead is how long a rival may run before the move goes on. Some wait for it.
const rivalsLead = 3 * time.Second

// run makes one race. The move must succeed, unless mayRefuse and it changes nothing. The rival must succeed too.
func (r *races) run(at step, mayRefuse bool, rival func() error) {
	r.T.Helper()
	keys := slices.DeleteFunc([]string{"", "id", "branch", "region"}, func(key string) bool { return key == r.key })
	key := keys[r.random.IntN(len(keys))]
	call := fmt.Sprintf("alter_distributed_table('accounts', '%s')", key)
	if key == "" {
		call = "undistribute_table('accounts')"
	} else if r.key == "" {
		call = fmt.Sprintf("create_distributed_table_concurrently('accounts', '%s')", key)
	}
	open, wait := r.startHeld(at, call)
	rivalled := make(chan error, 1)
	go func() { rivalled <- rival() }()
	select {
	case err := <-rivalled:
		rivalled <- err
	case <-time.After(rivalsLead):
	}
	open()
	_, err := wait()
	testcluster.Check(r.T, <-rivalled)
	r.T.Logf("%s, held while %s: %v", call, at.name, err)
	if err == nil {
		r.key = key
	} else if !mayRefuse || testcluster.SQLState(err) != "55006" {
		r.T.Fatal(err)
	}
	r.cluster.Heal(r.T)
	if !r.resting {
		r.awaitCommits()
	}
	r.checkBooks()
	r.audit("accounts", r.key)
}

// checkBooks finds rows that are lost, doubled or outdated, at one snapshot, and a key that lacks its entry.
func (s scene) checkBooks() {
	s.T.Helper()
	s.Want(fmt.Sprintf("%d|%d|0|t", *accounts, *accounts*(*accounts+1)/2), "SELECT count(*), sum(id::bigint), sum(balance), sum(balance) FILTER (WHERE id > 50) = (SELECT count(*) FROM notes) FROM accounts")
	s.Fails("23505", "INSERT INTO accounts (id, branch, region, card) VALUES (7, -1, -1, 0)", "INSERT INTO accounts (id, branch, region, card) VALUES (0, -1, -1, 7)")
}

func (r *races) finish() {
	r.settle()
	if r.key != "" {
		r.auditEntries("accounts")
	}
}

// Each statement leaves the schema fit for the clients and for the next.
var rivalDDL = []string{
	"ALTER TABLE accounts ADD c%d int DEFAULT 7",
	"ALTER TABLE accounts ADD c%d float8 DEFAULT random(); ALTER TABLE accounts DROP c%[1]d",
	"CREATE INDEX i%d ON accounts (balance)",
	"CREATE UNIQUE INDEX i%d ON accounts (id, card)",
	"ALTER TABLE accounts RENAME pad TO pad%d; ALTER TABLE accounts RENAME pad%[1]d TO pad",
	"ALTER TABLE accounts ADD CONSTRAINT k%d CHECK (id >= 0)",
	"CREATE ROLE r%d; GRANT SELECT ON accounts TO r%[1]d; CREATE POLICY p%[1]d ON accounts TO r%[1]d USING (id < 3)",
	"CREATE TRIGGER t%d BEFORE UPDATE ON accounts FOR EACH ROW WHEN (new.id < 0) EXECUTE FUNCTION suppress_redundant_updates_trigger()",
	"CREATE TABLE child%d (id int REFERENCES accounts); INSERT INTO child%[1]d VALUES (1), (2), (3)",
	"CREATE PUBLICATION p%d FOR TABLE accounts",
	"CREATE VIEW v%d AS SELECT id FROM accounts",
	"CREATE INDEX CONCURRENTLY i%d ON accounts (region)",
	"DO $$ BEGIN CREATE TABLE d%d (id int); COMMENT ON TABLE accounts IS ''; END $$",
	"REINDEX TABLE accounts -- %d",
	"REINDEX TABLE CONCURRENTLY accounts -- %d",
	"VACUUM FULL accounts -- %d",
	"VACUUM FREEZE accounts -- %d",
}

func TestEachStepRacesWithDDL(t *testing.T) {
	t.Parallel()
	const rounds = 3
	order := rand.New(rand.NewPCG(*seed, 1)).Perm(rounds * len(steps))
	for round := range rounds {
		t.Run(fmt.Sprint("round", round), func(t *testing.T) {
			r := newRaces(newBank(t, testcluster.Options{Shards: 3, Replicas: 1}))
			other := r.cluster.Session(t, 1)
			other.Run("SET sluice.retry_timeout = '2min'")
			for i, at := range steps {
				ddl := fmt.Sprintf(rivalDDL[order[round*len(steps)+i]%len(rivalDDL)], i)
				t.Log(ddl)
				r.run(at, true, func() error {
					if _, err := other.Try("%s", ddl); testcluster.SQLState(err) != "40001" {
						return err
					}
					return nil
				})
			}
			r.finish()
		})
	}
}

func TestEachStepRacesWithASplit(t *testing.T) {
	r := newRaces(newBank(t, testcluster.Options{Shards: 2, Replicas: 1, Splits: len(steps)}))
	for i, at := range steps {
		parent := r.random.IntN(2 + i)
		r.run(at, true, func() error {
			_, err := r.cluster.Split(t.Context(), parent, false, io.Discard)
			return err
		})
	}
	r.finish()
}

func TestEachStepRacesWithAFailover(t *testing.T) {
	r := newRaces(newBank(t, testcluster.Options{Shards: 2, Replicas: 3}))
	for _, shard := range r.random.Perm(2) {
		for _, at := range steps {
			victim := r.cluster.Primary(t, shard).Name
			r.run(at, false, func() error { return r.cluster.Kill(victim) })
		}
	}
	r.finish()
}

var restoredAt = regexp.MustCompile(`(?m)^postgres\S+`)

func TestEachStepRacesWithARestorePoint(t *testing.T) {
	archive := filepath.Join(t.TempDir(), "archive")
	r := newRaces(newBank(t, testcluster.Options{Shards: 2, Replicas: 1, ShardFlags: []string{"--archive=" + archive}}))
	awaitPoint := func() time.Time {
		for began := time.Now(); time.Since(began) < testcluster.Patience; time.Sleep(100 * time.Millisecond) {
			if progress := r.cluster.Status(t.Context()).Archive; progress != nil && progress.Latest.After(began) {
				return progress.Latest
			}
		}
		return time.Time{}
	}
	awaitPoint()
	for _, at := range steps {
		var point time.Time
		was := r.key
		r.run(at, false, func() error { point = awaitPoint(); return nil })
		t.Run(at.name, func(t *testing.T) {
			port, release, err := ports.Reserve(local.Spec{Shards: 2, Replicas: 1, Gateways: 1}.Ports())
			testcluster.Check(t, err)
			t.Cleanup(release)
			dir, err := os.MkdirTemp("", "sluice-test-") // the test's name is too long for a socket's path
			testcluster.Check(t, errors.Join(err, os.Chmod(dir, 0o755)))
			t.Cleanup(func() { _, _ = exec.Command(r.cluster.Program, "down", "--dir", dir).Run(), os.RemoveAll(dir) })
			out, err := exec.CommandContext(t.Context(), r.cluster.Program, "restore", "--archive", archive, "--to", point.Format(time.RFC3339Nano), "--dir", dir,
				fmt.Sprint("--port=", port), "--replicas=1", "--gateways=1", "--shared-buffers=32MB").CombinedOutput()
			if err != nil {
				t.Fatalf("%v: %s", err, out)
			}
			restored, err := local.Open(dir)
			testcluster.Check(t, err)
			s := scene{testcluster.Dial(t, restoredAt.FindString(string(out))), &testcluster.Cluster{Cluster: restored, Dir: dir}}
			s.checkBooks()
			key := s.keyOf("accounts")
			if key != was && key != r.key {
				t.Fatalf("the shard key is %q", key)
			}
			s.audit("accounts", key)
		})
	}
	r.finish()
}

//test:load
func TestEachStepRacesWithAnImport(t *testing.T) {
	s, old := newScene(t, testcluster.Options{Shards: 2, Replicas: 1}), plainpg.Start(t)
	b := s.openBank(old)
	ctx, cancel := context.WithCancel(t.Context())
	command := func(flags ...string) *exec.Cmd {
		return exec.CommandContext(ctx, s.cluster.Program, append([]string{"import", "--from", old, "--to", s.cluster.DSNs()[1]}, flags...)...)
	}
	run := func(flag string) error {
		if out, err := command(flag).CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", flag, err, out)
		}
		return nil
	}
	follower := command()
	follower.Stdout, follower.Stderr = t.Output(), t.Output()
	testcluster.Check(t, follower.Start())
	defer func() {
		cancel()
		_ = follower.Wait()
	}()
	s.Await("1", "SELECT count(*) FROM pg_constraint WHERE conname = 'accounts_card_key'")
	r, watcher := newRaces(b), s.cluster.Session(t, 1)
	for _, at := range steps {
		r.run(at, false, func() error {
			for goal, deadline := b.commits.Load(), time.Now().Add(testcluster.Patience); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
				if got, _ := watcher.Try("SELECT count(*) > %d FROM notes", goal); got == "t" {
					return nil
				}
			}
			return errors.New("the import has stopped following")
		})
	}
	b.finish()
	r.resting = true
	r.run(steps[r.random.IntN(len(steps))], true, func() error { return run("--switch") })
	s.Want(testcluster.Dial(t, old).Run(digest), digest)
}
