package drive

import (
	"encoding/json"
	"fmt"
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	subBits = 6 // 64 buckets for each doubling, so a quantile is at most 1.6% too high
	buckets = 24 << subBits
	never   = buckets - 1
)

// Histogram counts latencies. Any goroutine may add to it.
type Histogram struct{ counts [buckets]atomic.Int64 }

// Add counts one latency.
func (h *Histogram) Add(d time.Duration) {
	micros := uint64(max(d.Microseconds(), 0))
	shift := max(bits.Len64(micros)-subBits-1, 0)
	h.counts[min(shift<<subBits+int(micros>>shift), never-1)].Add(1)
}

// AddNever counts a transaction that did not finish.
func (h *Histogram) AddNever() { h.counts[never].Add(1) }

// Merge adds other's counts to h.
func (h *Histogram) Merge(other *Histogram) {
	for i := range h.counts {
		h.counts[i].Add(other.counts[i].Load())
	}
}

// Count returns how many were added.
func (h *Histogram) Count() (n int64) {
	for i := range h.counts {
		n += h.counts[i].Load()
	}
	return n
}

// Quantile returns the upper edge of the bucket that holds quantile q, or 0 if there is none.
func (h *Histogram) Quantile(q float64) Millis {
	left := int64(math.Ceil(q * float64(h.Count())))
	if left == 0 {
		return 0
	}
	for i := range never {
		if left -= h.counts[i].Load(); left <= 0 {
			shift := max(i>>subBits-1, 0)
			return Millis(int64(i-shift<<subBits+1)<<shift) / 1000
		}
	}
	return Millis(math.Inf(1))
}

// MarshalJSON writes the pairs of bucket and count that are not empty.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	pairs := [][2]int64{}
	for i := range h.counts {
		if n := h.counts[i].Load(); n > 0 {
			pairs = append(pairs, [2]int64{int64(i), n})
		}
	}
	return json.Marshal(pairs)
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (h *Histogram) UnmarshalJSON(b []byte) error {
	var pairs [][2]int64
	if err := json.Unmarshal(b, &pairs); err != nil {
		return err
	}
	for _, pair := range pairs {
		if pair[0] < 0 || pair[0] >= buckets {
			return fmt.Errorf("a histogram has no bucket %d", pair[0])
		}
		h.counts[pair[0]].Store(pair[1])
	}
	return nil
}

// Millis is a latency in milliseconds. It is infinite, and null in JSON, where
// the quantile falls on a refused or abandoned transaction.
type Millis float64

func (m Millis) String() string {
	if math.IsInf(float64(m), 1) {
		return "never"
	}
	return fmt.Sprintf("%.2f", float64(m))
}

// MarshalJSON writes a number or null.
func (m Millis) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}
