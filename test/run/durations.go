package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

// testID names a test, or a subtest as "Test/name".
type testID struct{ dir, name string }

// durations holds how many seconds tests once took, in their slowest suite. It decides only how they are grouped and ordered,
// so an outdated entry costs time and never a test.
type durations map[testID]int

// unknownSeconds is the guess for a test that has no entry. Quicker ones get none.
const unknownSeconds = 2

func (d durations) of(id testID) int { return max(d[id], unknownSeconds) }

func (d durations) note(id testID, seconds int) { d[id] = max(d[id], seconds) }

func readDurations(path string) (durations, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	known := durations{}
	for line := range strings.Lines(string(text)) {
		var id testID
		var seconds int
		if _, err := fmt.Sscanln(line, &id.dir, &id.name, &seconds); err != nil {
			return nil, fmt.Errorf("%s: %q: %w", path, line, err)
		}
		known[id] = seconds
	}
	return known, nil
}

func (d durations) write(path string) error {
	var lines []string
	for id, seconds := range d {
		if seconds > unknownSeconds {
			lines = append(lines, fmt.Sprintln(id.dir, id.name, seconds))
		}
	}
	slices.Sort(lines)
	return os.WriteFile(path, []byte(strings.Join(lines, "")), 0o644)
}
