package admit

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/strain"
)

const (
	// slowestPace and fastestPace are in bytes a second. At the fastest nothing is held back.
	slowestPace, fastestPace = 16 << 20, 1 << 30
	paceInterval             = 100 * time.Millisecond
	// company is how many short requests in an interval are worth making way for.
	company = 20
)

// Pacer sets the speed of large results. It halves while short work meets
// busy processors, and otherwise creeps back. The zero value holds nothing back.
type Pacer struct {
	short, strained atomic.Int64

	mu    sync.Mutex
	pace  float64
	moved time.Time
}

// Report takes the strain that one short request met.
func (p *Pacer) Report(level strain.Level) {
	if p.short.Add(1); level != strain.Easy {
		p.strained.Add(1)
	}
}

// Time returns how long that many bytes of one result should take.
func (p *Pacer) Time(now time.Time, bytes int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if elapsed := now.Sub(p.moved); elapsed >= paceInterval {
		short, strained := p.short.Swap(0), p.strained.Swap(0)
		switch {
		case short < company*int64(elapsed/paceInterval):
			p.pace = fastestPace
		case strained > short/8:
			p.pace = max(p.pace/2, slowestPace)
		default:
			p.pace = min(max(p.pace*1.05, slowestPace), fastestPace)
		}
		p.moved = now
	}
	if p.pace == fastestPace {
		return 0
	}
	return time.Duration(float64(bytes) / p.pace * float64(time.Second))
}
