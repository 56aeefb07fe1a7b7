package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

// testID names a test, or a subtest as "Test/name", in a "plain" or a "race" build.
type testID struct{ dir, build, name string }

// setup stands for what a batch does before its first test and after its last, such as starting their cluster.
const setup = "TestMain"

// weight is elapsed time and processor time, in seconds.
type weight struct{ seconds, cpu float64 }

func (w weight) plus(o weight) weight { return weight{w.seconds + o.seconds, w.cpu + o.cpu} }

// weights holds what tests once took. It decides only how they are grouped and when they start, and never whether they run.
type weights map[testID]weight

// These are the guesses for a test without an entry.
var (
	withServers = weight{10, 10}
	computing   = weight{0.1, 0.1}
)

func (w weights) of(p *program, test string) weight {
	if known, ok := w[p.id(test)]; ok {
		return known
	} else if p.servers {
		return withServers
	}
	return computing
}

// note records a measure, unless the guess is good enough.
func (w weights) note(p *program, test string, took weight) {
	if w[p.id(test)] = took; !p.servers && max(took.seconds, took.cpu) < 0.5 {
		delete(w, p.id(test))
	}
}

func readWeights(path string) (weights, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	known := weights{}
	for line := range strings.Lines(string(text)) {
		var id testID
		var w weight
		if _, err := fmt.Sscanln(line, &id.dir, &id.build, &id.name, &w.seconds, &w.cpu); err != nil {
			return nil, fmt.Errorf("%s: %q: %w", path, line, err)
		}
		known[id] = w
	}
	return known, nil
}

// write leaves out the tests that no longer exist.
func (w weights) write(path string) error {
	var lines []string
	functions := map[string]map[string]mark{}
	for id, took := range w {
		if functions[id.dir] == nil {
			functions[id.dir], _ = readMarks(id.dir)
		}
		test, _, _ := strings.Cut(id.name, "/")
		if _, exists := functions[id.dir][test]; exists {
			lines = append(lines, fmt.Sprintf("%s %s %s %.1f %.1f\n", id.dir, id.build, id.name, took.seconds, took.cpu))
		}
	}
	slices.Sort(lines)
	return os.WriteFile(path, []byte(strings.Join(lines, "")), 0o644)
}
