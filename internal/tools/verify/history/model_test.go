package history

import (
	"math/rand/v2"
	"slices"
	"time"
)

// bug is a mistake that the model database makes now and then.
type bug string

const (
	noBug bug = "none"

	forgetsCommit        bug = "forgets an acknowledged commit"
	commitsOneShard      bug = "commits on only one shard"
	commitsAfterError    bug = "commits and reports an error"
	readsUncommitted     bug = "shows uncommitted writes"
	hidesOwnWrite        bug = "hides a transaction's own write"
	sumsShardByShard     bug = "sums each shard at its own moment"
	snapshotsOnArrival   bug = "takes a new snapshot on each shard"
	overwritesNewer      bug = "lets a write replace a version that its snapshot lacks"
	servesOldSnapshots   bug = "starts a transaction on an old snapshot"
	readsOldStandby      bug = "answers a lone read from a copy that lags"
	revealsShardByShard  bug = "shows a commit on one shard before another"
	replaysAfterExposure bug = "replays a transaction whose results have left"
	appliesTwice         bug = "replays a transaction that had committed"
	repeatsRow           bug = "sends a row twice"
	endsStreamEarly      bug = "ends a broken stream as if it were complete"
	neverRetries         bug = "sends 40001 before any result"
	guessesAborted       bug = "answers aborted without a fence"
	guessesCommitted     bug = "answers committed for what was only prepared"
	skipsAnID            bug = "skips an id"
	keepsLocks           bug = "keeps locks after their transaction has ended"
	dropsClient          bug = "drops a client when a shard fails"
	hangs                bug = "answers after a minute"
	leaksDeadlock        bug = "passes on 40P01"
	skipsACopy           bug = "leaves a write out of one copy"
	altersOneShard       bug = "shows a new schema on only some shards"
	keepsFailedSchema    bug = "keeps the schema of a transaction that failed"
	servesOldSchema      bug = "reads with a schema that was replaced"
	doubtsTooSoon        bug = "sends 08007 without waiting for the home"
	doubtsForNothing     bug = "sends 08007 though nothing failed"
	refusesLate          bug = "sends 53300 in the middle of a transaction"
	missesLastHolder     bug = "counts under a lock without its last holder's row"
	countsUncommitted    bug = "counts a row that never commits"
	drawsAgain           bug = "gives a committed value again"
	leavesOrphan         bug = "leaves an orphan"
	dropsAddition        bug = "commits without an addition"
	drawsFromCache       bug = "gives values out of order"
	dropsNotification    bug = "drops a notification"
	notifiesTwice        bug = "delivers a notification twice"
	notifiesOutOfOrder   bug = "delivers notifications out of order"
	notifiesOfFailure    bug = "delivers the notification of a transaction that failed"
	allowsSkew           bug = "lets a serializable transaction miss an earlier one's row"
	feedDrops            bug = "leaves a transaction out of the feed"
	feedSplits           bug = "gives a transaction to the feed in parts"
	feedReorders         bug = "gives the feed a transaction before an unrelated earlier one"
	leavesPrepared       bug = "leaves a transaction prepared"
	criesWolf            bug = "calls a sound member damaged"
)

const modelCells = 6 // each on a shard of its own

// model is a database with snapshot isolation in one process. Its clients take
// turns statement by statement, in an order that the seed decides.
type model struct {
	History
	random *rand.Rand
	bug    bug
	now    Time
	// commitTimes has, for each cell, when each of its versions was committed.
	commitTimes [modelCells][]Time
	// pending has each cell's uncommitted writer.
	pending [modelCells]*modelTxn
	// schemas has the transactions that changed the schema, in order.
	schemas []int64
	// sold counts the tickets of the only stall, and drawn is the sequence's last value.
	sold, drawn int64
	heard       []Heard
}

type modelTxn struct {
	*Txn
	snapshot Time
	reads    []int64
	written  int
}

func runModel(seed uint64, planted bug) *History {
	m := &model{History: History{Final: map[int64][]int64{}, FirstUnpublished: modelCells}, random: rand.New(rand.NewPCG(seed, 0)), bug: planted, schemas: []int64{0}}
	var clients [4]*modelTxn
	for step := 0; step < 3000 || slices.ContainsFunc(clients[:], func(t *modelTxn) bool { return t != nil }); step++ {
		m.now += 10 * time.Microsecond
		switch t := &clients[m.random.IntN(len(clients))]; {
		case *t != nil && !m.step(*t):
			*t = nil
		case *t == nil && step < 3000:
			*t = m.begin()
		}
	}
	m.now += time.Hour // past every fault
	holder := &Txn{N: int64(len(m.Txns) + 1), Start: m.now, LastSent: m.now, End: m.now, Misnumbered: planted == skipsAnID}
	next := &Txn{N: holder.N + 1, Relocks: holder.N, Start: m.now, LastSent: m.now, End: m.now}
	if m.Txns = append(m.Txns, holder, next); planted == keepsLocks {
		next.Outcome, next.Code = Aborted, "55P03"
	}
	if planted == criesWolf {
		m.FalseAlarms = []string{"shard-0-a is damaged"}
	}
	if planted == leavesPrepared {
		m.Stuck = []string{"1 transaction stayed prepared"}
	}
	m.Listeners = []Listener{{Heard: m.heard, Finished: true}}
	m.Copies = []map[int64][]int64{{0: m.Final[0]}, {0: m.Final[0]}}
	if planted == skipsACopy {
		m.Copies[1][0] = m.Final[0][1:]
	}
	return &m.History
}

func (m *model) slips(b bug) bool { return m.bug == b && m.random.IntN(4) == 0 }

func (m *model) someCells(n int) (keys []int64) {
	for _, key := range m.random.Perm(modelCells)[:n] {
		keys = append(keys, int64(key))
	}
	return keys
}

func (m *model) begin() *modelTxn {
	t := &modelTxn{Txn: &Txn{N: int64(len(m.Txns) + 1), Start: m.now, PerStatement: m.random.IntN(3) == 0}, snapshot: m.now}
	if t.reads = m.someCells(m.random.IntN(4)); m.random.IntN(2) == 0 {
		t.Keys = m.someCells(2)
	}
	if m.slips(servesOldSnapshots) {
		t.snapshot -= time.Millisecond
	}
	m.Txns = append(m.Txns, t.Txn)
	return t
}

func (m *model) at(key int64, snapshot Time) Cell {
	version, _ := slices.BinarySearch(m.commitTimes[key], snapshot)
	cell := Cell{Key: key, Version: int32(version)}
	if version > 0 {
		cell.Writer = int32(m.Final[key][version-1])
	}
	return cell
}

// step runs the transaction's next statement, and reports whether it has more.
func (m *model) step(t *modelTxn) bool {
	t.LastSent, t.End = m.now, m.now+time.Microsecond
	if t.PerStatement || m.slips(snapshotsOnArrival) {
		t.snapshot = m.now
	}
	s := Statement{Sent: t.LastSent, Answered: t.End, Rows: 1, Expected: 1, Complete: true}
	switch {
	case t.written < len(t.Keys) && (len(t.reads) == 0 || m.random.IntN(2) == 0):
		key := t.Keys[t.written]
		latest := m.at(key, never)
		if m.pending[key] != nil || latest != m.at(key, t.snapshot) && !m.slips(overwritesNewer) {
			return m.conflict(t)
		}
		m.pending[key], t.written = t, t.written+1
		s.Write, s.Cells = true, []Cell{{key, latest.Version + 1, int32(t.N)}}
	case len(t.reads) > 0:
		s.Cells, t.reads = []Cell{m.read(t, t.reads[0])}, t.reads[1:]
	case len(t.Statements) == 0:
		m.export(&s)
	default:
		return m.commit(t)
	}
	t.Statements = append(t.Statements, s)
	return true
}

func (m *model) read(t *modelTxn, key int64) Cell {
	if writer := m.pending[key]; writer == t && !m.slips(hidesOwnWrite) || writer != nil && m.slips(readsUncommitted) {
		return Cell{key, m.at(key, never).Version + 1, int32(writer.N)}
	}
	if t.PerStatement && len(t.Statements) == 0 && m.slips(readsOldStandby) {
		return m.at(key, t.snapshot-time.Millisecond)
	}
	return m.at(key, t.snapshot)
}

func (m *model) export(s *Statement) {
	s.Rows, s.Expected = 5000, 5000
	switch {
	case m.slips(sumsShardByShard):
		s.Sum = 17
	case m.bug != sumsShardByShard && m.random.IntN(2) == 0:
		s.Marks = m.schemas[len(m.schemas)-1:]
		if older := m.schemas[max(len(m.schemas)-2, 0):]; m.slips(altersOneShard) {
			s.Marks = older
		} else if m.slips(servesOldSchema) {
			s.Marks = older[:1]
		}
	case m.slips(repeatsRow):
		s.Repeated = 1
	case m.slips(endsStreamEarly):
		s.Rows--
	}
}

func (m *model) release(t *modelTxn) {
	for _, key := range t.Keys[:t.written] {
		m.pending[key] = nil
	}
}

func (m *model) conflict(t *modelTxn) bool {
	if len(t.Statements) == 0 && !m.slips(neverRetries) {
		t.snapshot = m.now + time.Microsecond
		return true
	}
	m.release(t)
	t.Outcome, t.Code, t.Error = Aborted, "40001", "restart transaction: conflict"
	switch {
	case m.slips(keepsFailedSchema):
		t.Alters, m.schemas = true, append(m.schemas, t.N)
	case m.slips(notifiesOfFailure):
		t.Notifies, m.heard = true, append(m.heard, Heard{t.N, t.End})
	case m.slips(leaksDeadlock):
		t.Code = "40P01"
	case m.slips(refusesLate):
		t.Code = "53300"
	case m.slips(hangs):
		t.End += time.Minute
	case m.slips(dropsClient):
		t.Code = LostConnection
	case m.slips(guessesCommitted):
		m.Lookups = append(m.Lookups, Lookup{Txn: t.N, Asked: t.End, Answered: t.End, Answer: string(Committed)})
	}
	return false
}

func (m *model) commit(t *modelTxn) bool {
	m.release(t)
	t.Outcome = Committed
	if len(t.Keys) == 0 || m.slips(forgetsCommit) {
		return false
	}
	for i, key := range t.Keys {
		visible := m.now
		if i > 0 && m.slips(commitsOneShard) {
			t.Outcome = Unknown
			break
		}
		if i > 0 && m.slips(revealsShardByShard) {
			visible += 200 * time.Microsecond
			t.End = visible
		}
		m.Final[key], m.commitTimes[key] = append(m.Final[key], t.N), append(m.commitTimes[key], visible)
		if m.slips(appliesTwice) {
			m.Final[key], m.commitTimes[key] = append(m.Final[key], t.N), append(m.commitTimes[key], visible)
		}
	}
	if t.N > m.schemas[len(m.schemas)-1] && m.random.IntN(4) == 0 {
		t.Alters, m.schemas = true, append(m.schemas, t.N)
	}
	m.sell(t)
	m.draw(t)
	m.notify(t)
	m.publish(t)
	m.report(t)
	return false
}

func (m *model) sell(t *modelTxn) {
	t.Sale = &Sale{Counted: m.sold, Serializable: m.bug == allowsSkew || m.bug == noBug && t.N%2 == 0}
	if m.slips(missesLastHolder) || m.slips(allowsSkew) {
		t.Sale.Counted--
	} else if m.bug == countsUncommitted {
		t.Sale.Counted++
	}
	m.sold++
}

func (m *model) draw(t *modelTxn) {
	if !m.slips(drawsAgain) {
		m.drawn += 2
	}
	s := Statement{Sent: t.LastSent, Answered: t.End, Rows: 1, Expected: 1, Complete: true, Drawn: m.drawn}
	if m.slips(drawsFromCache) {
		s.Drawn -= 3
	}
	if s.Breaches = new(int64); m.bug == leavesOrphan {
		*s.Breaches = 1
	}
	if s.Surplus = new(int64); m.bug == dropsAddition {
		*s.Surplus = -5
	}
	t.Statements = append(t.Statements, s)
}

func (m *model) publish(t *modelTxn) {
	var cells []Cell
	for _, key := range t.Keys {
		cells = append(cells, Cell{key, int32(len(m.Final[key])), int32(t.N)})
	}
	last := len(m.Feed) - 1
	related := last < 0 || slices.ContainsFunc(m.Feed[last], func(c Cell) bool { return slices.Contains(t.Keys, c.Key) })
	switch {
	case m.slips(feedDrops):
	case len(cells) > 1 && m.slips(feedSplits):
		m.Feed = append(m.Feed, cells[:1], cells[1:])
	case !related && m.bug == feedReorders:
		m.Feed = slices.Insert(m.Feed, last, cells)
	default:
		m.Feed = append(m.Feed, cells)
	}
}

func (m *model) notify(t *modelTxn) {
	t.Notifies = true
	switch h := (Heard{t.N, t.End + time.Minute}); {
	case m.slips(dropsNotification):
	case m.slips(notifiesTwice):
		m.heard = append(m.heard, h, h)
	case m.slips(notifiesOutOfOrder):
		m.heard = slices.Insert(m.heard, max(len(m.heard)-1, 0), h)
	default:
		m.heard = append(m.heard, h)
	}
}

// report decides what the client of a commit hears.
func (m *model) report(t *modelTxn) {
	lookup := Lookup{Txn: t.N, Asked: t.End, Answered: t.End + time.Microsecond, Answer: string(Committed)}
	switch last := &t.Statements[len(t.Statements)-2]; { // the one before its draw
	case m.slips(commitsAfterError):
		t.Outcome, t.Code, t.Error = Aborted, "40001", "restart transaction: failover"
	case m.slips(replaysAfterExposure) && last.Write && last.Cells[0].Version > 1:
		last.Cells[0].Version-- // what an earlier attempt returned
	case m.random.IntN(10) == 0:
		if m.bug != doubtsForNothing {
			m.Faults = append(m.Faults, Fault{Kind: "kill-primary", Start: t.End, End: t.End})
		}
		if !m.slips(doubtsTooSoon) {
			t.End += retryTimeout
		}
		if t.Outcome, t.Code = Unknown, "08007"; m.slips(guessesAborted) {
			lookup.Answer = string(Aborted)
		}
		m.Lookups = append(m.Lookups, lookup)
	}
}
