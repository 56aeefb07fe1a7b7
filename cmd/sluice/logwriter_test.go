package main

import (
	"bufio"
	"fmt"
	"io"
	"testing"
)

func TestStalledLogKeepsItsFirstLinesAndBlocksNobody(t *testing.T) {
	reader, pipe := io.Pipe()
	w := newPatientWriter(pipe)
	for i := range 2 * maxLogLines {
		fmt.Fprintln(w, i)
	}
	lines := bufio.NewScanner(reader)
	for i := range maxLogLines {
		if lines.Scan(); lines.Text() != fmt.Sprint(i) {
			t.Fatalf("line %d is %q", i, lines.Text())
		}
	}
	fmt.Fprintln(w, "again")
	if lines.Scan(); lines.Text() != "again" {
		t.Errorf("after the stall came %q", lines.Text())
	}
}
