package drive

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/tools/client"
)

const (
	ticksPerSecond = 100 // the unit of /proc, on every Linux
	cpuEvery       = 5   // seconds between passes over /proc, which are costly with thousands of backends
	gatewayRole    = "gateway"
)

// Usage is what the servers spent and counted during the measured time.
type Usage struct {
	// CPU is the seconds used by each role's processes and their descendants.
	CPU map[string]float64 `json:"server_cpu_seconds"`
	// ClientCPU is the seconds that the benchmark itself used.
	ClientCPU float64 `json:"client_cpu_seconds"`
	// GatewayMemory is the highest resident size of any gateway, sampled each second.
	GatewayMemory int64 `json:"peak_gateway_bytes"`
	// Stats is the growth of sluice.stats on each gateway that answered at both ends.
	Stats map[string]map[string]int64 `json:"gateway_stats"`
}

// watchServers returns at the end of the measured time.
func (r *run) watchServers(ctx context.Context) Usage {
	usage := Usage{CPU: map[string]float64{}, Stats: map[string]map[string]int64{}}
	alarm.Sleep(ctx, time.Until(r.env.Start))
	var stats sync.WaitGroup
	var before map[string]map[string]int64
	stats.Go(func() { before = r.readStats(ctx) })
	roles := r.options.roles
	first, clientFirst := treeCPU(roles), ownCPU()
	latest := map[int]float64{}
	for i := 1; i <= len(r.seconds) && alarm.Sleep(ctx, time.Until(r.env.Start.Add(time.Duration(i)*time.Second))); i++ {
		usage.GatewayMemory = max(usage.GatewayMemory, largestGateway(roles))
		if i%cpuEvery == 0 || i == len(r.seconds) {
			// A node that was killed keeps the last figure seen.
			for pid, seconds := range treeCPU(roles) {
				latest[pid] = max(latest[pid], seconds)
			}
		}
	}
	usage.ClientCPU = ownCPU() - clientFirst
	for pid, seconds := range latest {
		usage.CPU[roles[pid]] += max(seconds-first[pid], 0)
	}
	stats.Wait()
	for gateway, after := range r.readStats(ctx) {
		if before[gateway] != nil {
			for name := range after {
				after[name] = max(after[name]-before[gateway][name], 0)
			}
			usage.Stats[gateway] = after
		}
	}
	return usage
}

// treeCPU charges every process to its nearest ancestor among roots. One that
// has ended is still counted, in the figure of the parent that waited for it.
func treeCPU(roots map[int]string) map[int]float64 {
	if len(roots) == 0 {
		return nil
	}
	processes, _ := procfs.AllProcs()
	stats := make(map[int]procfs.ProcStat, len(processes))
	for _, p := range processes {
		if stat, err := p.Stat(); err == nil {
			stats[p.PID] = stat
		}
	}
	seconds := map[int]float64{}
	for pid, stat := range stats {
		for pid != 0 && roots[pid] == "" {
			pid = stats[pid].PPID
		}
		if pid != 0 {
			seconds[pid] += float64(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime) / ticksPerSecond
		}
	}
	return seconds
}

func statOf(pid int) (stat procfs.ProcStat) {
	if p, err := procfs.NewProc(pid); err == nil {
		stat, _ = p.Stat()
	}
	return stat
}

func ownCPU() float64 { return statOf(os.Getpid()).CPUTime() }

func largestGateway(roles map[int]string) (bytes int64) {
	for pid, role := range roles {
		if role == gatewayRole {
			bytes = max(bytes, int64(statOf(pid).ResidentMemory()))
		}
	}
	return bytes
}

func (r *run) readStats(ctx context.Context) map[string]map[string]int64 {
	if r.env.Layout.System != Sluice {
		return nil
	}
	const patience = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var mu sync.Mutex
	var group sync.WaitGroup
	all := map[string]map[string]int64{}
	for _, server := range r.env.Servers {
		group.Go(func() {
			conn, err := client.Connect(ctx, server)
			if err != nil {
				return
			}
			defer conn.Close()
			conn.Timeout = patience
			result, err := conn.Query("SELECT * FROM sluice.stats")
			if err != nil {
				return
			}
			counters := map[string]int64{}
			for _, row := range result.Rows {
				counters[string(row.Text(0))] = row.Int(1)
			}
			mu.Lock()
			defer mu.Unlock()
			all[fmt.Sprintf("%s:%d", server.Host, server.Port)] = counters
		})
	}
	group.Wait()
	return all
}
