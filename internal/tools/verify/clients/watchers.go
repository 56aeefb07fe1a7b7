package clients

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
)

const (
	probeEvery   = 25 * time.Millisecond
	beatEvery    = 20 * time.Millisecond
	finalLookups = 200
	// An export's rows are padded so that it cannot all sit in socket buffers, and it takes about a second.
	exportPadding = 1000
	exportPause   = 50 * time.Millisecond // for each thousand rows
)

var beatOnce = client.NewStatement("UPDATE verify_beats SET beats = beats + 1 WHERE id = $1")

// lookUp asks for an outcome until there is one, even after the load has been told to stop.
func (l *Load) lookUp(ctx context.Context, session *client.Session, t named) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*silence)
	defer cancel()
	lookup := history.Lookup{Txn: t.n, Asked: l.Now()}
	var err error
	if lookup.Answer, err = session.Lookup(ctx, t.id); err != nil {
		lookup.Error = err.Error()
	}
	lookup.Answered = l.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lookups = append(l.lookups, lookup)
}

// probe looks up other clients' transactions, most of them still running. That
// includes those on a paused gateway, which must then commit nothing when it wakes.
func (l *Load) probe(ctx context.Context, gateway int) {
	random := l.random(-1 - gateway)
	for ctx.Err() == nil {
		session := l.session(gateway)
		for until := l.Now() + homeEvery; l.Now() < until && alarm.Sleep(ctx, probeEvery); {
			if t := l.workers[random.IntN(len(l.workers))].writing.Load(); t != nil {
				l.lookUp(ctx, &session, *t)
			}
		}
		session.Close()
	}
}

// lookUpAgain asks about a sample of all writers once the faults are over, since outcomes must survive them too.
func (l *Load) lookUpAgain(ctx context.Context) {
	writers := slices.DeleteFunc(slices.Clone(l.txns), func(t *history.Txn) bool { return len(t.Keys) == 0 || t.ID == "" })
	session := l.session(0)
	defer session.Close()
	for i := 0; i < len(writers) && ctx.Err() == nil; i += len(writers)/finalLookups + 1 {
		l.lookUp(ctx, &session, named{writers[i].N, writers[i].ID})
	}
}

// beat commits on one shard all the time, in a row that nobody else touches.
func (l *Load) beat(ctx context.Context, shard int) {
	key, session := l.keyOn(shard), l.session(shard)
	defer session.Close()
	for alarm.Sleep(ctx, beatEvery) {
		if conn, err := session.Conn(ctx); err == nil {
			sent := l.Now()
			if result, err := conn.Do(beatOnce, key); err == nil && result.Count == 1 {
				l.served[shard].Store(int64(sent))
				l.beats[shard] = append(l.beats[shard], l.Now())
			}
		}
	}
}

// Outage returns the longest time during a fault for which its shard committed
// nothing. That is up to 20 ms more than the time from the fault to the next commit.
func (l *Load) Outage(fault history.Fault) (longest time.Duration) {
	beats := l.beats[fault.Shard]
	first, _ := slices.BinarySearch(beats, fault.Start)
	last := fault.Start
	for _, at := range beats[first:] {
		if longest, last = max(longest, at-last), at; at > fault.End {
			break
		}
	}
	return longest
}

func (l *Load) export(ctx context.Context, index int) {
	for round := index; ctx.Err() == nil; round++ {
		session := l.session(round / len(client.ExportForms))
		conn, err := session.Conn(ctx)
		if err != nil {
			return
		}
		form := client.ExportForms[round%len(client.ExportForms)]
		t := &history.Txn{N: l.numbers.Add(1), Kind: string(form) + " export",
			Gateway: session.At, Generation: l.generation(), Start: l.Now(), Outcome: history.Committed}
		t.LastSent = t.Start
		s, err := l.readExport(conn, form, t)
		if t.End, s.Complete = l.Now(), err == nil; s.Rows > 0 || s.Complete {
			t.Statements = []history.Statement{s}
		}
		if err != nil {
			t.Outcome = history.Aborted
			describe(t, err)
			time.Sleep(exportPause)
		}
		if form == client.Cursor && err != nil {
			// DECLARE's reply was a result already, in a batch of its own.
			t.LastSent = t.End
			t.Statements = append(t.Statements, history.Statement{Sent: t.Start, Answered: t.End})
		}
		l.record(t)
		session.Close()
	}
}

// readExport streams whole generations, the current one among them.
func (l *Load) readExport(conn *client.Conn, form client.ExportForm, t *history.Txn) (history.Statement, error) {
	s := history.Statement{Sent: t.Start, Expected: l.exportGenerations() * l.width}
	from := max(t.Generation+1-l.exportGenerations(), 0) * l.width
	seen := drive.NewBitmap(s.Expected)
	err := conn.Export(form, exportQuery(from, from+s.Expected, t.N%joinedExports == 0), "id", func(row client.Row) error {
		if s.Rows == 0 {
			s.Answered = l.Now()
		}
		switch cell := cellOf(row); {
		case cell.Key < from || cell.Key >= from+s.Expected || len(row.Text(4)) != exportPadding:
			s.Misplaced++
		case !seen.Add(cell.Key - from):
			s.Repeated++
		case form == client.Ordered && cell.Key != from+s.Rows:
			s.Misplaced++
		case cell.Key/l.width == t.Generation:
			s.Cells = append(s.Cells, cell)
		}
		s.Sum += row.Int(3)
		if s.Rows++; s.Rows%1000 == 0 {
			time.Sleep(exportPause)
		}
		return nil
	})
	return s, err
}

// One in joinedExports is a join, which moves movedPadding of each row between shards: enough to spill.
const joinedExports, movedPadding = 3, 50

func exportQuery(from, to int64, joined bool) string {
	cells := fmt.Sprintf("verify_cells WHERE id >= %d AND id < %d", from, to)
	if !joined {
		return fmt.Sprintf("SELECT %s, repeat('.', %d) FROM %s", cellColumns, exportPadding, cells)
	}
	// OFFSET keeps the subquery from being run in place.
	return fmt.Sprintf("SELECT %s, rpad(dots, %d, '.') FROM (SELECT id, repeat('.', %d) FROM %s OFFSET 0) moved (same, dots), %[4]s AND id = same",
		cellColumns, exportPadding, movedPadding, cells)
}
