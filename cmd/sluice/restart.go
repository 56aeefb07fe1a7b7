package main

import (
	"context"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"time"
)

// restartIfStarved takes the error with which a node would exit. Not every library wraps its errors.
func restartIfStarved(ctx context.Context, err error) {
	if err == nil || !strings.Contains(err.Error(), syscall.EMFILE.Error()) { // ENFILE's text begins so too
		return
	}
	slog.Warn("cannot run", "error", err)
	select {
	case <-time.After(time.Second): // the shortage may be the machine's, or the limit too low for good
		restartUnless(ctx)
	case <-ctx.Done():
	}
}

// restart replaces this process by a new run of the same command, as soon as that could open its files. It returns only if that fails.
func restart() { restartUnless(context.Background()) }

// restartUnless also returns if ctx ends.
func restartUnless(ctx context.Context) {
	const enough = 64
	slog.Warn("starting again, since descriptors have run out")
	for limit := new(syscall.Rlimit); syscall.Getrlimit(syscall.RLIMIT_NOFILE, limit) == nil && limit.Cur < enough; {
		if time.Sleep(100 * time.Millisecond); ctx.Err() != nil {
			return
		}
	}
	program, err := os.Executable()
	if err == nil {
		err = syscall.Exec(program, os.Args, os.Environ()) //nolint:gosec // it is this program
	}
	slog.Error("cannot start again", "error", err)
}
