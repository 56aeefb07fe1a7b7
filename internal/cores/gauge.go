package cores

import "time"

// Gauge measures the processors' idle time for a caller that does not Adjust. It keeps the kernel's files open for good.
type Gauge struct {
	kernel *kernelTimes
	at     time.Time
	idle   time.Duration
}

// Spare returns the share of the time since the last call for which All were idle. The first call returns 1.
func (g *Gauge) Spare() float64 {
	before := *g
	if g.kernel == nil {
		g.kernel = openKernelTimes()
	}
	g.at, g.idle = time.Now(), 0
	for _, idle := range g.kernel.idle() {
		g.idle += idle
	}
	if before.kernel == nil {
		return 1
	}
	return float64(g.idle-before.idle) / float64(g.at.Sub(before.at)) / float64(All.Count())
}
