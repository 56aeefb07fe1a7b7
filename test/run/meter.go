package main

import (
	"fmt"
	"os"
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
