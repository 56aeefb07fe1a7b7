package main

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// report prints each failure at once, and a line for each package whose last batch has ended.
type report struct {
	mu       sync.Mutex
	out      io.Writer
	began    time.Time
	packages map[*program]*tally
	failures []string
	// durations are those of this run.
	durations durations
}

type tally struct {
	batchesLeft int
	verdicts    map[string]int
	failed      bool
}

func newReport(out io.Writer, batches []batch) *report {
	r := &report{out: out, began: time.Now(), packages: map[*program]*tally{}, durations: durations{}}
	for _, b := range batches {
		if r.packages[b.program] == nil {
			r.packages[b.program] = &tally{verdicts: map[string]int{}}
		}
		r.packages[b.program].batchesLeft++
	}
	return r
}

var progressLine = regexp.MustCompile(`(?m)^\s*(=== (RUN|PAUSE|CONT)|--- PASS).*\n`)

func (r *report) add(o outcome) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.noteDurations(o)
	t := r.packages[o.program]
	var failed []string
	for name, result := range o.results {
		t.verdicts[result.verdict]++
		if result.verdict == "FAIL" {
			failed = append(failed, name)
		}
	}
	if o.err != nil {
		t.failed = true
		slices.Sort(failed)
		r.failures = append(r.failures, fmt.Sprintf("%s: %s (%v)", o.program, strings.Join(failed, " "), o.err))
		fmt.Fprintf(r.out, "\n%s, running %s:\n%s%v\n\n", o.program, strings.Join(o.tests, " "), progressLine.ReplaceAllString(o.output, ""), o.err)
	}
	t.batchesLeft--
	if t.batchesLeft == 0 {
		verdict := map[bool]string{false: "ok  ", true: "FAIL"}[t.failed]
		fmt.Fprintf(r.out, "%s\t%s\t%d passed, %d skipped, by %s\n", verdict, o.program, t.verdicts["PASS"], t.verdicts["SKIP"], time.Since(r.began).Round(time.Second))
	}
}

func (r *report) noteDurations(o outcome) {
	// A test's own time leaves out its parallel subtests.
	ofSubtests := map[string]int{}
	for name, result := range o.results {
		if parent, _, _ := strings.Cut(name, "/"); strings.Count(name, "/") == 1 {
			ofSubtests[parent] += result.seconds
			if slices.Contains(divisible[o.program.dir], parent) {
				r.durations.note(o.program.id(name), result.seconds)
			}
		}
	}
	for _, test := range o.tests {
		r.durations.note(o.program.id(test), max(o.results[test].seconds, ofSubtests[test]))
	}
}

func (r *report) close() error {
	if len(r.failures) > 0 {
		return fmt.Errorf("FAIL\n%s", strings.Join(r.failures, "\n"))
	}
	return nil
}
