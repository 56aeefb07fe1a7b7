package clients

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
)

const (
	maxSpan      = 8
	maxRuns      = 8
	unaskedEvery = 32
	// In one generation of hotEvery all clients fight over a few cells.
	hotEvery = 5
	// homeEvery is how often a client goes back to its own gateway, so that one that was restarted gets load again.
	homeEvery = 2 * time.Second
)

// unasked are queries that drivers and pools send after a client has noted its next id.
var unasked = []string{
	"SELECT 1", "SHOW transaction_isolation", "SELECT typname FROM pg_catalog.pg_type WHERE oid = 20",
	"SET application_name = 'verify'", "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *",
}

// worker is one client, with a second session on another gateway.
type worker struct {
	*Load
	index       int
	rand        *rand.Rand
	home, other client.Session
	// writing is its latest writing transaction, for the probers.
	writing atomic.Pointer[named]

	current int64     // the generation
	byShard [][]int64 // its cells
}

// named is what a lookup needs to know of a transaction.
type named struct {
	n  int64
	id string
}

func (l *Load) newWorker(index int) *worker {
	return &worker{Load: l, index: index, rand: l.random(index), current: -1}
}

func (w *worker) run(ctx context.Context) {
	for ctx.Err() == nil {
		w.home, w.other = w.session(w.index), w.session(w.index+1)
		w.home.Literal = w.rand.IntN(5) == 0
		for until := w.Now() + homeEvery; w.Now() < until && ctx.Err() == nil; {
			w.followGeneration()
			w.act(ctx)
		}
		w.home.Close()
		w.other.Close()
	}
}

func (w *worker) followGeneration() {
	if generation := w.generation(); generation != w.current {
		w.current, w.byShard = generation, make([][]int64, w.env.Layout.Shards)
		for key := generation * w.width; key < (generation+1)*w.width; key++ {
			shard := w.env.Layout.ShardOf(key)
			w.byShard[shard] = append(w.byShard[shard], key)
		}
		// A half of a split shard can be left without the pair that scripts need.
		w.byShard = slices.DeleteFunc(w.byShard, func(keys []int64) bool { return len(keys) < 2 })
		for i, keys := range w.byShard {
			if generation%hotEvery == hotEvery-1 {
				w.byShard[i] = keys[:min(len(keys), maxSpan/len(w.byShard)+1)]
			}
		}
	}
}

func (w *worker) act(ctx context.Context) {
	first, end := w.current*w.width, (w.current+1)*w.width
	switch percent := w.rand.IntN(133); {
	case percent < 30:
		script := w.anyWrite(percent)
		if w.submit(ctx, &w.home, script) && w.rand.IntN(2) == 0 {
			keys := script[0].txn.Keys
			w.submit(ctx, &w.other, w.alone("read on another gateway", w.read(keys[w.rand.IntN(len(keys))])))
		}
	case percent < 35:
		w.insist(ctx, w.transfer(false))
	case percent < 40:
		earlier, later := w.transfer(true), w.transfer(true)
		later[0].txn.Follows = earlier[0].txn.N
		w.submit(ctx, &w.home, append(earlier, later...))
	case percent < 52:
		w.submit(ctx, &w.home, w.autocommitWrite(percent < 48))
	case percent < 64:
		w.submit(ctx, &w.home, w.visit())
	case percent < 70:
		w.submit(ctx, &w.home, w.batch())
	case percent < 75:
		w.pipeline(ctx, &w.other, w.readsAroundWrite())
	case percent < 85:
		for i, key := range w.targets() {
			w.submit(ctx, []*client.Session{&w.home, &w.other}[i%2*(percent%2)], w.alone("autocommit read", w.read(key)))
		}
	case percent < 95:
		w.submit(ctx, &w.home, w.alone("sum", step{statement: sumRange, args: []int64{first, end}}))
	case percent < 96:
		w.submit(ctx, &w.home, w.alone("read of the schema", step{statement: readAltered}))
	case percent < 100:
		w.submit(ctx, &w.home, w.alone("scan", step{statement: readRange, args: []int64{first, end}}))
	case percent < 104:
		w.submit(ctx, &w.home, w.reread())
	case percent < 108:
		w.submit(ctx, &w.home, w.readAfterWait())
	case percent < 111:
		w.submit(ctx, &w.home, w.writeThatReads(w.neighbours()))
	case percent < 114:
		w.submit(ctx, &w.home, w.alone("autocommit read of two", w.pair()))
	case percent < 118:
		w.submit(ctx, &w.home, w.announce())
	case percent < 122:
		w.submit(ctx, &w.home, w.post())
	case percent < 124:
		w.submit(ctx, &w.home, w.copyStub())
	case percent < 129:
		w.readSharedByCode(ctx)
	case percent < 130:
		w.overtake(ctx)
	default:
		w.submit(ctx, &w.home, w.numbered())
	}
}

// submit plays a script and records it. It reports whether the first transaction committed.
func (w *worker) submit(ctx context.Context, session *client.Session, script []step) bool {
	conn, err := session.Conn(ctx)
	if err != nil {
		return false
	}
	var txns []*history.Txn
	id := string(conn.TransactionID())
	if w.rand.IntN(unaskedEvery) == 0 {
		_, _ = conn.Query(unasked[w.rand.IntN(len(unasked))]) // even one that fails uses up no id
	}
	start := w.Now()
	for _, s := range script {
		if s.ends {
			s.txn.Gateway, s.txn.Start = session.At, start
			id = takeID(s, id)
			txns = append(txns, s.txn)
		}
	}
	if first := txns[0]; len(first.Keys) > 0 {
		w.writing.Store(&named{first.N, first.ID})
	}
	w.play(conn, script)
	checkNextID(conn, txns[len(txns)-1], id)
	w.settle(ctx, session, txns)
	return txns[0].Outcome == history.Committed
}

// insist runs a transfer again after each 40001, as a new transaction. A gateway knows such reruns, and has them queue for their rows.
func (w *worker) insist(ctx context.Context, script []step) {
	for runs := 1; !w.submit(ctx, &w.home, script) && script[0].txn.Code == sqlerr.CodeRestart && runs < maxRuns; runs++ {
		lost := script[0].txn
		t := w.newTxn(lost.Kind)
		t.Keys, t.PerStatement = lost.Keys, lost.PerStatement
		for i := range script {
			if script[i].txn = t; script[i].statement == writeCell {
				script[i].args[0] = t.N
			}
		}
	}
}

// settle records transactions that have ended, and looks up those whose outcome is unknown.
func (w *worker) settle(ctx context.Context, session *client.Session, txns []*history.Txn) {
	w.record(txns...)
	for _, t := range txns {
		if t.Outcome == history.Unknown && len(t.Keys) > 0 && t.ID != "" {
			w.lookUp(ctx, session, named{t.N, t.ID})
		}
	}
	if txns[0].Code != "" {
		time.Sleep(time.Millisecond)
	}
}

func (w *worker) newTxn(kind string) *history.Txn {
	return &history.Txn{N: w.numbers.Add(1), Kind: kind, Generation: w.current}
}

// alone runs a read in autocommit.
func (w *worker) alone(kind string, s step) []step {
	s.txn, s.ends = w.newTxn(kind), true
	s.txn.PerStatement = slices.Contains([]*client.Statement{readCell, readShared, readCopy, readEntry, readRekeyed, readPair}, s.statement)
	return []step{s}
}

// read reads one cell, from whichever table holds it.
func (w *worker) read(key int64) step {
	switch {
	case key >= firstRekeyed:
		return step{statement: readRekeyed, args: []int64{key}}
	case key >= firstEntry:
		return step{statement: readEntry, args: []int64{key}}
	case key < firstShared:
		return step{statement: readCell, args: []int64{key}}
	case w.rand.IntN(4) == 0:
		return step{statement: readShared, args: []int64{key}}
	}
	return step{statement: readCopy, args: []int64{key, w.cells(1)[0]}}
}

// anyWrite makes a transaction that writes several shards, for a number below 30.
func (w *worker) anyWrite(choice int) []step {
	pipelined := w.rand.IntN(2) == 0
	switch {
	case choice < 3:
		return w.withSavepoints(pipelined)
	case choice < 5:
		return w.sharedWrite(pipelined)
	case choice < 8:
		return w.load(pipelined)
	case choice < 10:
		return w.wideWrite(pipelined)
	case choice < 11:
		return rolledBack(w.transfer(pipelined))
	case choice < 14:
		return w.rekeyed(pipelined)
	}
	return w.transfer(pipelined)
}

// cells picks so many cells, on different shards as far as there are shards.
func (w *worker) cells(count int) (keys []int64) {
	for shard := w.rand.IntN(len(w.byShard)); len(keys) < count; shard++ {
		on := w.byShard[shard%len(w.byShard)]
		if key := on[w.rand.IntN(len(on))]; !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// targets returns cells to read, in random order: those of a transfer that is committing, if there is one.
func (w *worker) targets() []int64 {
	keys := w.cells(3)
	if latest := w.committing.Load(); latest != nil && latest.Generation == w.current {
		keys = slices.Clone(latest.Keys[:min(len(latest.Keys), maxSpan)])
		if key := keys[0]; key >= firstShared && key < firstEntry {
			keys = append(keys, key, key) // each read goes to one of its copies
		}
	}
	w.rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys
}

// explicit wraps steps in BEGIN and COMMIT, one time in four at READ COMMITTED.
func (w *worker) explicit(t *history.Txn, pipelined bool, steps []step) []step {
	return w.atLevel(t, w.rand.IntN(4) == 0, pipelined, steps)
}

func (w *worker) atLevel(t *history.Txn, readCommitted, pipelined bool, steps []step) []step {
	begin := client.BeginSnapshot
	if t.PerStatement = readCommitted; readCommitted {
		begin, t.Kind = client.BeginReadCommitted, t.Kind+", read committed"
	}
	if pipelined {
		t.Kind += ", pipelined"
	}
	steps = slices.Concat([]step{{statement: begin}}, steps, []step{{statement: client.Commit, ends: true}})
	for i := range steps {
		steps[i].txn, steps[i].wait = t, !pipelined
	}
	return steps
}

// rolledBack makes a script end in ROLLBACK.
func rolledBack(script []step) []step {
	end := &script[len(script)-1]
	end.statement, end.txn.Kind = client.Rollback, end.txn.Kind+", rolled back"
	return script
}

func (w *worker) transfer(pipelined bool) []step {
	t := w.newTxn("transfer")
	t.Keys = w.cells(2 + min(w.rand.IntN(maxSpan-1), w.rand.IntN(maxSpan-1)))
	if w.rand.IntN(8) != 0 { // the rest invite deadlocks
		slices.Sort(t.Keys)
	}
	var steps []step
	if w.rand.IntN(4) == 0 {
		steps = append(steps, w.read(w.targets()[0]))
	}
	var paid int64
	for i, key := range t.Keys {
		amount := 1 + w.rand.Int64N(1000)
		if i == len(t.Keys)-1 {
			amount = -paid
		}
		paid += amount
		steps = append(steps, step{statement: writeCell, args: []int64{t.N, amount, key}})
	}
	switch w.rand.IntN(12) {
	case 0:
		steps = append(steps, step{statement: readCell, args: t.Keys[:1]})
	case 1:
		steps = append(steps, w.read(w.targets()[0]))
	case 2:
		steps = append(steps, step{statement: sumRange, args: []int64{w.current * w.width, (w.current + 1) * w.width}})
	}
	return w.explicit(t, pipelined, steps)
}

func (w *worker) autocommitWrite(single bool) []step {
	t := w.newTxn("autocommit write")
	if single {
		t.Keys, t.PerStatement = w.cells(1), true
		return []step{{txn: t, statement: writeCell, args: []int64{t.N, 0, t.Keys[0]}, ends: true}}
	}
	t.Kind, t.Keys = "multi-shard autocommit write", w.cells(3)
	// On a cluster of one shard the statement waits for other writers, like any single-shard one.
	t.PerStatement = len(w.byShard) == 1
	return []step{{txn: t, statement: writeThree, args: append([]int64{t.N}, t.Keys...), ends: true}}
}

// visit reads cells one shard at a time. Now and then it pauses for longer than shards keep their snapshots unasked.
func (w *worker) visit() []step {
	var steps []step
	for _, key := range append(w.targets(), w.cells(1)...) {
		s := w.readWithEffect(key)
		s.pause = time.Duration(w.rand.IntN(3)) * time.Millisecond
		if w.rand.IntN(1500) == 0 {
			s.pause = time.Duration(w.rand.IntN(2500)) * time.Millisecond
		}
		steps = append(steps, s)
	}
	return w.explicit(w.newTxn("visit"), w.rand.IntN(4) == 0, steps)
}
