package main

import (
	"bytes"
	"io"
	"time"
)

const (
	// logPatience is how long a node waits for one line of its log to be written.
	logPatience = 100 * time.Millisecond
	// maxLogLines may wait for a log that has stalled. Further ones are dropped.
	maxLogLines = 1024
)

// patientWriter keeps a reader that has stopped reading, or a disk that hangs, from stopping the node that logs there.
// Its caller makes one Write at a time.
type patientWriter struct {
	lines   chan []byte
	written chan struct{}
	pending int
}

func newPatientWriter(out io.Writer) *patientWriter {
	w := &patientWriter{lines: make(chan []byte, maxLogLines), written: make(chan struct{}, maxLogLines)}
	go func() {
		for line := range w.lines {
			_, _ = out.Write(line) // there is nowhere to report it
			w.written <- struct{}{}
		}
	}()
	return w
}

func (w *patientWriter) Write(line []byte) (int, error) {
	for len(w.written) > 0 {
		<-w.written
		w.pending--
	}
	if w.pending == maxLogLines {
		return len(line), nil
	}
	w.lines <- bytes.Clone(line)
	w.pending++
	// Waiting keeps the last lines before a crash. Behind a line that is late already, it would be in vain.
	if w.pending == 1 {
		select {
		case <-w.written:
			w.pending--
		case <-time.After(logPatience):
		}
	}
	return len(line), nil
}
