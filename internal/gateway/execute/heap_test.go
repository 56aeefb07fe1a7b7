package execute

import (
	"bytes"
	"container/heap"
	"fmt"
	"strconv"
	"testing"

	"github.com/sluicedb/sluice/internal/pgwire"
)

// heapInput and rowHeap are the plain way to merge: decode each row's key, and keep the inputs in a binary heap.
type heapInput struct {
	chunks [][]byte
	unread []byte
	row    pgwire.Message
	key    []any
}

type rowHeap []*heapInput

func (h rowHeap) Len() int      { return len(h) }
func (h rowHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *rowHeap) Push(x any)   { *h = append(*h, x.(*heapInput)) }
func (h *rowHeap) Pop() any     { *h = (*h)[:len(*h)-1]; return nil }

func (h rowHeap) Less(i, j int) bool {
	for c, value := range h[i].key {
		if a, b := *value.(*int64), *h[j].key[c].(*int64); a != b {
			return a < b
		}
	}
	return false
}

func (in *heapInput) advance() bool {
	if len(in.unread) == 0 {
		if len(in.chunks) == 0 {
			return false
		}
		in.unread, in.chunks = in.chunks[0], in.chunks[1:]
	}
	in.row, in.unread = pgwire.Cut(in.unread)
	value, _, _ := cutValue(in.row.Body()[2:])
	*in.key[0].(*int64), _ = strconv.ParseInt(string(value), 10, 64)
	return true
}

func BenchmarkHeapMerge(b *testing.B) {
	const rows = 1 << 20
	for _, shards := range []int{8, 64} {
		prepared, filler := make(chunks, shards), bytes.Repeat([]byte("x"), 80)
		for i := range rows {
			in := &prepared[uint32(i)*2654435761>>8%uint32(shards)]
			if len(*in) == 0 || len((*in)[len(*in)-1]) > chunkSize {
				*in = append(*in, nil)
			}
			(*in)[len(*in)-1] = appendRow((*in)[len(*in)-1], strconv.AppendInt(nil, int64(i), 10), filler)
		}
		b.Run(fmt.Sprint(shards, "shards"), func(b *testing.B) {
			var out []byte
			for b.Loop() {
				var h rowHeap
				for _, list := range prepared {
					if in := (&heapInput{chunks: list, key: []any{new(int64)}}); in.advance() {
						heap.Push(&h, in)
					}
				}
				for len(h) > 0 {
					if out = append(out, h[0].row...); len(out) > chunkSize {
						out = out[:0]
					}
					if h[0].advance() {
						heap.Fix(&h, 0)
					} else {
						heap.Pop(&h)
					}
				}
			}
			b.ReportMetric(float64(b.N)*rows/b.Elapsed().Seconds()/1e6, "Mrows/s")
		})
	}
}
