package verify_test

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/shard/overreach"
	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
	"github.com/sluicedb/sluice/test/testcluster"
)

// plantedBug is a one-line change to Sluice's own source, and the checks that must catch it.
type plantedBug struct {
	name           string
	file, old, new string
	flags          string
	caughtBy       []history.Check
}

const twoShards = "--shards 2 --replicas 1 --faults none --duration 3s --bulk-mb 0 "

const threeShards = "--shards 3 --replicas 1 --faults none --duration 15s --bulk-mb 0 "

const lostTails = "--faults lag-both-and-kill --bulk-mb 0"

const oldDisks = "--shards 1 --count 2 --duration 60s --bulk-mb 0 --faults "

// futureStates is a bug only on PostgreSQL 17 and later.
const futureStates = "a rewind or a copy loses a prepared transaction"

// unflushedCommits shows only in epochs, which an idle machine would not have.
const unflushedCommits = "a commit in an epoch is answered before it is flushed"

// flushedCommits shows only outside them, which a busy machine would never be.
const flushedCommits = "a commit that was not flushed is taken for one that was"

// narrowClaim must show without any other client's commit.
const narrowClaim = "a statement claims none of the keys that it writes"

const loneInsertsTriggers = "a.node.GetInsertStmt() != nil && len(a.bound.Tables) == 1 && a.bound.Tables[0].Relation != nil && len(a.bound.Tables[0].Relation.Triggers)"

const lostReplies = "--shards 2 --faults lose-links --count 3 --bulk-mb 0"

// The first is planted in every run of the tests, and the others with -long.
var plantedBugs = []plantedBug{{
	"each shard reads on its own snapshot",
	"internal/shard/primary/pipeline.go", "backend.QueueImport(", `func([]byte) error { backend.QueueOwn("SET LOCAL jit = off"); return nil }(`,
	eightShards + "--duration 2s", []history.Check{history.TornSum, history.Snapshot},
}, {
	"the notes of global keys are thrown away",
	"internal/gateway/globalkey/agenda.go", "a.keepEntries(entries)", "a.keepEntries(entries[:0])",
	threeShards, []history.Check{history.Keys},
}, {
	"a new child does not lock its parent",
	"internal/gateway/globalkey/enforce.go", `const keyShare = " FOR KEY SHARE OF t"`, `const keyShare = ""`,
	threeShards, []history.Check{history.Keys},
}, {
	"a parent's own update hides the locks of its new children",
	"internal/shard/takeover/question.go", "k.followBack(unfinished)", "_ = unfinished",
	threeShards, []history.Check{history.Keys},
}, {
	"a lock that a handler's block takes passes for a stranger's",
	"internal/shard/primary/examine.go", "x.Nests = x.Nests || b.job.isStep", "x.Nests = x.Nests && !b.job.isStep",
	threeShards, []history.Check{history.LockRule},
}, {
	"an exception handler undoes only its own shard's work",
	"internal/gateway/calls/marks.go", "return m.Txn.RollbackTo(m.name(i))", "return nil",
	threeShards, []history.Check{history.Keys},
}, {
	"a row's second debt is paid with the amount of its first",
	"internal/gateway/txn/debt/book.go", "append(p.Statements, trial[len(trial)-1])", "append(p.Statements, trial[0])",
	twoShards, []history.Check{history.Additions},
}, {
	"a read does not make its transaction pay what it owes",
	"internal/gateway/txn/attempt/payment.go", "return a.debts.Tells(", "return s.Changes() && a.debts.Tells(",
	threeShards, []history.Check{history.LockRule},
}, {
	"a payment does not show the row's last holder",
	"internal/shard/core/debts.go", "case r.Then == shardwire.Keep:", "case false:",
	threeShards, []history.Check{history.LockRule},
}, {
	"a serializable commit is not certified",
	"internal/gateway/txn/attempt/certify.go", "return a.options.Serializable && len(", "return false && len(",
	threeShards, []history.Check{history.Serial},
}, {
	"a lookup stays on the shard of the entry",
	"internal/gateway/execute/lookup.go", "return r.env.Catalog.Ranges.Shard(l.entry.Owner)", "return l.find.Shard",
	threeShards, []history.Check{history.Keys},
}, {
	"a lookup says aborted without a fence",
	"internal/gateway/shards/outcome.go", "outcome, tally, err := c.poll(ctx, id, true)", "outcome, tally, err := Aborted, Tally{}, error(nil)",
	twoShards, []history.Check{history.WrongLookup},
}, {
	"nothing is retried silently",
	"internal/gateway/txn/retry.go", "t.replayable = (t.out == nil || !t.out.Exposed()) &&", "t.replayable = t.out == nil &&",
	twoShards, []history.Check{history.NeedlessRestart},
}, {
	"participants now and then roll back what the home committed",
	"internal/shard/primary/pipeline.go", `p.onGID("COMMIT PREPARED '")`, `p.onGID(pick(job.GID.Attempt.Seq%40 != 39, "COMMIT", "ROLLBACK") + " PREPARED '")`,
	twoShards, []history.Check{history.LostWrite},
}, {
	"a write to a reference table stops at shard 0",
	"internal/gateway/execute/copies.go", "c.rest = append(c.rest, e.part(s, t))", "continue",
	twoShards, []history.Check{history.Copies},
}, {
	"a statement that waited for a table's lock goes on under the new schema",
	"internal/shard/core/schema.go", "if r.Schema == 0 || r.Schema == c.version() {", "if true {",
	"--shards 2 --replicas 1 --faults none --duration 15s", []history.Check{history.Schema},
}, {
	"ROLLBACK TO undoes nothing",
	"internal/gateway/txn/attempt/savepoint.go", `savepointStatement("ROLLBACK TO", depth)`, `savepointStatement("SAVEPOINT", depth)`,
	twoShards, []history.Check{history.FailedWrite, history.DirtyRead},
}, {
	"COPY sends padded rows twice",
	"internal/gateway/execute/copyin.go", "err = c.run.batch.CopyData(i, data)",
	`if err = c.run.batch.CopyData(i, data); err == nil && string(data[max(len(data)-3, 0):]) == "\t.\n" { err = c.run.batch.CopyData(i, data) }`,
	twoShards, []history.Check{history.Replay, history.Rows},
}, {
	"snapshots use the last tick instead of a new one",
	"internal/gateway/txn/stream.go", "e.manager.config.Oracle.Notify(e, serial)", "go e.Ticked(serial, e.manager.config.Oracle.Last())",
	"--shards 8 --replicas 1 --faults none --duration 5s --clients 3", []history.Check{history.RealTime},
}, {
	"commits do not wait for a standby",
	"internal/shard/replicate/schedule.go", "if s.alone {", "if s.alone || s.durable > 0 {",
	// With this seed kill-all comes second. A gateway that has read a schema which was then lost serves nothing until it restarts.
	"--shards 1 --faults lag-both-and-kill,kill-all --count 2 --seed 1", []history.Check{history.LostWrite},
}, {
	"answers do not wait in the outbox",
	"internal/shard/core/outbox.go", "case o.needs > c.durable:", "case o.needs > c.durable && b.entry == nil:",
	"--shards 2 --faults lag-both-and-kill,kill-all --count 2 --seed 1", []history.Check{history.LostWrite},
}, {
	flushedCommits,
	"internal/shard/primary/pipeline.go", "commitUnflushed, commitFlushed)", "commitUnflushed, commitUnflushed)",
	"--shards 2 --count 4 " + lostTails, []history.Check{history.LostWrite},
}, {
	"a node answers to any name",
	"internal/link/relay.go", `string(route) != Named(m.Name, "")`, `!strings.HasSuffix(string(route), "@")`,
	"--shards 2 --replicas 1 --faults swap-addresses --count 4 --bulk-mb 0", []history.Check{history.LostWrite},
}, {
	"a zeroed page is no damage",
	"internal/shard/bounds/bound.go", "case grade == 0:", "case grade == 0 || p.isNew():",
	"--shards 1 --faults damage-page --count 8 --duration 5m --bulk-mb 0", []history.Check{history.Recovery},
}, {
	"a read that draws is taken for a row lock",
	"internal/shardwire/request.go", "s.Access.Grip == Pinned && s.Access.Proved()", "(s.Access.Grip == Pinned || s.Access.Pointed() && s.Access.Draws()) && s.Access.Proved()",
	threeShards, []history.Check{history.Snapshot},
}, {
	"a read that notifies is taken for a row lock",
	"internal/shardwire/request.go", "s.Access.Grip == Pinned && s.Access.Proved()", "(s.Access.Grip == Pinned || s.Access.Pointed() && s.Access.Writes.Meets(Notifications)) && s.Access.Proved()",
	threeShards, []history.Check{history.Snapshot},
}, {
	"an insert needs no snapshot, whatever its triggers read",
	"internal/gateway/plan/exempt.go", "return !a.reach.searches && (", "return (!a.reach.searches || " + loneInsertsTriggers + " > 0) && (",
	threeShards, []history.Check{history.RealTime},
}, {
	"an insert needs no snapshot, whatever its defaults read",
	"internal/gateway/plan/exempt.go", "return !a.reach.searches && (", "return (!a.reach.searches || " + loneInsertsTriggers + " == 0) && (",
	threeShards, []history.Check{history.RealTime},
}, {
	"a write through a view ignores what the view reads",
	"internal/gateway/plan/access.go", "a.noteUse(view, catalog.Reads, 0)", "_ = view",
	threeShards, []history.Check{history.RealTime},
}, {
	narrowClaim,
	"internal/gateway/execute/access.go", "access.Keys = t.keys", "if access.Keys = t.keys; access.Addition != 0 { access.Keys.Hashes = nil }",
	twoShards, []history.Check{history.Recovery},
}, {
	"a wait for one shard gives the others no credit",
	"internal/gateway/txn/wait.go", "progress, err := t.drain(); progress {", "progress, err := false, error(nil); progress {",
	threeShards, []history.Check{history.Dropped},
}, {
	"a tick does not wake a COPY that has input to send",
	"internal/gateway/txn/stream.go", "defer t.unlock()\n\tt.core.Ticked(serial, tick)",
	"if t.core.Ticked(serial, tick); !t.core.Busy() { t.unlock(); return }; t.pinned.Store(t.core.Pinned().Tick); t.deadline.Store(int64(t.core.Deadline())); t.mu.Unlock()",
	twoShards, []history.Check{history.Dropped},
}, {
	"a small result is not stored with its commit",
	"internal/shard/primary/pipeline.go", "job.At, p.rows.bytes)", "job.At, nil)",
	lostReplies, []history.Check{history.Dropped},
}, {
	"a commit does not wait for its large result's receipt",
	"internal/shard/core/finish.go", "c.emit(Deliver, b)", "c.emit(Deliver, b); return c.enter(b, deciding)",
	lostReplies, []history.Check{history.Dropped},
}, {
	"rollbacks are not awaited",
	"internal/gateway/txn/attempt/stream.go", "if s.ended || !s.mayHold() {", "if true {",
	twoShards, []history.Check{history.Locks},
}, {
	"NOWAIT does not wait for acknowledged commits",
	"internal/shard/commit/see.go", "return p.meetsLocks && e.MayBlock(&p.Touch)", "return false",
	twoShards, []history.Check{history.Locks},
}, {
	"a READ COMMITTED batch's reads run together without a snapshot",
	"internal/gateway/txn/attempt/committed.go", "r.wave.sight = shared", "r.wave.sight = own",
	eightShards + "--duration 5s", []history.Check{history.Snapshot},
}, {
	"a READ COMMITTED batch sends only some of the inserts that go together",
	"internal/gateway/txn/attempt/committed.go", "return inserts", "r.Statements[inserts-1] = r.Statements[from]; return inserts",
	twoShards, []history.Check{history.LostWrite},
}, {
	"a pipeline's reads run together without a snapshot",
	"internal/gateway/session/ahead.go", "s.join(txn.RepeatableRead)", "s.join(txn.Bare)",
	eightShards + "--duration 5s", []history.Check{history.Snapshot},
}, {
	"a session now and then skips an id",
	"internal/gateway/session/ids.go", "s.id.Seq += used", "s.id.Seq += used + s.id.Seq%20/19",
	twoShards, []history.Check{history.WrongLookup},
}, {
	"a guessed turn is never given back",
	"internal/shard/core/turns.go", "own.ahead = append(own.ahead, row)", "own.held = own.held[:len(own.held)-1]",
	twoShards, []history.Check{history.Dropped},
}, {
	"no standby relays for a gateway",
	"internal/gateway/shards/detour.go", "if member.Addr != plain {", "if member.Addr != plain && false {",
	"--shards 2 --faults lose-links --count 1 --duration 60s", []history.Check{history.Recovery},
}, {
	"an election waits for the dead primary",
	"internal/shard/election/elect.go", "trusted < 2 &&", "trusted < 3 &&",
	"--shards 2 --faults lose-primary --count 1 --duration 60s", []history.Check{history.Recovery},
}, {
	"a restarted member waits for a primary",
	"internal/shard/floor/floor.go", "f.inherited = found.Trusted &&", "f.inherited = false && found.Trusted &&",
	"--shards 1 --faults restart-beside-down --count 1 --duration 60s --bulk-mb 0", []history.Check{history.Recovery},
}, {
	"a standby acknowledges without raising its floor",
	"internal/shard/floor/floor.go", "open && flushed > 0 {", "open && flushed > 0 && false {",
	oldDisks + "lag-and-old-standby", []history.Check{history.LostWrite},
}, {
	"a primary answers without raising its floor",
	"internal/shard/replicate/schedule.go", " && s.gate.Pass(", " && s.gate.Pass(0*",
	oldDisks + "lag-and-old-primary", []history.Check{history.LostWrite},
}, {
	"a member inherits the floor of one that was not trusted",
	"internal/shard/floor/floor.go", "f.inherited = found.Trusted &&", "f.inherited = !found.At.Empty() &&",
	oldDisks + "lag-and-reboot", []history.Check{history.LostWrite},
}, {
	"a member inherits the record of an older incarnation",
	"internal/shard/floor/floor.go", "found.Incarnation+1 == incarnation", "found.Incarnation < incarnation",
	oldDisks + "lag-and-old-floor", []history.Check{history.LostWrite},
}, {
	"COPY drops the rows of bulk loads",
	"internal/gateway/execute/copyin.go", "i < to && err == nil;", `i < to && err == nil && !(len(data) > 1902 && data[len(data)-1902] == '\t' && data[len(data)-2] == '.');`,
	twoShards + "--bulk-mb 4", []history.Check{history.Rows},
}, {
	"a snapshot may lack the commit of a lock's last holder",
	"internal/shard/commit/log.go", "if !t.takesLocks() && len(advisory) == 0 {", "if true {",
	twoShards, []history.Check{history.LockRule},
}, {
	"a snapshot may lack the commit of an advisory lock's last holder",
	"internal/shard/commit/log.go", "; e.heldAdvisory(advisory) {", "; false {",
	twoShards, []history.Check{history.LockRule},
}, {
	"a migration goes on with the snapshot from before its lock",
	"internal/shard/commit/lockrule.go", "if !s.Repeatable() {", "if true {",
	threeShards, []history.Check{history.LostWrite},
}, {
	"a snapshot moves though what it has shown has changed",
	"internal/shard/commit/see.go", "for i := range s.Seen {", "for i := range s.Seen[:0] {",
	twoShards, []history.Check{history.Snapshot},
}, {
	"a READ COMMITTED pipeline looks for commits only at its start",
	"internal/shard/core/statements.go", "b.end = b.next + max(i, 1)", "_ = i",
	threeShards, []history.Check{history.RealTime},
}, {
	"a statement takes a shard's own snapshot with no gate",
	"internal/shard/commit/see.go", `return p.sees() && p.Reads != ""`, "return false",
	threeShards, []history.Check{history.TornSum},
}, {
	"a write that reads does not wait for a commit that has its timestamp",
	"internal/shard/commit/see.go", "(e.Blocks(target) || follows", "(e.Blocks(target) && (s.Way != Native || !s.floats() || e.State != Decided) || follows",
	threeShards, []history.Check{history.Snapshot},
}, {
	"a row is taken to keep the key that it was inserted with",
	"internal/gateway/plan/query.go", " || t.Relation.WritesRoam && t == t.Query.Target", "",
	threeShards, []history.Check{history.Snapshot},
}, {
	"a drawn value leaves before the sequence's record is durable",
	"internal/shard/core/outbox.go", "b.Result.LSN = 0", "if b.Result.LSN = 0; b.txn.drew { c.want(o.needs); o.needs = 0 }",
	"--shards 1 --count 6 " + lostTails, []history.Check{history.Sequence},
}, {
	"a commit is answered before it is durable",
	"internal/shard/core/outbox.go", "o.since, o.needs = c.now, b.Result.LSN",
	// Lost DDL would keep the final lists from being read, and the run would fail without saying what was lost.
	"if o.since, o.needs = c.now, b.Result.LSN; !b.txn.work.ChangesSchema && (b.entry == nil || !b.entry.ChangesSchema) { c.want(o.needs); o.needs = 0 }",
	"--shards 2 --count 3 " + lostTails, []history.Check{history.LostWrite},
}, {
	unflushedCommits,
	"internal/shard/core/finish.go", "c.Counts.Commits++", "if c.Counts.Commits++; b.Job.Unflushed && !e.ChangesSchema { c.want(result.LSN); result.LSN = 0 }",
	"--shards 2 --count 3 " + lostTails, []history.Check{history.LostWrite},
}, {
	"a read shows a commit before it is durable",
	"internal/shard/commit/recheck.go", "lsn = max(lsn, e.lsn)", "if e.ChangesSchema { lsn = max(lsn, e.lsn) }",
	"--shards 2 --count 3 " + lostTails, []history.Check{history.DirtyRead},
}, {
	futureStates,
	"internal/shard/postgres/recovery.go", "len(files) == 0 || s.Install.Version < 17", "len(files) >= 0",
	"--shards 2 --faults in-doubt --count 6 --bulk-mb 0", []history.Check{history.LostWrite},
}, {
	"a killed PostgreSQL is taken for damage",
	"internal/shard/postgres/guarded.go", "return p.log.exitReason()", "return ErrDamaged",
	"--shards 1 --faults kill-postgres --count 1 --bulk-mb 0", []history.Check{history.FalseAlarm},
}, {
	"nothing stops a writer before the disks are full",
	"internal/shard/room.go", "level := room.Judge(own, standbys)", "level := room.Ample",
	"--shards 1 --faults full-disks --count 2 --bulk-mb 0", []history.Check{history.Recovery},
}, {
	"a silent retry leaves out a NOTIFY",
	"internal/gateway/txn/attempt/attempt.go", "Undoes() bool { return a.started }", "Undoes() bool { return false }",
	threeShards, []history.Check{history.Notifications},
}, {
	"notifications come in the order of their sessions",
	"internal/gateway/notify/read.go", "if len(commits) > 1 {", "if false {",
	twoShards, []history.Check{history.Notifications},
}, {
	"a driver's own query uses up an id",
	"internal/gateway/session/ids.go", "case *plan.Begin, *plan.CopyIn,", "case *plan.Show, *plan.Begin, *plan.CopyIn,",
	twoShards, []history.Check{history.WrongLookup},
}}

// overlay returns a file with which the go command sees the bug, without touching the checkout.
func (b plantedBug) overlay(t *testing.T) string {
	dir := t.TempDir()
	replaced := map[string]string{}
	b.plant(t, dir, replaced)
	if pace, ok := map[string]string{unflushedCommits: "min(max((roomy-spare)/(roomy-tight), 1), 1)", flushedCommits: "min(max((roomy-spare)/(roomy-tight), 0), 0)"}[b.name]; ok {
		plantedBug{file: "internal/shard/primary/pace.go", old: "min(max((roomy-spare)/(roomy-tight), 0), 1)", new: pace}.plant(t, dir, replaced)
	}
	return writeOverlay(t, dir, replaced)
}

func writeOverlay(t *testing.T, dir string, replaced map[string]string) string {
	overlay := filepath.Join(dir, "overlay.json")
	mapping, _ := json.Marshal(map[string]any{"Replace": replaced})
	// PostgreSQL may be started through the program, as another user.
	testcluster.Check(t, errors.Join(os.Chmod(dir, 0o755), os.Chmod(filepath.Dir(dir), 0o755), os.WriteFile(overlay, mapping, 0o644)))
	return overlay
}

// plant writes the changed file into dir, and notes which one it replaces.
func (b plantedBug) plant(t *testing.T, dir string, replaced map[string]string) {
	path, err := filepath.Abs("../../" + b.file)
	testcluster.Check(t, err)
	source, err := os.ReadFile(path)
	if err != nil || strings.Count(string(source), b.old) != 1 {
		t.Fatalf("%s no longer has %q just once, so plant this bug anew (%v)", b.file, b.old, err)
	}
	replaced[path] = filepath.Join(dir, filepath.Base(path))
	testcluster.Check(t, os.WriteFile(replaced[path], []byte(strings.Replace(string(source), b.old, b.new, 1)), 0o644))
}

func goBuild(t *testing.T, overlay string, args ...string) {
	build := exec.Command("go", append([]string{"build", "-buildvcs=false", "-overlay", overlay}, args...)...)
	build.Dir = "../.."
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
}

func buildOver(t *testing.T, overlay string) (program string) {
	program = filepath.Join(filepath.Dir(overlay), "sluice")
	goBuild(t, overlay, "-ldflags=-w", "-o", program, "./cmd/sluice")
	return program
}

// Running every bug takes long, but one that no longer fits the source must not go unnoticed until then.
func TestEveryPlantedBugStillApplies(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			goBuild(t, bug.overlay(t), "./"+filepath.Dir(bug.file))
		})
	}
}

var plantAll = flag.Bool("plant-all", false, "plant every bug, which takes over an hour")

var duration = regexp.MustCompile(`\b\d+s\b`)

//test:planted
func TestPlantedBugsAreCaught(t *testing.T) {
	for i, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			if testing.Short() || i > 0 && !*plantAll {
				t.Skip("needs -plant-all")
			}
			if install, err := postgres.Find(""); bug.name == futureStates && err == nil && install.Version < 17 {
				t.Skip("needs PostgreSQL 17 or later in SLUICE_PG_BIN")
			}
			program := buildOver(t, bug.overlay(t))
			// The audit would keep some other bugs from the checks that they are planted for.
			t.Setenv(overreach.Switch, map[bool]string{true: "on", false: "off"}[bug.name == narrowClaim])
			testcluster.Lengthen(t, func(factor int) error {
				flags := duration.ReplaceAllStringFunc(bug.flags, func(given string) string {
					d, _ := time.ParseDuration(given)
					return (d * time.Duration(factor)).String()
				})
				report, output := run(t, program, flags)
				t.Logf("%d reads, %d commits, broken: %v", report.Reads, report.Commits, report.Broken)
				for _, check := range bug.caughtBy {
					if report.Broken[check] == 0 {
						return fmt.Errorf("%s found nothing:\n%s", check, output)
					}
				}
				return nil
			})
		})
	}
}
