package local

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
)

// Signal sends a signal to those of the processes that still exist. After
// SIGKILL it waits until they have gone, and after SIGSTOP until none of their
// threads runs: the kernel leaves a stop to one thread, and until that one gets
// a processor the others carry on.
func Signal(signal syscall.Signal, pids ...int) error {
	var processes []process
	for _, pid := range pids {
		processes = append(processes, inspect(pid).process)
	}
	return deliver(signal, processes)
}

// Signal signals a node's own process, as the function Signal does.
func (c *Cluster) Signal(name string, signal syscall.Signal) error {
	p := c.process(name)
	if !p.alive {
		return fmt.Errorf("%s is not running", name)
	}
	return deliver(signal, []process{p.process})
}

// SignalPostgres signals every process of the shard nodes' PostgreSQL, as the function Signal does.
func (c *Cluster) SignalPostgres(signal syscall.Signal, names ...string) error {
	nodes, err := c.named(names)
	for processes := c.postgresOf(nodes); err == nil; {
		if err = deliver(signal, processes); signal != syscall.SIGSTOP {
			break
		}
		// A postmaster may have forked between the listing and its stop.
		if processes = slices.DeleteFunc(c.postgresOf(nodes), process.still); len(processes) == 0 {
			break
		}
	}
	return err
}

func deliver(signal syscall.Signal, processes []process) error {
	for _, p := range processes {
		p.signal(signal)
	}
	switch {
	case signal == syscall.SIGKILL && !awaitAll(signalLimit, process.gone, processes):
		return errors.New("some processes would not end; they may belong to another user")
	case signal == syscall.SIGSTOP && !awaitAll(signalLimit, process.still, processes):
		return errors.New("some processes would not stop; they may belong to another user")
	}
	return nil
}

// still reports whether the process has gone, or every thread of it is stopped.
func (p process) still() bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", p.pid))
	return p.gone() || !slices.ContainsFunc(threads, func(path string) bool { return readStat(p.pid, path).runs })
}
