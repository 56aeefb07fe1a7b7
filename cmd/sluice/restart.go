package main

import (
	"log/slog"
	"os"
	"syscall"
	"time"
)

// restart replaces this process by a new run of the same command, as soon as that could open its files. It returns only if that fails.
func restart() {
	const enough = 64
	slog.Warn("starting again, since descriptors have run out")
	for limit := new(syscall.Rlimit); syscall.Getrlimit(syscall.RLIMIT_NOFILE, limit) == nil && limit.Cur < enough; {
		time.Sleep(100 * time.Millisecond)
	}
	program, err := os.Executable()
	if err == nil {
		err = syscall.Exec(program, os.Args, os.Environ()) //nolint:gosec // it is this program
	}
	slog.Error("cannot start again", "error", err)
}
