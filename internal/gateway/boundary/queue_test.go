package boundary

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"pgregory.net/rapid"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

func newBudget(t *testing.T, c Config) *Budget {
	c.Dir = t.TempDir()
	b, err := NewBudget(c)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = b.Close() })
	return b
}

// Two queues share a budget that holds a few chunks, so their segments mix memory and disk.
func TestQueuesBehaveAsByteSlices(t *testing.T) {
	const memory = 4 * largeChunk
	budget := newBudget(t, Config{Memory: memory})
	rapid.Check(t, func(t *rapid.T) {
		queues, models := [2]Queue{budget.NewQueue(), budget.NewQueue()}, [2][]byte{}
		var fill byte
		for range rapid.IntRange(1, 60).Draw(t, "steps") {
			i := rapid.IntRange(0, 1).Draw(t, "queue")
			q, model := &queues[i], &models[i]
			some := rapid.IntRange(0, len(*model)).Draw(t, "some")
			switch rapid.IntRange(0, 5).Draw(t, "op") {
			case 0:
				q.Discard(int64(some))
				*model = (*model)[some:]
			case 1:
				q.Truncate(int64(some))
				*model = (*model)[:some:some]
			case 2:
				var sent bytes.Buffer
				if q.Len() > 0 && (q.sendSome(&sent) != nil || sent.Len() == 0 || !bytes.HasPrefix(*model, sent.Bytes())) {
					t.Fatal("sent other bytes than the first")
				}
				*model = (*model)[sent.Len():]
			default:
				p := make([]byte, rapid.IntRange(0, 3*largeChunk).Draw(t, "size"))
				for j := range p {
					p[j], fill = fill, (fill+1)%251
				}
				if err := q.Append(p); err != nil {
					t.Fatal(err)
				}
				*model = append(*model, p...)
			}
			from := min(some, len(*model))
			got := make([]byte, len(*model)-from+1)
			if n, err := q.ReadAt(got, int64(from)); !errors.Is(err, io.EOF) || !bytes.Equal(got[:n], (*model)[from:]) {
				t.Fatalf("read %d bytes (%v), want the %d of the model", n, err, len(got)-1)
			}
			if used := budget.Usage().Memory; used > memory {
				t.Fatalf("%d bytes of memory in use", used)
			}
		}
		queues[0].Truncate(0)
		queues[1].Discard(queues[1].Len())
		if u := budget.Usage(); u.Memory != 0 || u.Spilled != 0 {
			t.Fatalf("empty queues hold %+v", u)
		}
	})
	if budget.Usage().EverSpilled == 0 {
		t.Error("nothing was spilled")
	}
}

func TestFullDiskRefusesWholeAppends(t *testing.T) {
	budget := newBudget(t, Config{Memory: 1, Spill: 4 * largeChunk})
	q := budget.NewQueue()
	if err := q.Append(make([]byte, 3*largeChunk+1)); err != nil || !budget.Scarce() {
		t.Fatalf("got %v, scarce %v", err, budget.Scarce())
	}
	if err := q.Append(make([]byte, largeChunk)); err == nil || sqlerr.From(err).Code != "53400" || q.Len() != 3*largeChunk+1 {
		t.Fatalf("got %v with %d bytes queued", err, q.Len())
	}
}

func TestInputPastItsLimitIsDropped(t *testing.T) {
	budget := newBudget(t, Config{})
	in := budget.NewInput(10)
	if in.Keep(make([]byte, 10)); !in.Complete() || in.Len() != 10 {
		t.Fatal("input at the limit was not kept")
	}
	if in.Keep([]byte{0}); in.Complete() || budget.Usage().Memory != 0 {
		t.Fatal("input past the limit was kept")
	}
	if in.Reset(); !in.Complete() {
		t.Fatal("the next transaction starts incomplete")
	}
}

func TestLastingQueuesLeaveRoomForOthers(t *testing.T) {
	budget, piece := newBudget(t, Config{Memory: 1 << 20, Spill: 24 << 20}), make([]byte, largeChunk)
	fill := func() int64 {
		q := budget.NewLastingQueue()
		var err error
		for err == nil {
			err = q.Append(piece)
		}
		if sqlerr.From(err).Code != "53400" {
			t.Fatal(err)
		}
		return q.Len()
	}
	if size := fill(); size < 7<<20 || !budget.Ample() || !budget.Reserve(512<<10) {
		t.Errorf("one took %d bytes, and left %+v", size, budget.Usage())
	}
	for fill() > 0 {
		if budget.Scarce() {
			t.Fatalf("many took %+v", budget.Usage())
		}
	}
}
