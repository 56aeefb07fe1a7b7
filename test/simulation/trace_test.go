package simulation

import (
	"fmt"

	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/txid"
)

func name(a txid.Attempt) string { return fmt.Sprintf("T%d.%d/%d", a.Session, a.Seq, a.N) }

func (t *transaction) String() string { return fmt.Sprintf("T%d.%d", t.id.Session, t.id.Seq) }

func (t *try) String() string {
	if t == nil {
		return "the start"
	}
	return name(t.id)
}

func (w *write) String() string { return fmt.Sprintf("%v by %v, deleted %v", w.row, w.by, w.deletes) }

func (t trip) String() string {
	return fmt.Sprintf("%v commits=%v guarded=%v undone=%v cursor=%v;", t.batches, t.commits, t.guarded, t.undone, t.cursor)
}

func (s script) String() string {
	level := [...]string{"REPEATABLE READ", "READ COMMITTED", "autocommit"}[s.level]
	return fmt.Sprintf("%s serializable=%v %v rollback=%v", level, s.serializable, s.trips, s.rollsBack)
}

func (b *branch) String() string {
	switch {
	case b.Request != nil:
		return fmt.Sprintf("%s on shard %d", name(b.Request.Attempt), b.shard)
	case b.Job.GID != nil:
		return fmt.Sprintf("recovered %s on shard %d", name(b.Job.GID.Attempt), b.shard)
	}
	return fmt.Sprintf("a question about %s on shard %d", name(b.Question.Attempt), b.shard)
}

func (b *branch) logEvent(e *core.Event) {
	if b.trace == nil {
		return
	}
	switch r := e.Request; e.Kind {
	case core.Requested:
		var texts []string
		for i := range r.Statements {
			texts = append(texts, r.Statements[i].SQL)
		}
		b.logf("%s on shard %d: request %q %s at=%v floor=%v seen=%d turns=%d flags=%#x clock=%v, then %s", name(r.Attempt), b.shard, texts,
			[...]string{"latest", "given", "late", "exact", "movable", "bare", "certify"}[r.View.Mode], r.View.At, r.View.Floor, len(r.View.Seen),
			len(r.Turns), r.Flags, r.Clock, [...]string{"keep", "release", "settle", "propose", "prepare", "commit"}[r.Then])
	case core.Decided:
		b.logf("%s: decision %+v", b, e.Decision)
	case core.Probed:
		b.logf("%s: probe from %s", b, name(e.Probe.Origin))
	case core.Canceled:
		b.logf("%s: cancel", b)
	case core.HungUp:
		b.logf("%s: hung up", b)
	}
}

func (b *branch) logJob() {
	if job := &b.Job; b.trace != nil {
		b.logf("%s: job begin=%d statements=%d watched=%d end=%d at=%v", b, job.Begin, len(job.Statements), job.Watched, job.End, job.At)
	}
}

func (b *branch) logResult() {
	if r := &b.Result; b.trace != nil {
		b.logf("%s: ran, failure=%v ended=%v open=%v xid=%d lsn=%d", b, r.Failure, r.Ended, r.Open, r.Xid, r.LSN)
	}
}

func (w *world) logRan(r *result) {
	if w.trace == nil {
		return
	}
	for _, r := range r.flat() {
		w.logf("%s on shard %d: %v saw %q, reached %q", r.by, r.op.shard, r.op, r.saw, r.reached)
	}
}

func (b *branch) logDone() {
	d := &b.Done
	if b.Request.View.Mode == shardwire.Movable && b.Request.View.At.Less(d.At) {
		b.counts[moved]++
	}
	if b.trace == nil {
		return
	}
	why := "done"
	if d.Failure != shardwire.None {
		why = fmt.Sprintf("failure %d (%s)", d.Failure, sqlerr.Decode(d.Error).Message)
	}
	b.logf("%s: %s at=%v floor=%v commit=%v clock=%v joins=%v missed=%v", b, why, d.At, d.Floor, d.Commit, d.Clock, d.Joins, d.Missed)
}
