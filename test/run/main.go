// Command run runs the project's tests side by side. Call it from the checkout's root:
//
//	go run ./test/run [-jobs N] [-record] SUITE...
//
// "go test" runs a package's tests one after another, and most of ours share a cluster whose nodes they
// kill, so they cannot call t.Parallel. This command cuts each package into batches, and runs each batch in a
// process of its own, which starts its own cluster. One limit covers all packages, since a starved cluster fails over.
//
// A test must therefore not depend on another. The run fails unless every listed test has reported a result.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"golang.org/x/sync/errgroup"
)

const durationsFile = "test/run/durations.txt"

func main() {
	// Tests spend much of their time waiting, so even a small machine runs several.
	jobs := flag.Int("jobs", max(4, runtime.NumCPU()), "how many batches run at once")
	record := flag.Bool("record", false, "rewrite "+durationsFile+", by which the longest tests start first")
	flag.Parse()
	log.SetFlags(0)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx, flag.Args(), *jobs, *record); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, names []string, jobs int, record bool) error {
	known, err := readDurations(durationsFile)
	if err != nil {
		return err
	}
	programs, err := buildSuites(ctx, names)
	if err != nil {
		return err
	}
	batches := schedule(programs, known)
	results := newReport(os.Stdout, batches)
	var workers errgroup.Group
	workers.SetLimit(jobs)
	for _, b := range batches {
		workers.Go(func() error {
			if ctx.Err() == nil {
				results.add(b.run(ctx))
			}
			return ctx.Err()
		})
	}
	if err := workers.Wait(); err != nil {
		return fmt.Errorf("not all tests have run: %w", err)
	}
	if record {
		if err := results.durations.write(durationsFile); err != nil {
			return err
		}
	}
	return results.close()
}
