package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// batch is the tests that one process runs.
type batch struct {
	program *program
	// tests run without the subtests in skip.
	tests, skip []string
	seconds     int
}

// outcome is what became of a batch.
type outcome struct {
	batch
	// results has every test and subtest that has ended.
	results map[string]result
	output  string
	err     error
}

type result struct {
	// verdict is PASS, FAIL or SKIP.
	verdict string
	seconds int
}

func (b batch) run(ctx context.Context) outcome {
	// Tests that call t.Parallel start clusters of their own, which the limit on batches would not count.
	cmd := b.program.command(ctx, "-test.v", "-test.timeout=30m", "-test.parallel=2", "-test.paniconexit0",
		"-test.run="+pattern(b.tests), "-test.skip="+pattern(b.skip))
	cmd.WaitDelay = time.Minute // for a process that a test has left with its output
	output, err := cmd.CombinedOutput()
	return b.judge(string(output), err)
}

// pattern matches exactly these tests and subtests, in the syntax of -test.run.
func pattern(names []string) string {
	var choices []string
	for _, name := range names {
		choices = append(choices, "^"+strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^")+"$")
	}
	return strings.Join(choices, "|")
}

var resultLine = regexp.MustCompile(`--- (PASS|FAIL|SKIP): (\S+) \(([\d.]+)s\)`)

func (b batch) judge(output string, exit error) outcome {
	o := outcome{batch: b, results: map[string]result{}, output: output, err: exit}
	for _, match := range resultLine.FindAllStringSubmatch(output, -1) {
		seconds, _ := strconv.ParseFloat(match[3], 64)
		o.results[match[2]] = result{match[1], int(math.Round(seconds))}
	}
	for _, test := range b.tests {
		// A subtest may have been renamed since it was recorded. It then runs in the batch of the unknown ones.
		parent, _, _ := strings.Cut(test, "/")
		if _, ended := o.results[parent]; !ended {
			o.err = errors.Join(o.err, fmt.Errorf("%s gave no result", parent))
		}
	}
	return o
}
