// Command run runs the project's tests side by side. Call it from the checkout's root:
//
//	go run ./test/run [-record FILE] [-only REGEXP] NAME...
//
// Each name is a tier (gate or deep), a suite, or a package such as ./test/sql.
//
// "go test" runs a package's tests one after another, and most of ours share a cluster whose nodes they
// kill, so they cannot call t.Parallel. This command cuts each package into batches, and runs each batch in a
// process of its own, which starts its own cluster. A starved cluster fails over, so a batch starts only
// when the processors that it is known to need are free.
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
	"regexp"
	"syscall"

	"golang.org/x/sync/errgroup"
)

const weightsFile = "test/run/weights.txt"

var (
	record = flag.String("record", os.Getenv("SLUICE_TEST_RECORD"), "write "+weightsFile+", brought up to date by this run, to this `file`")
	only   = flag.String("only", "", "run only the tests whose names match this `regexp`")
	beside = flag.String("beside", "", "a shell `command` that runs beside the build, and must succeed before any test starts")
	fill   = flag.Float64("fill", 0.8, "the `share` of the processors that tests are planned to use")
)

func main() {
	keepIfAsked()
	flag.Parse()
	log.SetFlags(0)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	if err := run(ctx, flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, names []string) error {
	known, err := readWeights(weightsFile)
	if err != nil {
		return err
	}
	chosen, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	programs, err := findPrograms(ctx, names)
	if err != nil {
		return err
	}
	building := startMeter()
	var steps errgroup.Group
	steps.Go(func() error { return build(ctx, programs, chosen) })
	steps.Go(func() error {
		_, err := output(tool(ctx, "sh", "-c", *beside))
		return err
	})
	if err := steps.Wait(); err != nil {
		return err
	}
	fmt.Println("Built in", building)

	batches := schedule(programs, known)
	results := newReport(os.Stdout, batches, known)
	newMachine(allowedCores(), *fill).runAll(ctx, batches, func(b batch, cores []int) weight {
		o := b.run(ctx, cores)
		results.add(o)
		return o.total
	})
	if *record != "" {
		if err := known.write(*record); err != nil {
			log.Print(err)
		}
	}
	return results.close()
}
