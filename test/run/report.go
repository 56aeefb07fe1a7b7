package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// report prints each failure at once, a line for each package whose last batch has ended, and all failed tests at the end.
type report struct {
	mu       sync.Mutex
	out      io.Writer
	meter    meter
	packages map[*program]*tally
	failures []string
	// weights gets the measures of the tests that pass.
	weights weights
}

type tally struct {
	batchesLeft int
	verdicts    map[string]int
	took        weight
	failed      bool
}

func newReport(out io.Writer, batches []batch, known weights) *report {
	r := &report{out: out, meter: startMeter(), packages: map[*program]*tally{}, weights: known}
	var planned weight
	for _, b := range batches {
		if r.packages[b.program] == nil {
			r.packages[b.program] = &tally{verdicts: map[string]int{}}
		}
		r.packages[b.program].batchesLeft++
		planned = planned.plus(b.weight)
	}
	fmt.Fprintf(out, "Running %d batches, which should take %.0f CPU-seconds.\n", len(batches), planned.cpu)
	return r
}

func (r *report) add(o outcome) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := r.packages[o.program]
	t.took = t.took.plus(o.total)
	for _, verdict := range o.verdicts {
		t.verdicts[verdict]++
	}
	if o.err != nil {
		t.failed = true
		r.fail(o)
	}
	if !o.program.suite.short || o.program.suite.race {
		r.weigh(o)
	}
	if t.batchesLeft--; t.batchesLeft == 0 {
		verdict := map[bool]string{false: "ok  ", true: "FAIL"}[t.failed]
		fmt.Fprintf(r.out, "%s\t%s\t%d passed, %d skipped, %.0f CPU-seconds, by %s\n",
			verdict, o.program, t.verdicts["PASS"], t.verdicts["SKIP"], t.took.cpu, r.elapsed())
	}
}

func (r *report) elapsed() time.Duration { return time.Since(r.meter.at).Round(time.Second) }

func (r *report) fail(o outcome) {
	failed := slices.DeleteFunc(slices.Sorted(maps.Keys(o.verdicts)), func(name string) bool { return o.verdicts[name] != "FAIL" })
	r.failures = append(r.failures, fmt.Sprintf("%s: %s (%v)", o.program, strings.Join(failed, " "), o.err))
	fmt.Fprintf(r.out, "\n%s, running %s:\n%s%v\n", o.program, strings.Join(o.tests, " "), &o.output, o.err)
	fmt.Fprintf(r.out, "This batch ended at %s. It took %.0f s and %.0f CPU-seconds on processors %v, where %.0f and %.0f were planned.\n\n",
		r.elapsed(), o.total.seconds, o.total.cpu, o.cores, o.weight.seconds, o.weight.cpu)
}

func (r *report) weigh(o outcome) {
	for name, took := range o.took {
		// The batch of a subtest runs only a little of its test.
		whole := strings.Contains(name, "/") || slices.Contains(o.tests, name)
		if name == setup && !o.spare || whole && o.verdicts[name] != "FAIL" && o.verdicts[name] != "" {
			r.weights.note(o.program, name, took)
		}
	}
}

func (r *report) close() error {
	fmt.Fprintln(r.out, "Tested in", r.meter)
	for p, t := range r.packages {
		if t.batchesLeft > 0 {
			r.failures = append(r.failures, fmt.Sprintf("%s: not all tests have run", p))
		}
	}
	if slices.Sort(r.failures); len(r.failures) > 0 {
		return fmt.Errorf("FAIL\n%s", strings.Join(r.failures, "\n"))
	}
	return nil
}
