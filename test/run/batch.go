package main

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// batch is the tests that one process runs.
type batch struct {
	program *program
	// tests run without the subtests in skip.
	tests, skip []string
	kind        kind
	weight      weight
	// spare says not to start the package's shared cluster.
	spare bool
}

// outcome is what became of a batch.
type outcome struct {
	batch
	cores []int
	*transcript
	err error
}

func (b batch) run(ctx context.Context, cores []int) outcome {
	// Tests that call t.Parallel start clusters of their own.
	cmd := b.program.command(ctx, "-test.v=test2json", "-test.timeout=30m", "-test.parallel=2", "-test.paniconexit0",
		"-test.run="+pattern(b.tests), "-test.skip="+pattern(b.skip))
	if b.spare {
		cmd.Args = append(cmd.Args, "-no-shared-cluster")
	}
	underKeeper(cmd, cores)
	o := outcome{batch: b, cores: cores, transcript: newTranscript(b.program.weighedAs)}
	out, err := cmd.StdoutPipe()
	if cmd.Stderr = cmd.Stdout; err == nil {
		err = cmd.Start()
	}
	if err == nil {
		err = errors.Join(o.read(out, func() float64 { return cpuBelow(cmd.Process.Pid) }), cmd.Wait())
	}
	for _, test := range b.tests {
		// A subtest may have been renamed since it was recorded. It then runs with the rest of its test.
		if parent, _, _ := strings.Cut(test, "/"); o.verdicts[parent] == "" {
			err = errors.Join(err, fmt.Errorf("%s gave no result", parent))
		}
	}
	o.err = err
	return o
}

// pattern matches exactly these tests and subtests, in the syntax of -test.run.
func pattern(names []string) string {
	var choices []string
	for _, name := range names {
		choices = append(choices, "^"+strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^")+"$")
	}
	return strings.Join(choices, "|")
}
