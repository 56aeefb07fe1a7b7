package meter

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/sqltext"
)

const (
	// maxShapes bounds Shapes. When it is reached, the half with the least total time is forgotten.
	maxShapes = 2000
	// maxText is how much of a statement tells its shape from others.
	maxText = 1024
)

// Shapes sums the time spent in each statement shape, which keeps no constant. The zero value is ready for concurrent use.
type Shapes struct {
	mu     sync.Mutex
	byText map[string]*shape
}

type shape struct {
	calls, failures, total, longest atomic.Int64
	forgotten                       atomic.Bool
}

// Slot remembers where one text is summed, which saves looking it up. The zero value is ready.
type Slot struct{ shape atomic.Pointer[shape] }

// Record counts one run of the statement that slot belongs to.
func (s *Shapes) Record(slot *Slot, text string, took time.Duration, failed bool) {
	sums := slot.shape.Load()
	if sums == nil || sums.forgotten.Load() {
		sums = s.find(sqltext.Redact(text, maxText))
		slot.shape.Store(sums)
	}
	sums.calls.Add(1)
	sums.total.Add(int64(took))
	if failed {
		sums.failures.Add(1)
	}
	for was := sums.longest.Load(); int64(took) > was && !sums.longest.CompareAndSwap(was, int64(took)); {
		was = sums.longest.Load()
	}
}

func (s *Shapes) find(text string) *shape {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sums := s.byText[text]; sums != nil {
		return sums
	}
	if len(s.byText) >= maxShapes {
		for _, t := range s.sorted()[maxShapes/2:] {
			s.byText[t.Text].forgotten.Store(true)
			delete(s.byText, t.Text)
		}
	}
	if s.byText == nil {
		s.byText = map[string]*shape{}
	}
	sums := new(shape)
	s.byText[strings.Clone(text)] = sums
	return sums
}

// Reset forgets every shape.
func (s *Shapes) Reset() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sums := range s.byText {
		sums.forgotten.Store(true)
	}
	clear(s.byText)
}

// Timing is one shape's sums.
type Timing struct {
	Text            string
	Calls, Failures int64
	Total, Longest  time.Duration
}

// Timings returns every shape, those with the most total time first.
func (s *Shapes) Timings() []Timing {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sorted()
}

func (s *Shapes) sorted() (timings []Timing) {
	for text, sums := range s.byText {
		timings = append(timings, Timing{text, sums.calls.Load(), sums.failures.Load(), time.Duration(sums.total.Load()), time.Duration(sums.longest.Load())})
	}
	slices.SortFunc(timings, mostTimeFirst)
	return timings
}

func mostTimeFirst(a, b Timing) int { return cmp.Compare(b.Total, a.Total) }

// Merge sums the timings that have the same text, and returns those with the most total time first.
func Merge(timings []Timing) []Timing {
	sums := map[string]Timing{}
	for _, t := range timings {
		sum := sums[t.Text]
		sums[t.Text] = Timing{t.Text, sum.Calls + t.Calls, sum.Failures + t.Failures, sum.Total + t.Total, max(sum.Longest, t.Longest)}
	}
	return slices.SortedFunc(maps.Values(sums), mostTimeFirst)
}
