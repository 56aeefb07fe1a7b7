package simulation

import (
	"encoding/json"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var long = flag.Bool("long", false, "build and run every planted bug, not only the first few")

// edit replaces a text that occurs once in a file under internal/.
type edit struct{ file, old, new string }

const (
	coreDir    = "shard/core/"
	ledgerDir  = "shard/commit/"
	attemptDir = "gateway/txn/attempt/"
	beatDir    = "meta/oracle/beat/"
	proofDir   = "gateway/txn/proof/"
	// alwaysPlanted is how many of the bugs are run without -long.
	alwaysPlanted = 2
)

type plantedBug struct {
	name     string
	caughtBy check
	edit
}

var plantedBugs = []plantedBug{
	{"a branch that only holds locks stays out of the commit", lockRule,
		edit{coreDir + "branch.go", "|| t.work.HoldsLocks() ||", "||"}},
	{"a replay begins after a statement that had no result", atomicity,
		edit{attemptDir + "attempt.go", "Undoes() bool { return a.started }", "Undoes() bool { return false }"}},
	{"a commit is acknowledged before it is durable", durability,
		edit{coreDir + "outbox.go", "case o.needs > c.durable:", "case o.needs > c.durable && b.entry == nil:"}},
	{"a read leaves before what it saw is durable", revelation,
		edit{coreDir + "outbox.go", "case b.entry == nil && b.runs > 0:", "case false:"}},
	{"an error leaves before what it saw is durable", revelation,
		edit{coreDir + "outbox.go", "c.expose(b, nil) // constraints", "// constraints"}},
	{"a vote leaves before it is durable", atomicity,
		edit{coreDir + "outbox.go", "case o.needs > c.durable:", "case o.needs > c.durable && b.gid == nil:"}},
	{"a home tells of a commit before it is durable", atomicity,
		edit{coreDir + "resolution.go", "c.expose(b, nil)", ""}},
	{"a primary whose clock has stopped answers on its lease alone", realTime,
		edit{coreDir + "outbox.go", "case b.round > c.coverage.Confirmed() &&", "case false &&"}},
	{"a round counts for a request that came after it began", realTime,
		edit{"confirm/rounds.go", "r.wanted = r.begun + 1", "r.wanted = r.confirmed + 1"}},
	{"a request waits for no round if its timestamps are covered", realTime,
		edit{coreDir + "proof.go", "b.round = c.coverage.Next(", "b.round = c.coverage.For("}},
	{"an answer waits only for the round of its request's arrival", snapshots,
		edit{coreDir + "outbox.go", "c.proveMessage(b)", ""}},
	{"an answer's round need not cover its snapshot", snapshots,
		edit{coreDir + "proof.go", "latest := b.date(new(shardwire.Done))", "var latest timestamp.Timestamp"}},
	{"an answer's round need not cover the commits that it shows", snapshots,
		edit{ledgerDir + "shown.go", "if e.Participant &&", "if false &&"}},
	{"an error's round need not cover the commits that it shows", terms,
		edit{ledgerDir + "shown.go", "x.sight == nil ||", "x.sight != nil &&"}},
	{"a round covers ticks that were heard after it began", snapshots,
		edit{"confirm/coverage.go", "last >= 0 && c.pending[last].round == round:", "last >= 0:"}},
	{"a failure that waits for no round gives a snapshot", terms,
		edit{coreDir + "proof.go", "b.dateUnproved(done)", "b.date(done)"}},
	{"a failure hides that its branch has moved the snapshot", snapshots,
		edit{coreDir + "outbox.go", "case b.showsNoData() && !b.givesSnapshot():", "case b.showsNoData():"}},
	{"a transaction that only locks succeeds without a word from its shards", lockRule,
		edit{attemptDir + "finish.go", "a.confirm(s, timestamp.Timestamp{})", "_ = s"}},
	{"an error that has run ahead of a lock is shown", lockRule,
		edit{attemptDir + "overtaking.go", "return failed &&", "return false && failed &&"}},
	{"a write that has run ahead of a lock is shown unconfirmed", lockRule,
		edit{attemptDir + "vouch.go", "if c.metHolder &&", "if false &&"}},
	{"a primary that has promised a later term goes on answering", realTime,
		edit{coreDir + "outbox.go", "case !c.config.Leased():", "case false:"}},
	{"a beat needs no witness", ticks,
		edit{beatDir + "asker.go", `(strings.Count(h.Members, ",")+1)/2+1`, `min(1, 1+strings.Count(h.Members, ","))`}},
	{"the holder witnesses itself", ticks,
		edit{beatDir + "asker.go", "&& w.Node != h.Node ", ""}},
	{"a witness counts before it is informed", realTime,
		edit{beatDir + "messages.go", "return a.Informed &&", "return"}},
	{"a witness's answer to an earlier beat counts", ticks,
		edit{beatDir + "asker.go", "&& w.Serial >= serial ", ""}},
	{"the oracle does not note a start", realTime,
		edit{beatDir + "lease.go", "t.started = next", ""}},
	{"a new oracle takes it that no term has started", realTime,
		edit{beatDir + "lease.go", "started: first, ", ""}},
	{"a term starts at a tick from before its election", realTime,
		edit{"../test/simulation/node_test.go", "w.newBeater(&n.process).askTick(true, n.start)", "n.start(timestamp.Timestamp{Tick: w.lastTick + 1})"}},
	{"a start asks for no round", realTime,
		edit{"confirm/coverage.go", "if c.covered >= b.Started {", "if c.covered > 0 {"}},
	{"a round that is open covers a later start", realTime,
		edit{"confirm/coverage.go", "p.tick >= b.Started {", "true {"}},
	{"a beat that is under way will do", realTime,
		edit{proofDir + "keeper.go", "k.serial >= c.serial &&", "k.serial+1 >= c.serial &&"}},
	{"a beat that tells of a start will do", realTime,
		edit{proofDir + "keeper.go", " && k.started <= c.started", ""}},
	{"a round that has left stands for later answers", realTime,
		edit{proofDir + "keeper.go", "if !r.sent {", "if true {"}},
	{"a round that fails will do", realTime,
		edit{proofDir + "keeper.go", "s.fail(err)", ""}},
	{"a request does not tell of the last start", realTime,
		edit{proofDir + "stream.go", "r.Beat = k.known", ""}},
	{"an answer carries no beat", thrift,
		edit{proofDir + "stream.go", "k.known.Raise(beat)", "_ = beat"}},
	{"a decision carries no beat", thrift,
		edit{proofDir + "stream.go", "m.Beat = k.known", ""}},
	{"rows wait for no beat", realTime,
		edit{proofDir + "stream.go", "s.keeper, kind == shardwire.KindRows", "s.keeper, false"}},
	{"an error waits for no beat", realTime,
		edit{coreDir + "proof.go", "!proved || b.entry", "b.failure != nil || b.entry"}},
	{"a branch is confirmed ahead of its beat", lockRule,
		edit{coreDir + "proof.go", "!proved || b.entry", "!proved || b.Request.Flags.Has(shardwire.Confirm) || b.entry"}},
	{"a shard moves a snapshot unchecked", snapshots,
		edit{ledgerDir + "see.go", "switch v := l.Check(s, s.goal); {", "switch v := Go; {"}},
	{"a gateway moves a snapshot unchecked", snapshots,
		edit{attemptDir + "view.go", "range v.shards() {", "range v.shards()[:0] {"}},
	{"a gateway forgets the floor that a lock has raised", lockRule,
		edit{attemptDir + "view.go", "v.floor = timestamp.Max(v.floor, done.Floor)", ""}},
	{"a read does not wait for an acknowledged commit", realTime,
		edit{ledgerDir + "see.go", "|| follows && s.floats())", ")"}},
	{"a gate holds nothing back", snapshots,
		edit{ledgerDir + "gate.go", "return g.upTo.Less(e.At) &&", "return false &&"}},
	{"a function's later queries see commits in PostgreSQL's order", snapshots,
		edit{coreDir + "holds.go", "case b.sight.Roves():", "case false:"}},
	{"a function that only reads is taken to keep one snapshot", snapshots,
		edit{"shardwire/request.go", "s.Effect == RunsCode || !s.Access.NoCode()", "s.Effect == RunsCode"}},
	{"a function's rows leave before its locks are known", lockRule,
		edit{attemptDir + "vouch.go", "return s.HidesLocks() && !s.Blind()", "return false"}},
	{"statements run on before the locks ahead of them are known", lockRule,
		edit{coreDir + "statements.go", "return max(i, hider+1)", "break"}},
	{"a commit forgets the tables that it has read", lockRule,
		edit{attemptDir + "tablelocks.go", "	a.noteReads(c, done, read)\n", ""}},
	{"a statement that matched no row holds nothing", lockRule,
		edit{attemptDir + "tablelocks.go", "|| !s.Changes() || done.HasXid:", "|| true:"}},
	{"a locker need not see the holders that an announcement finds", lockRule,
		edit{coreDir + "tablelocks.go", "b.Done.Floor = last", "_ = last"}},
	{"a table's lock counts only until it is announced", lockRule,
		edit{attemptDir + "tablelocks.go", "|| l.Mode == shardwire.AccessExclusive && !l.unannounced()", ""}},
	{"a new primary takes it that no table was ever locked", lockRule,
		edit{ledgerDir + "ledger.go", ", forgotten: start}", "}"}},
	{"commits take no real locks beside code that may lock", lockRule,
		edit{coreDir + "hiddenlocks.go", "job.Relock = append(job.Relock, l.Table)", ""}},
	{"code does not wait for commits that have no real locks", lockRule,
		edit{coreDir + "hiddenlocks.go", "c.hidden.unlocked == 0 {", "true {"}},
	{"a vote is not checked for a lock that was announced meanwhile", lockRule,
		edit{coreDir + "tablelocks.go", "if r.TableLocks == nil {", "if b.locks.cleared {"}},
	{"an import shows later commits", snapshots,
		edit{"shard/snapshot/history.go", "view.Hide(h.commits[i].xid)", ""}},
	{"an import takes running transactions as finished", builtSnapshot,
		edit{"shard/snapshot/mark.go", "return xid < m.xmax && !running", "return xid < m.xmax || running"}},
	{"a lost branch is replaced without its effects", atomicity,
		edit{attemptDir + "stream.go", "if !s.mayHold() && !s.held {", "if !s.held {"}},
	{"a rerun on a shard skips the statements that it has undone", protocol,
		edit{coreDir + "results.go", "b.next, b.began, b.savepoint, b.missed, b.DropsRows = 0,", "b.next, b.began, b.savepoint, b.missed, b.DropsRows = b.end,"}},
	{"an exposed attempt is replayed", replays,
		edit{attemptDir + "retry.go", "|| a.commit.doubt != nil || !a.env.Replayable()", "|| a.commit.doubt != nil"}},
	{"a home commits an attempt that it has given up", atomicity,
		edit{ledgerDir + "home.go", "ok && a.N <= last.N {", "ok && a.N < last.N {"}},
	{"a commit whose answer is lost counts as aborted", durability,
		edit{"gateway/txn/commit/coordinator.go", "case c.phase == committing && failure == shardwire.Unknown:", "case false:"}},
	{"one fence makes a lookup say aborted", lookups,
		edit{"gateway/shards/outcome.go", "case t.fenced == shards:", "case t.fenced > 0:"}},
	{"a foreign key does not wait for its parent's commit", realTime,
		edit{ledgerDir + "see.go", "|| s.refersTo(e) ||", "||"}},
	{"a foreign key misses a parent that an import lacks", realTime,
		edit{coreDir + "branch.go", "f.Err.Code == foreignKeyViolation &&", "false &&"}},
	{"a change of the schema that a statement has waited for goes unnoticed", schemas,
		edit{coreDir + "schema.go", "outputs:\n\t\treturn c.outlives(r)", "outputs:\n\t\treturn true"}},
	{"a statement of several parts passes over any change of the schema", schemas,
		edit{coreDir + "schema.go", "return missed &&", "return false && missed &&"}},
	{"locks that were lost still count as unchanged rows", snapshots,
		edit{attemptDir + "confirm.go", "case !s.holds || !s.sure.Less(upTo):", "case true:"}},
	{"a branch is confirmed without a word from its backend", snapshots,
		edit{coreDir + "branch.go", "case r.Flags.Has(shardwire.Confirm) && b.txn.open:", "case false:"}},
	{"a shard does not tell that a row has changed lately", snapshots,
		edit{ledgerDir + "recheck.go", "return !s.Sure.IsZero() &&", "return false &&"}},
	{"a commit travels with a statement that may need a snapshot", solitude,
		edit{attemptDir + "fuse.go", "r.wave.sight == unneeded && !a.mayGamble()", "false"}},
	{"a hold outlasts its statement's wait for a lock", promptness,
		edit{coreDir + "holds.go", "if seen.Blocked && !b.Request.Flags.Has(shardwire.KeepsHold) {", "if false {"}},
	{"probes are not passed on", progress,
		edit{attemptDir + "probe.go", "s.port.Send(p)", ""}},
	{"a commit in an epoch is answered before it is flushed", durability,
		edit{coreDir + "finish.go", "c.Counts.Commits++", "if b.Job.Unflushed { c.want(result.LSN); result.LSN = 0 }"}},
	{"a prepare waits for an epoch that nobody has planned", progress,
		edit{coreDir + "epochs.go", "c.planEpoch(c.epochs.length)", ""}},
	{"nobody asks the standby for the WAL of a quiet epoch", progress,
		edit{coreDir + "epochs.go", "if e.flying == 0 || overdue {", "if overdue {"}},
	{"a serializable commit is not certified", serial,
		edit{attemptDir + "certify.go", "return a.options.Serializable && len(", "return false && len("}},
	{"a write in a savepoint is certified without a snapshot", solitude,
		edit{attemptDir + "view.go", " && !a.mayUndo(r)", ""}},
	{"a serializable commit leaves with statements that read", serial,
		edit{attemptDir + "certify.go", "(w.sight == shared || len(", "(false || len("}},
	{"a home commits later than its reads were certified for", serial,
		edit{ledgerDir + "certify.go", "intent.At = at", "intent.At = l.advance()"}},
	{"certifying ignores pending commits", serial,
		edit{ledgerDir + "certify.go", "return e.Attempt != own", "return false"}},
	{"a home commits at a timestamp that readers have passed", snapshots,
		edit{coreDir + "certify.go", "at.Less(b.intent.At)", "false"}},
	{"a home says that it is undecided, and keeps its timestamp", snapshots,
		edit{ledgerDir + "home.go", "l.Push(e)", ""}},
}

// needDirection names the bugs for which random schedules are too rare. Those must find all the others.
var needDirection = []string{
	"a round counts for a request that came after it began",
	"an answer waits only for the round of its request's arrival",
	"an answer's round need not cover its snapshot",
	"an answer's round need not cover the commits that it shows",
	"an error's round need not cover the commits that it shows",
	"a round covers ticks that were heard after it began",
	"a failure that waits for no round gives a snapshot",
	"a failure hides that its branch has moved the snapshot",
	"a witness counts before it is informed",
	"a new oracle takes it that no term has started",
	"a round that is open covers a later start",
	"a round that has left stands for later answers",
	"a request does not tell of the last start",
	"a beat that is under way will do",
	"a beat that tells of a start will do",
	"a round that fails will do",
	"rows wait for no beat",
	"an error waits for no beat",
	"a branch is confirmed ahead of its beat",
	"an error that has run ahead of a lock is shown",
	"a write that has run ahead of a lock is shown unconfirmed",
	"a transaction that only locks succeeds without a word from its shards",
	"a new primary takes it that no table was ever locked",
	"code does not wait for commits that have no real locks",
	"a READ COMMITTED statement is spared its beat",
	"a first statement is spared its beat",
	"a beat serves the session's next transaction too",
	"a round on one shard stands for a beat",
	"a beat that has not come back dates a transaction",
	"only an answer's last statements count for its date",
}

// source returns the file's path, and its text with the edit.
func (e edit) source(t *testing.T) (path, text string) {
	path, err := filepath.Abs("../../internal/" + e.file)
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(path)
	if err != nil || strings.Count(string(source), e.old) != 1 {
		t.Fatalf("%s no longer has %q just once, so make this edit anew (%v)", e.file, e.old, err)
	}
	return path, strings.Replace(string(source), e.old, e.new, 1)
}

// simulate runs schedules with the edit, which the go command sees through an overlay.
func (e edit) simulate(t *testing.T, tests string, flags ...string) (output string, err error) {
	path, text := e.source(t)
	dir := t.TempDir()
	changed, overlay := filepath.Join(dir, "changed.go"), filepath.Join(dir, "overlay.json")
	mapping, _ := json.Marshal(map[string]any{"Replace": map[string]string{path: changed}})
	if err := errors.Join(os.WriteFile(overlay, mapping, 0o644), os.WriteFile(changed, []byte(text), 0o644)); err != nil {
		t.Fatal(err)
	}
	args := append([]string{"test", "-overlay", overlay, "-vet=off", "-count=1", ".", "-run", tests}, flags...)
	out, err := exec.Command("go", args...).CombinedOutput()
	return string(out), err
}

//test:planted
func TestPlantedBugsAreCaught(t *testing.T) {
	for i, bug := range slices.Concat(plantedBugs, datedBugs) {
		t.Run(bug.name, func(t *testing.T) {
			if bug.source(t); testing.Short() || i >= alwaysPlanted && !*long {
				t.Skip("it still applies, and runs with -long")
			}
			tests := "TestSchedules"
			if slices.Contains(needDirection, bug.name) {
				tests = "TestDirectedSchedules"
			}
			bug.wantCaught(t, tests)
		})
	}
}

func (bug plantedBug) wantCaught(t *testing.T, tests string) {
	output, _ := bug.simulate(t, tests, "-schedules", "50000", "-until", string(bug.caughtBy))
	for line := range strings.Lines(output) {
		if strings.Contains(line, " breaks "+string(bug.caughtBy)+":") {
			t.Log(strings.TrimSpace(line))
			return
		}
	}
	t.Errorf("the check of %s found nothing:\n%s", bug.caughtBy, output)
}

var shortLog = edit{ledgerDir + "log.go", "const recentCommits = 2048", "const recentCommits = 2"}

// No schedule has enough commits to fill the ledger's list of recent ones, after which it goes by its index.
//
//test:search
func TestALedgerThatForgetsKeepsEveryPromise(t *testing.T) {
	if shortLog.source(t); !*long {
		t.Skip("runs with -long")
	}
	if output, err := shortLog.simulate(t, "(Schedules|Additions)Keep", "-schedules", flag.Lookup("schedules").Value.String()); err != nil {
		t.Error(output)
	}
}
