package history

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// Check names one thing that must not happen.
type Check string

// The checks.
const (
	LostWrite       Check = "lost-write"
	FailedWrite     Check = "failed-write"
	DirtyRead       Check = "dirty-read"
	TornSum         Check = "torn-sum"
	Snapshot        Check = "snapshot"
	RealTime        Check = "real-time"
	StrictOrder     Check = "strict-order"
	Copies          Check = "copies"
	Schema          Check = "schema"
	Rows            Check = "rows"
	Replay          Check = "replay"
	NeedlessRestart Check = "needless-restart"
	WrongLookup     Check = "lookup"
	Locks           Check = "locks"
	LockRule        Check = "lock-rule"
	Keys            Check = "keys"
	Additions       Check = "additions"
	Sequence        Check = "sequence"
	Notifications   Check = "notifications"
	Feed            Check = "feed"
	Serial          Check = "serial"
	Dropped         Check = "connection"
	StrayError      Check = "errors"
	Recovery        Check = "recovery"
	FalseAlarm      Check = "false-alarm"
)

// Promises says what each check holds the cluster to.
var Promises = []struct {
	Check
	Text string
}{
	{LostWrite, "a transaction that took effect or was acknowledged is present on every shard"},
	{FailedWrite, "a transaction that was reported as failed changed nothing"},
	{DirtyRead, "reads see only committed versions, and the transaction's own"},
	{TornSum, "a sum over all shards sees no part of a transfer"},
	{Snapshot, "each snapshot is one moment of the whole cluster, and no update is lost"},
	{RealTime, "a snapshot holds whatever had been acknowledged or seen before it began"},
	{StrictOrder, "not promised: reads of one shard fit that same order in time"},
	{Copies, "the copies of a reference table end up equal"},
	{Schema, "a change of the schema is whole on every shard, together with its transaction's rows"},
	{Rows, "no row is repeated or skipped, and a result never ends well but short"},
	{Replay, "a write takes effect once, and as its client saw it"},
	{NeedlessRestart, "40001 comes only after a result, or after the time for silent retries"},
	{WrongLookup, "ids count up by one, and an outcome lookup is right and never changes"},
	{Locks, "a transaction's locks are gone when its client hears of its end"},
	{LockRule, "whoever takes a lock sees what its earlier holders committed"},
	{Keys, "no snapshot has a duplicate or an orphan across shards, and a lookup by a key finds its row"},
	{Additions, "an additive column holds each addition of the snapshot's commits once, and no other"},
	{Sequence, "a value drawn after another was acknowledged is the larger, and none is committed twice"},
	{Notifications, "a listener hears of each commit that notifies once, and in order"},
	{Feed, "the change feed has each commit whole and once, and every snapshot is a beginning of it"},
	{Serial, "of two serializable transactions that each miss the other's row, at most one commits"},
	{Dropped, "trouble elsewhere never drops or hangs a client's connection"},
	{StrayError, "clients get only the errors that they are told to expect"},
	{Recovery, "no node panics or stops unasked, and all of it recovers once the faults end"},
	{FalseAlarm, "no sound member is called damaged"},
}

// The limits of the retry boundary, at their defaults. The slack covers the gateway starting its clock a little later.
const (
	retryTimeout = 10*time.Second - 500*time.Millisecond
	readerFlush  = 500 * time.Millisecond
	lockPatience = time.Second // how long the reply to ROLLBACK waits for a shard
	hang         = 40 * time.Second
	never        = Time(math.MaxInt64)
)

// Violation is a broken promise, with the evidence.
type Violation struct {
	Check    Check  `json:"check"`
	Evidence string `json:"evidence"`
}

// Verdict is the result of all checks.
type Verdict struct {
	// Examined counts the things that each check looked at, and Broken those that failed it.
	Examined map[Check]int `json:"examined"`
	Broken   map[Check]int `json:"broken"`
	// Violations holds the first few of each check.
	Violations []Violation `json:"violations"`
}

const maxEvidence = 3

type checker struct {
	*History
	Verdict
	byNumber map[int64]*Txn
	lookups  map[int64][]Lookup
	// heard has when any listener first heard of a transaction.
	heard map[int64]Time
}

// Check checks the record against every promise.
func (h *History) Check() Verdict {
	c := &checker{
		History: h, Verdict: Verdict{Examined: map[Check]int{}, Broken: map[Check]int{}},
		byNumber: make(map[int64]*Txn, len(h.Txns)), lookups: map[int64][]Lookup{}, heard: firstHeard(h.Listeners),
	}
	generations := map[int64][]*Txn{}
	for _, t := range h.Txns {
		c.byNumber[t.N] = t
		generations[t.Generation] = append(generations[t.Generation], t)
	}
	for _, lookup := range h.Lookups {
		c.lookups[lookup.Txn] = append(c.lookups[lookup.Txn], lookup)
	}
	c.checkFinalLists()
	c.checkCopies()
	c.checkSchema()
	c.checkSales()
	c.checkKeys()
	c.checkAdditions()
	c.checkSequence()
	c.checkListeners()
	c.checkFeed()
	for _, generation := range slices.Sorted(maps.Keys(generations)) {
		for _, t := range generations[generation] {
			c.checkWrites(t)
			c.checkLookups(t)
			c.checkStatements(t)
			c.checkEnding(t)
		}
		c.checkOrder(generations[generation])
	}
	for _, r := range h.Restores {
		c.checkRestore(r)
	}
	c.Examined[Recovery] = len(h.Faults) + 1
	for _, problem := range slices.Concat(h.Crashes, h.Stuck) {
		c.broke(Recovery, nil, "%s", problem)
	}
	c.Examined[FalseAlarm] = len(h.Faults)
	for _, alarm := range h.FalseAlarms {
		c.broke(FalseAlarm, nil, "%s", alarm)
	}
	return c.Verdict
}

// broke records a violation, and names the faults that were under way during t.
func (c *checker) broke(check Check, t *Txn, format string, args ...any) {
	if c.Broken[check]++; c.Broken[check] > maxEvidence {
		return
	}
	evidence := fmt.Sprintf(format, args...)
	for _, fault := range c.faultsDuring(t) {
		evidence += "\n  during " + fault.String()
	}
	c.Violations = append(c.Violations, Violation{check, evidence})
}

func (c *checker) faultsDuring(t *Txn) (faults []Fault) {
	for _, fault := range c.Faults {
		if t != nil && fault.Start <= t.End && t.Start <= fault.End {
			faults = append(faults, fault)
		}
	}
	return faults
}

// writer returns who made a version in the end, or 0 if nobody did.
func (c *checker) writer(key int64, version int32) int64 {
	if list := c.Final[key]; version >= 1 && int(version) <= len(list) {
		return list[version-1]
	}
	return 0
}

func (c *checker) tookEffect(t *Txn) bool {
	return slices.ContainsFunc(t.Keys, func(key int64) bool { return slices.Contains(c.Final[key], t.N) })
}

func (c *checker) checkFinalLists() {
	for _, key := range slices.Sorted(maps.Keys(c.Final)) {
		seen := map[int64]bool{}
		for _, n := range c.Final[key] {
			c.Examined[Replay]++
			switch t := c.byNumber[n]; {
			case t == nil || !slices.Contains(t.Keys, key):
				c.broke(FailedWrite, t, "cell %d holds a write by T%d, which sent none or took it back", key, n)
			case seen[n]:
				c.broke(Replay, t, "%v wrote cell %d twice", t, key)
			}
			seen[n] = true
		}
	}
}

func (c *checker) checkWrites(t *Txn) {
	if len(t.Keys) == 0 {
		return
	}
	tookEffect := c.tookEffect(t)
	if t.Outcome == Aborted {
		if c.Examined[FailedWrite]++; tookEffect {
			c.broke(FailedWrite, t, "%v took effect", t)
		}
	}
	if t.Outcome != Committed && !tookEffect {
		return
	}
	c.Examined[LostWrite]++
	for _, key := range t.Keys {
		if !slices.Contains(c.Final[key], t.N) {
			c.broke(LostWrite, t, "%v wrote cells %v, and is missing from cell %d", t, t.Keys, key)
			return
		}
	}
	for _, s := range t.Statements {
		for _, cell := range s.Cells {
			if s.Write && c.writer(cell.Key, cell.Version) != t.N {
				c.broke(Replay, t, "%v was told that it made version %d of cell %d, and made version %d",
					t, cell.Version, cell.Key, slices.Index(c.Final[cell.Key], t.N)+1)
			}
		}
	}
}

func (c *checker) checkLookups(t *Txn) {
	if t.Misnumbered {
		c.broke(WrongLookup, t, "%v was not followed by the next id", t)
	}
	truth := string(Aborted)
	if c.tookEffect(t) {
		truth = string(Committed)
	}
	for _, lookup := range c.lookups[t.N] {
		c.Examined[WrongLookup]++
		if lookup.Answer != truth {
			c.broke(WrongLookup, t, "%v %s, and a lookup from %s to %s said %q %s",
				t, truth, seconds(lookup.Asked), seconds(lookup.Answered), lookup.Answer, lookup.Error)
		}
	}
}

func (c *checker) checkStatements(t *Txn) {
	own := map[int64]int32{}
	for _, s := range t.Statements {
		c.Examined[Rows]++
		if s.Repeated > 0 || s.Misplaced > 0 || s.Rows > s.Expected || s.Complete && s.Rows < s.Expected {
			c.broke(Rows, t, "%v got %d of %d rows, %d of them repeated and %d misplaced", t, s.Rows, s.Expected, s.Repeated, s.Misplaced)
		} else if s.Complete && !s.Write && s.Expected > 1 && s.Marks == nil && !s.OneShard {
			if c.Examined[TornSum]++; s.Sum != 0 {
				c.broke(TornSum, t, "%v summed the balances to %d", t, s.Sum)
			}
		}
		for _, cell := range s.Cells {
			if s.Write {
				own[cell.Key] = cell.Version
			}
			c.checkCell(t, cell, s.Write, own[cell.Key])
		}
	}
}

func (c *checker) checkCell(t *Txn, cell Cell, written bool, ownVersion int32) {
	c.Examined[DirtyRead]++
	switch final := len(c.Final[cell.Key]); {
	case written:
		if int(cell.Version)-1 > final {
			c.broke(DirtyRead, t, "%v wrote on top of version %d of cell %d, which ended at version %d", t, cell.Version-1, cell.Key, final)
		}
	case ownVersion != 0:
		if cell.Version != ownVersion || int64(cell.Writer) != t.N {
			c.broke(DirtyRead, t, "%v made version %d of cell %d, then read version %d, by T%d", t, ownVersion, cell.Key, cell.Version, cell.Writer)
		}
	case int64(cell.Writer) != c.writer(cell.Key, cell.Version) || int(cell.Version) > final:
		c.broke(DirtyRead, t, "%v read version %d of cell %d as made by %v, which it was not in the end", t, cell.Version, cell.Key, c.byNumber[int64(cell.Writer)])
	}
}

func (c *checker) checkEnding(t *Txn) {
	c.Examined[StrayError]++
	c.Examined[Dropped]++
	// Otherwise a hang would pass for a fault that struck its gateway in the meantime.
	if t.End-t.LastSent > hang && !c.OutsideFaults {
		c.broke(Dropped, t, "%v waited %v for a reply", t, (t.End - t.LastSent).Round(time.Second))
	}
	if t.Relocks != 0 {
		if c.Examined[Locks]++; t.Code == "55P03" {
			c.checkLocks(t, c.byNumber[t.Relocks])
			return
		}
	}
	switch t.Code {
	case "", t.MayViolate:
	case "53300":
		if slices.ContainsFunc(t.Statements, func(s Statement) bool { return s.Rows > 0 }) {
			c.broke(StrayError, t, "%v was refused after it had started", t)
		}
	case "08007":
		if len(c.faultsDuring(t)) == 0 && !c.OutsideFaults || !strings.Contains(t.Error, t.ID[strings.IndexByte(t.ID, '-')+1:]) {
			c.broke(StrayError, t, "%v was left in doubt with no fault under way, or without its id", t)
		} else if t.End-t.Start < retryTimeout {
			c.broke(StrayError, t, "%v was left in doubt before the time to settle it had passed", t)
		}
	case "40001":
		c.checkRestart(t)
	case LostConnection:
		struck := slices.ContainsFunc(c.Faults, func(f Fault) bool {
			// A session may have been idle during the fault, and only find out later.
			const idle = 5 * time.Second
			return slices.Contains(f.Gateways, t.Gateway) && f.Start <= t.End && t.Start <= f.End+idle
		})
		if !struck && !c.OutsideFaults {
			c.broke(Dropped, t, "%v lost its connection to a healthy gateway", t)
		}
	case "53100": // PostgreSQL's own error for a full disk
		if len(c.faultsDuring(t)) == 0 && !c.OutsideFaults {
			c.broke(StrayError, t, "%v", t)
		}
	default:
		c.broke(StrayError, t, "%v", t)
	}
}

// checkLocks excuses a lock that outlasted its transaction only if a shard failed or was slow.
func (c *checker) checkLocks(t, holder *Txn) {
	if holder != nil && holder.Code == "" && len(c.faultsDuring(holder))+len(c.faultsDuring(t)) == 0 &&
		!c.OutsideFaults && t.End-holder.LastSent < lockPatience {
		c.broke(Locks, t, "%v met the locks of %v", t, holder)
	}
}

func (c *checker) checkRestart(t *Txn) {
	if !strings.HasPrefix(t.Error, "restart transaction:") {
		c.broke(StrayError, t, "%v", t)
	}
	c.Examined[NeedlessRestart]++
	exposed := slices.ContainsFunc(t.Statements, func(s Statement) bool {
		// Within the batch that failed, only the rows of a large result or of a slow reader may leave early.
		return s.Sent < t.LastSent || s.Large || !s.Complete && s.Rows > 0 && s.Expected > 1000 || t.End-t.LastSent >= readerFlush && !t.Statements[0].Write
	})
	fenced := slices.ContainsFunc(c.lookups[t.N], func(l Lookup) bool { return l.Asked <= t.End })
	if !exposed && !fenced && t.End-t.Start < retryTimeout {
		c.broke(NeedlessRestart, t, "%v had been sent no result, and was not retried", t)
	}
}
