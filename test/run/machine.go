package main

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// laneCores is the size of a lane. A test so has the same processors and as few neighbours on a large machine as on a small one.
	laneCores = 4
	// leastCores is what a batch counts for at least, since even one that mostly waits has bursts, and needs memory and ports.
	leastCores = 0.4
	// lookEvery is how often the lanes' idle time is read, and so how often a cluster may start in one.
	lookEvery = time.Second
	// leastIdle is the share of a lane that must be idle for another cluster to start there, whatever the weights say.
	leastIdle = 0.15
	// trustedFor is how many CPU-seconds of evidence it takes to half believe that the machine is slower than the weights' was.
	trustedFor = 200
)

// machine is the processors, cut into lanes. A batch and all that it starts stay in their lane, so a greedy one starves no other lane.
type machine struct {
	lanes []*lane
	fill  float64
	times processorTimes
	// planned and used are the CPU-seconds of the batches that have ended.
	planned, used float64
}

type lane struct {
	cores   []int
	batches int
	// booked is the cores that its batches need.
	booked float64
	// busy says that it had too little idle time when last looked at, or has taken a batch since.
	busy bool
}

func allowedCores() (cores []int) {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		for core := range runtime.NumCPU() {
			allowed.Set(core)
		}
	}
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

func newMachine(cores []int, fill float64) *machine {
	m := &machine{fill: fill}
	count := max(1, len(cores)/laneCores)
	for i := range count {
		m.lanes = append(m.lanes, &lane{cores: cores[i*len(cores)/count : (i+1)*len(cores)/count]})
	}
	return m
}

// booking is a batch's hold on some lanes.
type booking struct {
	batch
	lanes []*lane
	took  weight
}

// runAll calls run for each batch as soon as it fits, and returns when all calls have. It starts none once ctx has ended.
func (m *machine) runAll(ctx context.Context, waiting []batch, run func(batch, []int) weight) {
	ended, looks := make(chan booking), time.Tick(lookEvery)
	for running := 0; ; {
		var admitted []booking
		if ctx.Err() == nil {
			admitted, waiting = m.admit(waiting)
		}
		for _, b := range admitted {
			go func() {
				b.took = run(b.batch, b.cores())
				ended <- b
			}()
		}
		if running += len(admitted); running == 0 {
			return
		}
		select {
		case b := <-ended:
			running--
			m.end(b)
		case <-looks:
			m.look(readProcessorTimes())
		}
	}
}

// look guards against weights that are too low, and against other work on the machine.
func (m *machine) look(now processorTimes) {
	for _, l := range m.lanes {
		l.busy = now.idleSince(m.times, l.cores) < leastIdle
	}
	m.times = now
}

// admit books lanes for the batches that fit. One that does not fit keeps later ones out of the emptiest lanes, so its turn comes.
func (m *machine) admit(waiting []batch) (admitted []booking, left []batch) {
	open := slices.Clone(m.lanes)
	for _, b := range waiting {
		slices.SortStableFunc(open, func(x, y *lane) int { return cmp.Compare(m.room(y), m.room(x)) })
		wanted := min(max(1, kinds[b.kind].lanes), len(m.lanes))
		fitting := slices.DeleteFunc(slices.Clone(open), func(l *lane) bool { return !m.fits(b, l) })
		if len(fitting) < wanted {
			open, left = open[min(wanted, len(open)):], append(left, b)
			continue
		}
		admitted = append(admitted, booking{batch: b, lanes: fitting[:wanted]})
		m.count(admitted[len(admitted)-1], 1)
	}
	return admitted, left
}

func (m *machine) fits(b batch, l *lane) bool {
	return l.batches == 0 || m.need(b, l) <= m.room(l) && (!l.busy || !b.program.servers)
}

func (m *machine) room(l *lane) float64 { return m.fill*float64(len(l.cores))/m.slowness() - l.booked }

// slowness is how many times their weights the tests take here. Their deadlines do not stretch, so a slow machine runs fewer at once.
// It is capped, so that the run still ends within CI's limit.
func (m *machine) slowness() float64 {
	return min(max(1, (m.used+trustedFor)/(m.planned+trustedFor)), 1.6)
}

func (m *machine) end(b booking) {
	m.planned, m.used = m.planned+b.weight.cpu, m.used+b.took.cpu
	m.count(b, -1)
}

func (m *machine) need(b batch, l *lane) float64 {
	whole := m.fill * float64(len(l.cores))
	switch {
	case kinds[b.kind].lanes > 0:
		return whole
	case !b.program.servers: // nothing is gained by leaving it room to spare
		return min(whole, 0.99*m.fill*max(leastCores, b.weight.cores()))
	}
	return min(whole, max(leastCores, b.weight.cores()))
}

// count adds a booking to its lanes, or with a sign of -1 takes it out.
func (m *machine) count(b booking, sign int) {
	for _, l := range b.lanes {
		l.batches, l.booked = l.batches+sign, l.booked+float64(sign)*m.need(b.batch, l)
		l.busy = l.busy || sign > 0 && b.program.servers
	}
}

func (b booking) cores() (cores []int) {
	for _, l := range b.lanes {
		cores = append(cores, l.cores...)
	}
	return cores
}
