package main

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"
)

// meter tells how busy the machine has been since it was started.
type meter struct {
	at           time.Time
	cpu, stalled time.Duration
}

func startMeter() meter {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_CHILDREN, &usage)
	var mean float64
	var micros int64 // stays zero if Linux does not keep it
	pressure, _ := os.ReadFile("/proc/pressure/cpu")
	_, _ = fmt.Sscanf(string(pressure), "some avg10=%f avg60=%f avg300=%f total=%d", &mean, &mean, &mean, &micros)
	return meter{time.Now(), time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), time.Duration(micros) * time.Microsecond}
}

func (m meter) String() string {
	now := startMeter()
	elapsed := now.at.Sub(m.at)
	return fmt.Sprintf("%s, with %.0f CPU-seconds. On this machine's processors, work waited for its turn %.0f%% of the time.",
		elapsed.Round(time.Second), (now.cpu - m.cpu).Seconds(), 100*(now.stalled-m.stalled).Seconds()/elapsed.Seconds())
}

// processorTimes has each processor's idle and total ticks so far.
type processorTimes map[int]struct{ idle, all int64 }

func readProcessorTimes() processorTimes {
	times := processorTimes{}
	stat, _ := os.ReadFile("/proc/stat")
	for line := range strings.Lines(string(stat)) {
		var core int
		var user, nice, system, idle, iowait, irq, softirq, steal int64
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &user, &nice, &system, &idle, &iowait, &irq, &softirq, &steal)
		if err == nil && !strings.HasPrefix(line, "cpu ") {
			times[core] = struct{ idle, all int64 }{idle + iowait, user + nice + system + idle + iowait + irq + softirq + steal}
		}
	}
	return times
}

// idleSince returns the share of the time for which the cores were idle, or 1 if that is unknown.
func (now processorTimes) idleSince(before processorTimes, cores []int) float64 {
	var idle, all int64
	for _, core := range cores {
		idle, all = idle+now[core].idle-before[core].idle, all+now[core].all-before[core].all
	}
	if all <= 0 {
		return 1
	}
	return float64(idle) / float64(all)
}
