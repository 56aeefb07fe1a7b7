package sequence

import (
	"context"
	"sync"

	"github.com/sluicedb/sluice/internal/draw"
)

// maxBatch is the most values in one fetch.
const maxBatch = 1 << 16

// supply is what the requests of one fetch have in common.
type supply struct {
	name   string
	insert draw.Insert
}

type request struct {
	count  int
	answer func(draw.Answer)
}

// batcher keeps one fetch under way for each sequence. A request never joins a
// fetch that has begun, so its values are larger than all drawn before it came.
type batcher struct {
	ctx context.Context
	// fetch may give fewer values than asked for, but not none.
	fetch func(ctx context.Context, from supply, count int) ([]int64, error)

	mu sync.Mutex
	// waiting has an entry while the sequence has a goroutine.
	waiting map[supply][]request
}

func newBatcher(ctx context.Context, fetch func(context.Context, supply, int) ([]int64, error)) *batcher {
	return &batcher{ctx: ctx, fetch: fetch, waiting: map[supply][]request{}}
}

// ask requests up to count values. answer is called once, and must not block.
func (b *batcher) ask(name string, count int, answer func(draw.Answer)) {
	b.askFrom(supply{name: name}, count, answer)
}

func (b *batcher) askFrom(from supply, count int, answer func(draw.Answer)) {
	r := request{min(max(count, 1), maxBatch), answer}
	b.mu.Lock()
	defer b.mu.Unlock()
	queue, running := b.waiting[from]
	b.waiting[from] = append(queue, r)
	if !running {
		go b.serve(from)
	}
}

func (b *batcher) serve(from supply) {
	for batch := b.take(from, nil); len(batch) > 0; batch = b.take(from, batch) {
		total := 0
		for _, r := range batch {
			total += r.count
		}
		values, err := b.fetch(b.ctx, from, min(total, maxBatch))
		for len(batch) > 0 && (len(values) > 0 || err != nil) {
			n := min(batch[0].count, len(values))
			batch[0].answer(draw.Answer{Values: values[:n], Err: err})
			batch, values = batch[1:], values[n:]
		}
	}
}

// take adds the waiting requests to those that the last fetch left unanswered.
func (b *batcher) take(from supply, unanswered []request) []request {
	b.mu.Lock()
	defer b.mu.Unlock()
	batch := append(unanswered, b.waiting[from]...)
	if b.waiting[from] = nil; len(batch) == 0 {
		delete(b.waiting, from)
	}
	return batch
}
