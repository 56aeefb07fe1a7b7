package local

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/sluicedb/sluice/internal/shard/postgres"
)

const pollInterval = 10 * time.Millisecond

// process identifies one process for good: ids are reused, but not with the same start time and boot.
type process struct {
	pid   int
	birth string
}

var bootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id))
})

type processInfo struct {
	process
	parent        int
	alive, frozen bool
	runs          bool          // of the thread whose state was read
	worked        time.Duration // on a processor
}

func inspect(pid int) processInfo { return readStat(pid, fmt.Sprintf("/proc/%d/stat", pid)) }

func readStat(pid int, path string) (info processInfo) {
	stat, _ := os.ReadFile(path)
	open, end := bytes.IndexByte(stat, '('), bytes.LastIndexByte(stat, ')')
	fields := strings.Fields(string(stat[end+1:]))
	const state, parent, user, system, threads, started = 0, 1, 11, 12, 17, 19 // of the fields after the command, in proc(5)
	if open < 0 || len(fields) <= started {
		return info
	}
	info.process = process{pid, bootID() + "/" + fields[started]}
	info.parent, _ = strconv.Atoi(fields[parent])
	for _, field := range []int{user, system} {
		ticks, _ := strconv.Atoi(fields[field])
		info.worked += time.Duration(ticks) * time.Second / 100 // USER_HZ
	}
	// A zombie's files and ports stay open until its last thread has gone.
	info.alive = fields[state] != "Z" && fields[state] != "X" || fields[threads] != "1" && fields[threads] != "0"
	info.frozen, info.runs = fields[state] == "T", !strings.Contains("TtZX", fields[state])
	return info
}

func (p process) gone() bool {
	info := inspect(p.pid)
	return !info.alive || info.process != p
}

func (p process) signal(signal syscall.Signal) {
	if !p.gone() {
		_ = syscall.Kill(p.pid, signal) // the caller waits for the effect
	}
}

// awaitAll reports whether all processes reached a state in time.
func awaitAll(limit time.Duration, reached func(process) bool, processes []process) bool {
	deadline := time.Now().Add(limit)
	for _, p := range processes {
		for ; !reached(p); time.Sleep(pollInterval) {
			if time.Now().After(deadline) {
				return false
			}
		}
	}
	return true
}

// postgresUnder finds the processes of the PostgreSQL servers whose data lies under dirs.
func postgresUnder(dirs ...string) (found []processInfo) {
	var prefixes []string
	for _, dir := range dirs {
		if resolved, err := filepath.EvalSymlinks(dir); err == nil {
			dir = resolved
		}
		prefixes = append(prefixes, dir+"/")
	}
	workers, _ := postgres.Workers()
	for _, w := range workers {
		under := func(prefix string) bool { return strings.HasPrefix(w.Path+"/", prefix) }
		if !slices.ContainsFunc(prefixes, under) {
			continue
		}
		if info := inspect(w.PID); info.alive {
			found = append(found, info)
		}
	}
	return found
}
