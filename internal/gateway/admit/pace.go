package admit

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/strain"
)

const (
	// The paces are in bytes a second. At the fastest nothing is held back.
	defaultSlowest, fastestPace = 16 << 20, 1 << 30
	paceInterval                = 100 * time.Millisecond
	// company is how many short requests in an interval are worth making way for.
	company = 20
)

// Pacer sets the speed of large results. It falls fast while short work meets
// busy processors, and otherwise creeps back.
type Pacer struct {
	// Slowest is the least speed of one result, in bytes a second: 16 MiB by default.
	Slowest int64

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
		switch slowest := float64(cmp.Or(p.Slowest, defaultSlowest)); {
		case short < company*int64(elapsed/paceInterval):
			p.pace = fastestPace
		case strained > short/8:
			p.pace = max(min(p.pace/2, 4*slowest), slowest)
		default:
			p.pace = min(max(p.pace*1.05, slowest), fastestPace)
		}
		p.moved = now
	}
	if p.pace >= fastestPace {
		return 0
	}
	return time.Duration(float64(bytes) / p.pace * float64(time.Second))
}
