package main

import (
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestMain(m *testing.M) {
	keepIfAsked()
	os.Exit(m.Run())
}

func TestEveryTestIsInOneBatch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, known := &program{suite: &suite{}, dir: "test/any"}, weights{}
		var tests, scheduled []string
		for i, seconds := range rapid.SliceOf(rapid.Float64Range(0, 3*batchSeconds)).Draw(t, "seconds") {
			tests = append(tests, fmt.Sprintf("Test%04d", i))
			p.parts = append(p.parts, part{name: tests[i], kind: anyKind.Draw(t, "kind")})
			known[p.id(tests[i])] = weight{seconds, 1}
		}
		for _, b := range schedule([]*program{p}, known) {
			if len(b.tests) > 1 && b.weight.seconds > batchSeconds {
				t.Errorf("%v take %v", b.tests, b.weight)
			}
			scheduled = append(scheduled, b.tests...)
		}
		if slices.Sort(scheduled); !slices.Equal(scheduled, tests) {
			t.Errorf("scheduled %v of %v", scheduled, tests)
		}
	})
}

const sampleFailure, sampleOrphan = "SLUICE_TEST_SAMPLE_FAILS", "SLUICE_TEST_SAMPLE_ORPHAN"

// TestSample is what the next tests run, in this same binary.
func TestSample(t *testing.T) {
	for _, name := range []string{"a", "ab", "a (b|c) [d", "new"} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(sampleFailure) == name {
				t.Error("failed as asked")
			}
		})
	}
	// Like a node, this process leaves its parent and its session. It works until it has had a second.
	if done := os.Getenv(sampleOrphan); done != "" {
		orphan := exec.Command("sh", "-c", `( (ulimit -t 1; while :; do :; done); : >"$0") &`, done)
		orphan.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		for err := orphan.Run(); err == nil; time.Sleep(10 * time.Millisecond) {
			if _, err := os.Stat(done); err == nil {
				return
			}
		}
		t.Error("the orphan did not start")
	}
}

func sample(env ...string) *program {
	return &program{suite: &suite{env: env}, dir: ".", path: "/proc/self/exe", parts: []part{{name: "TestSample"}}}
}

func TestEverySubtestRunsOnceWhateverIsRecordedOrMarked(t *testing.T) {
	want := map[string]int{"TestSample/a": 1, "TestSample/ab": 1, "TestSample/a_(b|c)_[d": 1, "TestSample/new": 1}
	check := func(p *program, known weights) {
		runs := map[string]int{}
		for _, b := range schedule([]*program{p}, known) {
			o := b.run(t.Context(), allowedCores())
			if o.err != nil {
				t.Fatal(o.err, &o.output)
			}
			for name := range o.verdicts {
				runs[name]++
			}
		}
		if delete(runs, "TestSample"); !maps.Equal(runs, want) {
			t.Errorf("ran %v", runs)
		}
	}
	some := []string{"a", "a_(b|c)_[d", "gone"}
	marked := sample()
	marked.parts = mark{search, some}.divide("TestSample")
	check(marked, weights{})

	divisible["."] = []string{"TestSample"}
	defer delete(divisible, ".")
	for _, seconds := range []float64{1, batchSeconds / 2} {
		p, known := sample(), weights{}
		for _, name := range some {
			known[p.id("TestSample/"+name)] = weight{seconds, 1}
		}
		check(p, known)
	}
}

func TestAFailedOrMissingTestFailsTheRun(t *testing.T) {
	for said, b := range map[string]batch{
		"TestSample/ab":    {program: sample(sampleFailure + "=ab"), tests: []string{"TestSample"}},
		"TestThatNeverRan": {program: sample(), tests: []string{"TestSample", "TestThatNeverRan"}},
	} {
		r := newReport(io.Discard, []batch{b}, weights{})
		r.add(b.run(t.Context(), allowedCores()))
		if err := r.close(); err == nil || !strings.Contains(err.Error(), said) {
			t.Errorf("the run ended with %v, and not for %s", err, said)
		}
	}
	if newReport(io.Discard, []batch{{program: sample()}}, weights{}).close() == nil {
		t.Error("a run passed though a batch never started")
	}
}

func TestATestIsChargedForTheProcessesThatLeaveIt(t *testing.T) {
	b := batch{program: sample(sampleOrphan + "=" + filepath.Join(t.TempDir(), "done")), tests: []string{"TestSample"}}
	if o := b.run(t.Context(), allowedCores()); o.err != nil || o.total.cpu < 0.5 || o.took["TestSample"].seconds < 0.5 {
		t.Errorf("%v: it took %v\n%s", o.err, o.took, &o.output)
	}
}
