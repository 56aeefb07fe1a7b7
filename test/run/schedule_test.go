package main

import (
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestEveryTestIsInOneBatch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, known := &program{dir: "test/any"}, durations{}
		for i, seconds := range rapid.SliceOf(rapid.IntRange(0, 3*batchSeconds)).Draw(t, "seconds") {
			p.tests = append(p.tests, fmt.Sprintf("Test%04d", i))
			known[p.id(p.tests[i])] = seconds
		}
		var scheduled []string
		for _, b := range schedule([]*program{p}, known) {
			if len(b.tests) > 1 && b.seconds > batchSeconds {
				t.Errorf("%v take %d s", b.tests, b.seconds)
			}
			scheduled = append(scheduled, b.tests...)
		}
		if slices.Sort(scheduled); !slices.Equal(scheduled, p.tests) {
			t.Errorf("scheduled %v of %v", scheduled, p.tests)
		}
	})
}

const sampleFailure = "SLUICE_TEST_SAMPLE_FAILS"

// TestSample is what the next two tests run, in this same binary.
func TestSample(t *testing.T) {
	for _, name := range []string{"a", "ab", "a (b|c) [d", "new"} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(sampleFailure) == name {
				t.Error("failed as asked")
			}
		})
	}
}

func sample(env ...string) *program {
	return &program{suite: &suite{env: env}, dir: ".", path: "/proc/self/exe", tests: []string{"TestSample"}}
}

func TestEverySubtestRunsOnceWhateverIsRecorded(t *testing.T) {
	divisible["."] = []string{"TestSample"}
	defer delete(divisible, ".")
	p, known, runs := sample(), durations{}, map[string]int{}
	for _, name := range []string{"a", "a_(b|c)_[d", "gone"} {
		known[p.id("TestSample/"+name)] = batchSeconds / 2
	}
	for _, b := range schedule([]*program{p}, known) {
		o := b.run(t.Context())
		if o.err != nil {
			t.Fatal(o.err, o.output)
		}
		for name := range o.results {
			runs[name]++
		}
	}
	want := map[string]int{"TestSample": 3, "TestSample/a": 1, "TestSample/ab": 1, "TestSample/a_(b|c)_[d": 1, "TestSample/new": 1}
	if !maps.Equal(runs, want) {
		t.Errorf("ran %v", runs)
	}
}

func TestAFailedOrMissingTestFailsTheRun(t *testing.T) {
	for name, b := range map[string]batch{
		"failed":  {program: sample(sampleFailure + "=ab"), tests: []string{"TestSample"}},
		"missing": {program: sample(), tests: []string{"TestSample", "TestThatNeverRan"}},
	} {
		r := newReport(io.Discard, []batch{b})
		if r.add(b.run(t.Context())); r.close() == nil {
			t.Errorf("a run with a %s test passed", name)
		}
	}
}
