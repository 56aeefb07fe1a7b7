package primary

import (
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/shard/pool"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/strain"
)

// A lane runs the quick reads of many sessions in one write to one
// backend, since waking a backend costs more than a point read. It handles only
// success: a read that fails, grows or lingers runs again as a branch of its own.
const (
	maxBatch = 64
	// A lane takes another backend for each queuePerWorker reads that wait.
	queuePerWorker = 24
	// rescueAfter is how long one slow read may hold up the others in its batch.
	rescueAfter = 50 * time.Millisecond

	// A statement stays quick until it has taken over quickTime for quickRuns runs in a row.
	quickTime  = time.Millisecond
	quickRuns  = 64
	quickBytes = 16 << 10
	// maxQuickTexts and maxQuickText bound the statements remembered.
	maxQuickTexts = 4096
	maxQuickText  = 4096
)

// lanes needs t.mu.
type lanes struct {
	byKey map[laneKey]*lane
	// quickness says, by SQL text, how many more slow runs a statement is allowed.
	quickness map[string]*int
	batches   map[*batch]struct{}
}

type laneKey struct {
	role     string
	settings shardwire.Settings
	schema   uint64
}

type lane struct {
	key     laneKey
	queue   []*branch
	workers int
	moved   time.Time // when a batch last left the queue
}

// batch is the reads that one worker has under way.
type batch struct {
	reads   []*branch // empty once they were handed on
	started time.Time
	backend *pool.Backend
	rows    []byte
	ends    []int // of each read's rows
}

func laneWorthy(r *shardwire.Request) bool {
	return r.Isolation != shardwire.Bare && r.Then == shardwire.Release && r.Role != "" && r.Schema != 0 &&
		r.Flags&(shardwire.Hold|shardwire.Bulk) == 0 && len(r.Turns) == 0 && len(r.Statements) == 1 && r.Times.Transaction == 0 &&
		r.Statements[0].Effect == shardwire.Reads && r.Statements[0].Options&^(shardwire.WithRowDescription|shardwire.Literal) == 0
}

// learnSpeed notes how a read did on its own.
func (t *term) learnSpeed(r *shardwire.Request, took time.Duration, size int, streamed bool) {
	if !laneWorthy(r) || len(r.Statements[0].SQL) > maxQuickText {
		return
	}
	sql := r.Statements[0].SQL
	t.mu.Lock()
	defer t.mu.Unlock()
	switch quickness := t.lanes.quickness; {
	case streamed || size > quickBytes || took > rescueAfter:
		delete(quickness, sql)
	case took < quickTime && quickness[sql] == nil:
		if len(quickness) >= maxQuickTexts {
			clear(quickness)
		}
		quickness[strings.Clone(sql)] = new(quickRuns)
	}
}

// joinLane queues b's first request in a lane, if it can run there. It needs t.mu.
func (t *term) joinLane(b *branch) bool {
	r := b.request
	if !laneWorthy(r) {
		return false
	}
	s := &r.Statements[0]
	if b.quickness = t.lanes.quickness[s.SQL]; b.quickness == nil || !t.plannedFor(r) || !b.mayReadNatively() {
		return false
	}
	if *b.quickness <= 0 {
		delete(t.lanes.quickness, s.SQL)
		return false
	}
	key := laneKey{r.Role, r.Settings, r.Schema}
	l := t.lanes.byKey[key]
	if l == nil {
		l = &lane{key: key}
		t.lanes.byKey[key] = l
		t.rouseWatchdog()
	}
	l.queue, b.waits.since = append(l.queue, b), time.Now()
	if l.workers == 0 || len(l.queue) > queuePerWorker*l.workers && l.workers < maxLaneWorkers {
		t.addWorker(l)
	}
	return true
}

// mayReadNatively reports whether PostgreSQL's own snapshot is likely to do for b's read. It needs t.mu.
func (b *branch) mayReadNatively() bool {
	ledger, r := b.t.ledger, b.request
	keys := r.Statements[0].Keys
	if r.Isolation == shardwire.Latest {
		return ledger.Quiet(keys)
	}
	b.chooseSnapshot(r)
	return ledger.Blocker(b.snapshot, keys) == nil && ledger.Unchanged(b.snapshot, keys)
}

// readRightly reports whether it did. It needs t.mu.
func (b *branch) readRightly() bool {
	keys := b.request.Statements[0].Keys
	if b.request.Isolation == shardwire.Latest {
		return b.t.ledger.Undisturbed(b.arrival, keys)
	}
	return b.t.ledger.Unchanged(b.snapshot, keys)
}

var maxLaneWorkers = runtime.NumCPU()

func (t *term) addWorker(l *lane) {
	l.workers++
	l.moved = time.Now()
	t.run(func() { t.work(l) })
}

var spareBatches = sync.Pool{New: func() any { return new(batch) }}

// work runs batches until the lane's queue is empty.
func (t *term) work(l *lane) {
	w := spareBatches.Get().(*batch)
	var backend *pool.Backend
	for t.nextBatch(l, w) {
		if backend == nil {
			backend = t.laneBackend(l.key)
		}
		if !t.runBatch(l, w, backend) && backend != nil {
			t.clients.Put(backend)
			backend = nil
		}
	}
	if backend != nil {
		t.clients.Put(backend)
	}
	spareBatches.Put(w)
}

func (t *term) nextBatch(l *lane, w *batch) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := min(len(l.queue), maxBatch)
	if n == 0 {
		l.workers--
		delete(t.lanes.batches, w)
		return false
	}
	w.reads, w.started = append(w.reads[:0], l.queue[:n]...), time.Now()
	l.queue, l.moved = slices.Delete(l.queue, 0, n), w.started
	t.lanes.batches[w] = struct{}{}
	return true
}

func (t *term) laneBackend(key laneKey) *pool.Backend {
	demand := pool.Demand{Profile: pool.NewProfile(key.role, key.settings), Schema: key.schema}
	backend, err := t.clients.Wait(demand)
	if err != nil {
		return nil
	}
	if backend.Adopt(demand) != nil {
		t.clients.Put(backend)
		return nil
	}
	return backend
}

// runBatch answers the batch's reads or hands them on. It reports whether the backend can take another.
func (t *term) runBatch(l *lane, w *batch, backend *pool.Backend) bool {
	t.mu.Lock()
	if backend == nil || len(w.reads) == 0 {
		t.handOn(w)
		t.mu.Unlock()
		return false
	}
	w.backend = backend
	for _, b := range w.reads {
		s := &b.request.Statements[0]
		backend.Admit(conduct(b.request, s))
		queueBind(backend, s, s.ParamTypes, s.Bind, b.request.Schema)
		if s.Options&shardwire.WithRowDescription != 0 {
			backend.QueueDescribePortal()
		}
		backend.QueueExecute()
	}
	t.mu.Unlock()
	backend.QueueSync()
	backend.Send()
	clean := w.collect(backend)
	leased, level := t.confirm(), strain.Now()
	quick := time.Since(w.started) < quickTime*time.Duration(len(w.ends))

	t.mu.Lock()
	defer t.mu.Unlock()
	w.backend = nil
	done := shardwire.Done{Clock: t.ledger.Clock(), Schema: t.schema.Load(), Queued: t.clients.Queued(), Strain: level}
	if len(l.queue) > 0 {
		done.Queued = max(done.Queued, time.Since(l.queue[0].waits.since))
	}
	start := 0
	for i, b := range w.reads {
		if i >= len(w.ends) || !leased || done.Schema != b.request.Schema || !b.readRightly() {
			t.rerun(b)
		} else {
			done.Rows, done.At = w.rows[start:w.ends[i]], b.snapshot
			b.stream.SendLast(&done)
		}
		if *b.quickness--; quick {
			*b.quickness = quickRuns
		}
		if i < len(w.ends) {
			start = w.ends[i]
		}
	}
	laneReads.Add(float64(len(w.reads)))
	laneBatches.Inc()
	clear(w.reads)
	w.reads = w.reads[:0]
	return clean
}

// collect reads the batch's results up to the first that fails or is too large, and reports whether all were fine.
func (w *batch) collect(backend *pool.Backend) bool {
	w.rows, w.ends = w.rows[:0], w.ends[:0]
	start, clean := 0, true
	for {
		m, err := backend.Next()
		if err != nil {
			return false
		}
		switch kind := m.Type(); {
		case kind == 'Z':
			return clean
		case kind == '1' || kind == '2' || kind == 'S' || !clean:
		case kind == 'E':
			if clean = false; lostStatement(sqlerr.Decode(m.Body())) {
				backend.Close()
			}
		case len(w.rows)+len(m)-start > 2*quickBytes:
			clean = false
			backend.Interrupt()
		default:
			if w.rows = append(w.rows, m...); kind == 'C' || kind == 'I' {
				start = len(w.rows)
				w.ends = append(w.ends, start)
			}
		}
	}
}

// rerun, handOn and inspectLanes need t.mu.
func (t *term) rerun(b *branch) {
	laneReruns.Inc()
	b.launch()
}

func (t *term) handOn(w *batch) {
	for _, b := range w.reads {
		t.rerun(b)
	}
	w.reads = w.reads[:0]
}

func (t *term) inspectLanes(now time.Time) {
	for w := range t.lanes.batches {
		if now.Sub(w.started) > rescueAfter {
			if t.handOn(w); w.backend != nil {
				w.backend.Interrupt()
			}
		}
	}
	for key, l := range t.lanes.byKey {
		switch {
		case now.Sub(l.moved) < watchInterval:
		case len(l.queue) > 0:
			t.addWorker(l)
		case l.workers == 0:
			delete(t.lanes.byKey, key)
		}
	}
}
