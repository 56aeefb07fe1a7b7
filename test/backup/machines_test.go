package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/txid"
	"github.com/sluicedb/sluice/test/testcluster"
)

// site is empty nodes that the command knows only by a configuration file, as on many machines.
type site struct {
	*testcluster.Cluster
	config string
}

func startSite(t *testing.T, options testcluster.Options) site {
	options.Gateways, options.ShardFlags = 1, append(options.ShardFlags, "--await-restore=true")
	s := site{testcluster.New(t, options), filepath.Join(t.TempDir(), "sluice.yaml")}
	s.configure(t, s.SecretFile())
	s.startNodes(t)
	return s
}

func (s site) configure(t *testing.T, secretFile string) {
	const form = "meta: [%s]\nsecret-file: %s\nshards: %d\nreplicas: %d\nawait-restore: true\narchive: /the/new/one\n"
	testcluster.Check(t, os.WriteFile(s.config, fmt.Appendf(nil, form, strings.Join(s.MetaAddrs(), ", "), secretFile, s.Spec.Shards, s.Spec.Replicas), 0o600))
}

func (s site) startNodes(t *testing.T) {
	for _, n := range s.Nodes() {
		testcluster.Check(t, s.Start(n.Name))
	}
}

// restore runs the command once, and meanwhile restarts the nodes that die.
func (s site) restore(t *testing.T, from, to string) (output string, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*testcluster.Patience)
	defer cancel()
	var out bytes.Buffer
	cmd := exec.CommandContext(ctx, s.Program, "restore", "--archive", from, "--to", to, "--config", s.config)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), s.Env...), &out, &out
	testcluster.Check(t, cmd.Start())
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	for {
		select {
		case err := <-ended:
			if t.Logf("%v\n%s", err, &out); ctx.Err() != nil {
				t.Fatal("the restore has not ended")
			}
			return out.String(), err
		case <-time.After(100 * time.Millisecond):
			s.startNodes(t)
		}
	}
}

func (s site) wantRestored(t *testing.T, from, to string) (testcluster.Session, time.Time) {
	t.Helper()
	output, err := s.restore(t, from, to)
	return restoredBy(t, output, err)
}

func (s site) wantRefusal(t *testing.T, from, to, want string) {
	t.Helper()
	if output, err := s.restore(t, from, to); err == nil || !strings.Contains(output, want) {
		t.Fatalf("want a refusal that names %q", want)
	}
}

// wantKilledAt runs the command until it reaches a crash point.
func (s site) wantKilledAt(t *testing.T, point, from, to string) {
	t.Helper()
	crashed := s.CrashAt(t, point)
	if _, err := s.restore(t, from, to); err == nil || !crashed() {
		t.Fatalf("the command has not reached %s", point)
	}
}

func (s site) wantNoPrimary(t *testing.T) {
	t.Helper()
	for _, n := range s.Status(t.Context()).Nodes {
		if n.Role == health.Shard && (n.Term != 0 || n.Healthy) {
			t.Errorf("%s is %s in term %d", n.Name, n.State, n.Term)
		}
	}
}

func (s site) loseDisk(t *testing.T, name string) {
	testcluster.Check(t, s.Kill(name))
	testcluster.Check(t, os.RemoveAll(s.NodeDir(name)))
}

// leaveInDoubt gives each of two shards two prepared branches, whose home is the other and has committed only one.
// They bypass the nodes, which would resolve them. So the rows of a restore say 'committed' four times, and nothing else.
func leaveInDoubt(t *testing.T, c archived) {
	conn := c.Session(t, 0)
	conn.Run("CREATE TABLE doubts (id int, fate text); SELECT create_distributed_table('doubts', 'id')")
	keyOn := func(shard int) string {
		return conn.Run("SELECT min(n) FROM generate_series(1, 99) n WHERE sluice.shard_of(n) = %d", shard)
	}
	for home := range 2 {
		homeKey, otherKey := keyOn(home), keyOn(1-home)
		id := conn.ID()
		conn.Run("INSERT INTO doubts VALUES (%s, 'committed')", homeKey)
		for fate, id := range map[string]string{"committed": id, "aborted": conn.ID()} {
			gid := commit.GID{Home: uint32(home), HomeTerm: 1}
			gid.Attempt.ID = parseID(t, id)
			gid.Attempt.N = uint32(testcluster.Dial(t, c.SocketDSN(c.Primary(t, home))).Int(
				"SELECT coalesce(max(attempt), 1) FROM sluice.outcomes WHERE session = %d AND seq = %d", int64(gid.Attempt.Session), int64(gid.Attempt.Seq)))
			testcluster.Dial(t, c.SocketDSN(c.Primary(t, 1-home))).
				Run("BEGIN; INSERT INTO public.doubts VALUES (%s, '%s'); PREPARE TRANSACTION '%s'", otherKey, fate, gid)
		}
	}
}

func TestARestoreOntoWaitingNodesOutlastsAKillAtEachStage(t *testing.T) {
	c := start(t, 2, 1)
	b := openBank(t, c.Cluster)
	b.awaitCommits(t)
	b.stop()
	leaveInDoubt(t, c)
	c.awaitPoint(t)
	s := startSite(t, testcluster.Options{Shards: 2, Replicas: 3, CrashPoints: true})
	crashes := map[string]func() bool{}
	for _, stage := range []string{"fetched", "replayed", "promoted", "finished-one", "renewed", "over"} {
		crashes[stage] = s.CrashAt(t, "restore-"+stage)
	}

	s.wantKilledAt(t, "restore-begun", c.archive, "latest")
	s.wantKilledAt(t, "restore-settled", c.archive, "latest")
	s.wantNoPrimary(t)

	// The archive goes on, and the restore keeps its point, also for a first member that must begin again.
	c.Session(t, 0).Run("INSERT INTO doubts VALUES (1, 'too late')")
	c.awaitPoint(t)
	s.loseDisk(t, "shard-1-a")
	s.wantKilledAt(t, "restore-released", c.archive, "latest")
	conn, at := s.wantRestored(t, c.archive, "latest")
	conn.Want("committed|4", "SELECT fate, count(*) FROM doubts GROUP BY fate")
	b.audit(t, conn, at, at)
	for stage, crashed := range crashes {
		if !crashed() {
			t.Errorf("no node has reached the stage %s", stage)
		}
	}

	// It is a cluster like any other, and a further run changes nothing.
	s.Heal(t)
	conn.Run("INSERT INTO doubts VALUES (1, 'new')")
	s.loseDisk(t, s.Primary(t, 0).Name)
	s.wantRefusal(t, c.archive, stamp(at), "has already run")
	conn, _ = s.wantRestored(t, c.archive, "latest")
	s.Heal(t)
	conn.Want("5", "SELECT count(*) FROM doubts")
}

func TestARefusedRestoreLeavesItsNodesReadyForAnother(t *testing.T) {
	c := start(t, 1, 1)
	conn := c.Session(t, 0)
	conn.RunEach(createNotes, addNotes)
	early := c.awaitPoint(t)
	conn.Run(addNotes)
	testcluster.Dial(t, c.SocketDSN(c.Primary(t, 0))).Run("SELECT pg_switch_wal()")
	conn.Run(addNotes)
	c.awaitPoint(t)

	// Its own cluster's file is the likeliest mistake.
	s := site{c.Cluster, filepath.Join(t.TempDir(), "sluice.yaml")}
	s.configure(t, c.SecretFile())
	s.wantRefusal(t, c.archive, "latest", "make another with `sluice secret`")
	conn.Want("300", countNotes)
	testcluster.Check(t, c.Down())

	s = startSite(t, testcluster.Options{Shards: 2})
	s.wantRefusal(t, c.archive, "latest", "`shards: 1`")
	testcluster.Check(t, s.Down())

	s = startSite(t, testcluster.Options{Shards: 1})
	segments := c.files(t, "shard-0/wal/"+strings.Repeat("?", 24)+".*")
	testcluster.Check(t, os.Remove(segments[len(segments)-1]))
	s.wantRefusal(t, c.archive, "latest", "is missing")
	s.wantNoPrimary(t)
	conn, _ = s.wantRestored(t, c.archive, stamp(early))
	conn.Want("100", countNotes)
}

// The other members must not serve the old cluster's prepared transactions or passwords. One shard has been released, and one has not.
func TestShardsGoOnWithoutTheMembersThatFinishedTheirRestore(t *testing.T) {
	c := start(t, 2, 1)
	leaveInDoubt(t, c)
	c.awaitPoint(t)
	s := startSite(t, testcluster.Options{Shards: 2, Replicas: 3, CrashPoints: true})
	over := s.CrashAt(t, "restore-over")
	crashed := s.CrashAt(t, "restore-released")
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, s.Program, "restore", "--archive", c.archive, "--to=latest", "--config", s.config)
	cmd.Env = append(os.Environ(), s.Env...)
	if out, err := cmd.CombinedOutput(); err == nil || !crashed() {
		t.Fatalf("%v: %s", err, out)
	}
	// With one member down before it has enrolled, there is no election.
	testcluster.Eventually(t, "a member's crash", over)
	s.loseDisk(t, "shard-0-a")
	s.loseDisk(t, "shard-1-a")
	conn, _ := s.wantRestored(t, c.archive, "latest")
	conn.Want("committed|4", "SELECT fate, count(*) FROM doubts GROUP BY fate")
	s.Heal(t)
}

// That disk has the old cluster's prepared transactions and passwords, so not even the operator may accept it.
func TestNoShardGoesOnFromADiskOfAnUnfinishedRestore(t *testing.T) {
	c := start(t, 1, 1)
	c.awaitPoint(t)
	s := startSite(t, testcluster.Options{Shards: 1, Replicas: 3, CrashPoints: true})
	s.wantKilledAt(t, "restore-settled", c.archive, "latest")
	testcluster.Check(t, s.Down())
	disk := s.NodeDir("shard-0-b")
	testcluster.Check(t, exec.CommandContext(t.Context(), "cp", "-a", disk, disk+".old").Run())
	s.startNodes(t)
	s.wantRestored(t, c.archive, "latest")

	for _, member := range s.Members(0) {
		s.loseDisk(t, member.Name)
	}
	testcluster.Check(t, os.Rename(disk+".old", disk))
	s.startNodes(t)
	testcluster.Eventually(t, "a wait that cannot be waived", func() bool {
		return slices.ContainsFunc(s.Status(t.Context()).Waiting, func(w health.Wait) bool {
			return strings.Contains(w.Reason, "restore again onto empty nodes") && w.AcceptLoss == ""
		})
	})
	if out, err := exec.CommandContext(t.Context(), s.Program, "accept-loss", "shard-0-b", "--dir", s.Dir).CombinedOutput(); err == nil {
		t.Errorf("the loss was accepted: %s", out)
	}
}

// Its WAL has the same timeline as its replacement's, and perhaps the same length.
func TestAFirstMemberThatWasReplacedKeepsNoData(t *testing.T) {
	c := start(t, 2, 1)
	c.awaitPoint(t)
	s := startSite(t, testcluster.Options{Shards: 2, CrashPoints: true})
	s.wantKilledAt(t, "restore-released", c.archive, "latest")
	const name = "shard-1-a"
	dir := s.NodeDir(name)
	testcluster.Check(t, errors.Join(s.Kill(name), os.Rename(dir, dir+".replaced")))
	s.wantRestored(t, c.archive, "latest")

	testcluster.Check(t, errors.Join(s.Kill(name), os.RemoveAll(dir), os.Rename(dir+".replaced", dir), s.Start(name)))
	testcluster.Eventually(t, "the shard to miss its data", func() bool {
		waiting := s.Status(t.Context()).Waiting
		return len(waiting) == 1 && strings.Contains(waiting[0].Reason, "no member has the shard's data")
	})
}

func TestARestoreOnOneMachineGoesOnAfterAKill(t *testing.T) {
	c := start(t, 1, 1)
	c.Session(t, 0).RunEach(createNotes, addNotes)
	c.awaitPoint(t)
	program, err := testcluster.Program(true)
	testcluster.Check(t, err)
	c.Program = program
	crashed := c.CrashAt(t, "restore-settled")
	dir, command := c.restoreCommand(t, "latest", 1)
	if out, err := command(c.Env...); err == nil || !crashed() {
		t.Fatalf("%v: %s", err, out)
	}
	if out, err := exec.Command(c.Program, "up", "--dir", dir).CombinedOutput(); err == nil || !strings.Contains(string(out), "has not finished") {
		t.Errorf("up gave %v: %s", err, out)
	}
	c.Session(t, 0).Run(addNotes)
	c.awaitPoint(t)
	out, err := command()
	conn, _ := restoredBy(t, out, err)
	conn.Want("100", countNotes)
}

func parseID(t *testing.T, text string) txid.ID {
	id, err := txid.Parse(text)
	testcluster.Check(t, err)
	return id
}
