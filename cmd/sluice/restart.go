package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"time"
)

var started = time.Now()

const starved = "descriptors or disk space have run out"

// restartIfStarved takes the error with which a node would exit. Libraries flatten that, or blame something else.
// isMeta has a full disk count too, which other nodes sit out by themselves.
func restartIfStarved(ctx context.Context, err error, isMeta bool) {
	if err == nil {
		return
	}
	names := func(errno syscall.Errno) bool { return strings.Contains(err.Error(), errno.Error()) }
	if full := isMeta && names(syscall.ENOSPC); !full && !names(syscall.EMFILE) && canOpenFiles() { // ENFILE's text begins as EMFILE's
		return
	}
	slog.Warn("cannot run", "error", err)
	select {
	case <-time.After(time.Second): // the shortage may be the machine's, or the limit too low for good
		restartUnless(ctx, starved)
	case <-ctx.Done():
	}
}

func canOpenFiles() bool {
	const few = 16
	for range few {
		file, err := os.Open("/")
		if err != nil {
			return !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE)
		}
		defer file.Close()
	}
	return true
}

// restart replaces this process by a new run of the same command, as soon as that could open its files. It returns only if that fails.
func restart() {
	time.Sleep(time.Until(started.Add(time.Second))) // a full disk may end every run at once
	restartUnless(context.Background(), starved)
}

// restartUnless also returns if ctx ends.
func restartUnless(ctx context.Context, reason string) {
	const enough = 64
	slog.Warn("starting again, since " + reason)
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
