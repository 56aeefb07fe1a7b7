package sequence

import (
	"context"
	"sync"

	"github.com/sluicedb/sluice/internal/draw"
)

// maxBatch is the most values in one fetch.
const maxBatch = 1 << 16

type request struct {
	count  int
	answer func(draw.Answer)
}

// batcher keeps one fetch under way for each sequence. A request never joins a
// fetch that has begun, so its values are larger than all drawn before it came.
type batcher struct {
	ctx context.Context
	// fetch may give fewer values than asked for, but not none.
	fetch func(ctx context.Context, name string, count int) ([]int64, error)

	mu sync.Mutex
	// waiting has an entry while the sequence has a goroutine.
	waiting map[string][]request
}

func newBatcher(ctx context.Context, fetch func(context.Context, string, int) ([]int64, error)) *batcher {
	return &batcher{ctx: ctx, fetch: fetch, waiting: map[string][]request{}}
}

// ask requests up to count values. answer is called once, and must not block.
func (b *batcher) ask(name string, count int, answer func(draw.Answer)) {
	r := request{min(max(count, 1), maxBatch), answer}
	b.mu.Lock()
	defer b.mu.Unlock()
	queue, running := b.waiting[name]
	b.waiting[name] = append(queue, r)
	if !running {
		go b.serve(name)
	}
}

func (b *batcher) serve(name string) {
	for batch := b.take(name, nil); len(batch) > 0; batch = b.take(name, batch) {
		total := 0
		for _, r := range batch {
			total += r.count
		}
		values, err := b.fetch(b.ctx, name, min(total, maxBatch))
		for len(batch) > 0 && (len(values) > 0 || err != nil) {
			n := min(batch[0].count, len(values))
			batch[0].answer(draw.Answer{Values: values[:n], Err: err})
			batch, values = batch[1:], values[n:]
		}
	}
}

// take adds the waiting requests to those that the last fetch left unanswered.
func (b *batcher) take(name string, unanswered []request) []request {
	b.mu.Lock()
	defer b.mu.Unlock()
	batch := append(unanswered, b.waiting[name]...)
	if b.waiting[name] = nil; len(batch) == 0 {
		delete(b.waiting, name)
	}
	return batch
}
