package placement

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/cores"
)

// A period tells of the present if it lies between these. Linux counts idle time in steps of 10 ms.
const shortestPeriod, staleAfter = time.Second, 20 * time.Second

// Meter measures the Usage of this process's machine. The zero value is ready.
type Meter struct {
	mu          sync.Mutex
	last        totals
	sparedUntil time.Duration
}

// totals are since some start. Times are in seconds, summed over the processors.
type totals struct {
	at                    time.Time
	idle, working, stolen float64
	transactions          uint64
}

// Spare makes the machine Spared for SpareTime.
func (m *Meter) Spare() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sparedUntil = alarm.Now() + SpareTime
}

// Read returns the Usage since it was last called, given a running count of transactions.
func (m *Meter) Read(transactions uint64) (Usage, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return Usage{}, err
	}
	stat, err := proc.Stat()
	if err != nil {
		return Usage{}, err
	}
	now := totals{at: time.Now(), transactions: transactions}
	for id, cpu := range stat.CPU {
		if cores.All.IsSet(int(id)) {
			now.idle += cpu.Idle + cpu.Iowait
			now.working += cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
			now.stolen += cpu.Steal
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	usage := now.since(m.last, float64(cores.MaxThreads)*speed())
	m.last, usage.Spared = now, alarm.Now() < m.sparedUntil
	return usage, nil
}

func (t totals) since(old totals, power float64) Usage {
	period, idle, working, stolen := t.at.Sub(old.at), t.idle-old.idle, t.working-old.working, t.stolen-old.stolen
	all := idle + working + stolen
	if period < shortestPeriod || period > staleAfter || all <= 0 || t.transactions < old.transactions {
		return Usage{}
	}
	// A host takes time only from a processor that wants to run, and too little of that tells nothing.
	lost := stolen / max(working+stolen, all/2)
	return Usage{Busy: 1 - idle/all, Power: power * (1 - lost), Rate: float64(t.transactions-old.transactions) / period.Seconds()}
}

// speed returns how often one processor does a fixed task in a second. Each try is short, so that most are not interrupted.
func speed() float64 {
	var times [7]time.Duration
	var numbers [2048]uint64
	for try := range times {
		for i := range numbers {
			numbers[i] = rand.Uint64()
		}
		began := time.Now()
		slices.Sort(numbers[:])
		times[try] = time.Since(began)
	}
	return 1 / slices.Min(times[:]).Seconds()
}
