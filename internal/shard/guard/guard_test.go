package guard

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNoReadOfALostPageReturns(t *testing.T) {
	const lost = 30
	for _, read := range []struct {
		verb  string
		count int
	}{{"read", 1}, {"read", 3}, {"read", 25}, {"scatter", 2}, {"scatter", 25}} {
		t.Run(fmt.Sprint(read.verb, read.count), func(t *testing.T) {
			s := newScene(t, fullFiles{})
			s.write(table, lost, 1, 0)
			s.first.succeed(read.verb, table, lost-read.count, read.count)
			s.first.start(read.verb, table, lost-read.count+1, read.count)
			s.wantDamage("page 30 of " + table)
		})
	}
}

func TestNoCutFileIsMeasured(t *testing.T) {
	s := newScene(t, fullFiles{})
	s.first.succeed("measure", table, 0, 0)
	check(os.Truncate(filepath.Join(s.dir, table), pageSize))
	s.first.start("measure", table, 0, 0)
	s.wantDamage("the end of " + table)
}

func TestFullFileNeedsItsSuccessor(t *testing.T) {
	s := newScene(t, fullFiles{})
	check(os.Truncate(filepath.Join(s.dir, table), segmentSize))
	s.write(table+".1", 0, tablePages, 'x')
	s.first.succeed("measure", table, 0, 0)
	check(os.Remove(filepath.Join(s.dir, table+".1")))
	s.first.start("measure", table, 0, 0)
	s.wantDamage("the end of " + table + ".1")
}

// countedLengths are fullFiles that count the measurements.
type countedLengths struct {
	fullFiles
	count *atomic.Int64
}

func (b countedLengths) JudgeLength(file string, size func() (int64, error)) error {
	b.count.Add(1)
	return b.fullFiles.JudgeLength(file, size)
}

// PostgreSQL measures each file of a relation in turn.
func TestLargeRelationTakesTwoMeasurementsForEachFile(t *testing.T) {
	const full = 20
	var count atomic.Int64
	s := newScene(t, countedLengths{count: &count})
	names := []string{table}
	for i := range full {
		check(os.Truncate(filepath.Join(s.dir, names[i]), segmentSize))
		names = append(names, nextSegment(names[i]))
		s.write(names[i+1], 0, tablePages, 'x')
	}
	s.first.succeed("measure", names[0], 0, 0)
	if got := count.Load(); got > 4 { // a slow verdict is begun anew
		t.Errorf("the first of %d files took %d measurements", len(names), got)
	}
	check(os.Remove(filepath.Join(s.dir, names[full])))
	s.first.start("measure", names[full-1], 0, 0)
	s.wantDamage(Damage("the end of " + names[full]))
}

func TestNoFailedReadReturns(t *testing.T) {
	s := newScene(t, fullFiles{})
	s.first.start("read", "base/1", 0, 1)
	s.wantFailure(Unreadable{"base/1", unix.EISDIR})
}

// A base backup reads pages that are newer in the buffers, or are just being written.
func TestCopiesAreNotJudged(t *testing.T) {
	s := newScene(t, fullFiles{})
	s.write(table, 0, 1, 0)
	s.write("unknown", 0, 1, 0)
	s.first.succeed("copy", table, 0, 1)
	s.first.succeed("read", "unknown", 0, 1)
	s.first.succeed("measure", "unknown", 0, 0)
	s.wantNoFailure()
}

func TestNoRingCanBeMade(t *testing.T) {
	s := newScene(t, fullFiles{})
	s.first.start("ring", table, 0, 0)
	s.first.want(unix.EPERM)
}

// pausedScene returns once the guard has read a lost page for the first reader. It gives its verdict after wake.
func pausedScene(t *testing.T) (s *scene, wake func()) {
	paused, woken := make(chan struct{}), make(chan struct{})
	var once atomic.Bool
	s = newScene(t, fullFiles{before: func() {
		if !once.Swap(true) {
			close(paused)
			<-woken
		}
	}})
	s.write(table, 0, 1, 0)
	s.first.start("read", table, 0, 1)
	<-paused
	return s, func() { close(woken) }
}

func TestPausedGuardLeavesTheNextServerAlone(t *testing.T) {
	s, wake := pausedScene(t)
	s.first.kill()
	s.write(table, 0, tablePages, 'y')
	wake()
	s.wantNoFailure()
	if len(bytes.Trim(must(os.ReadFile(filepath.Join(s.dir, table))), "y")) > 0 {
		t.Error("the guard has changed the file")
	}
}

// By then the page may be in the buffers, and rightly newer there than on the disk.
func TestVerdictOnAnInterruptedCallIsVoid(t *testing.T) {
	s, wake := pausedScene(t)
	s.write(table, 0, 1, 'y')
	s.first.interrupt()
	s.first.want(nil)
	wake()
	s.wantNoFailure()
}

func TestSignalsFailNoCall(t *testing.T) {
	s := newScene(t, fullFiles{})
	s.first.succeed("read", table, 0, 1)
	for i := range 3000 {
		s.first.start([]string{"read", "scatter", "measure"}[i%3], table, 0, 2)
		for range i % 20 {
			s.first.interrupt()
		}
		s.first.want(nil)
	}
	s.wantNoFailure()
}

func TestSlowVerdictHoldsUpNoOtherAndEndsInSilence(t *testing.T) {
	s, wake := pausedScene(t)
	defer wake()
	for range silentPulses {
		s.pulses <- struct{}{}
		s.second.succeed("read", table, 1, 1)
	}
	if len(s.failures) > 0 {
		t.Fatalf("the guard gave up early: %v", <-s.failures)
	}
	s.pulses <- struct{}{}
	s.pulses <- struct{}{} // the one before has been dealt with
	if len(s.failures) == 0 || !errors.Is(<-s.failures, ErrSilent) {
		t.Error("the guard does not report its silence")
	}
}

func TestCallsWaitOnceTheGuardHasGone(t *testing.T) {
	s := newScene(t, fullFiles{})
	s.first.succeed("read", table, 0, 1)
	s.second.succeed("read", table, 0, 1)
	s.Close()
	s.second.succeed("replay", table, 0, 1) // which never needed it
	s.first.start("read", table, 0, 1)
	s.first.wantNoResult()
}

func TestNoFileStaysOpen(t *testing.T) {
	s := newScene(t, fullFiles{})
	openFiles := func() int { return len(must(os.ReadDir("/proc/self/fd"))) }
	before := openFiles()
	for i := range 2 * maxFiles {
		name := fmt.Sprint("base/1/1", i)
		s.write(name, 0, 2, 'x')
		s.first.succeed("scatter", name, 0, 2)
	}
	if s.wantNoFailure(); openFiles() > before+maxFiles {
		t.Errorf("%d files are open, and %d were", openFiles(), before)
	}
	for range 3 {
		s.pulses <- struct{}{}
	}
	if openFiles() > before {
		t.Errorf("%d files stay open, and %d were", openFiles(), before)
	}
}

func TestFileThatTakesAnothersNameIsJudgedItself(t *testing.T) {
	s := newScene(t, fullFiles{})
	s.first.succeed("read", table, 0, 1)
	check(os.Remove(filepath.Join(s.dir, table)))
	s.write(table, 0, 1, 0)
	s.first.start("read", table, 0, 1)
	s.wantDamage("page 0 of " + table)
}

func TestLostPageEndsARun(t *testing.T) {
	s := newScene(t, fullFiles{})
	s.write(table, 0, 10*busyCalls, 'x')
	s.first.succeed("scan", table, 0, 10*busyCalls)
	s.write(table, 9*busyCalls, 1, 0)
	s.first.start("scan", table, 0, 10*busyCalls)
	s.wantDamage(Damage(fmt.Sprint("page ", 9*busyCalls, " of ", table)))
}

func TestReadWaitsWhileNoFileCanBeOpened(t *testing.T) {
	s := newScene(t, fullFiles{})
	s.write("unknown", 0, 1, 0)
	s.first.succeed("read", "unknown", 0, 1)
	s.write(table, 0, 1, 0)
	var limit unix.Rlimit
	check(unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	check(unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: limit.Max}))
	func() {
		defer func() { check(unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)) }()
		s.first.start("read", table, 0, 1)
		s.first.wantNoResult()
	}()
	s.wantDamage("page 0 of " + table)
}

// The kernel allows one listener, and some container runtimes take it.
func TestSecondFilterIsRefused(t *testing.T) {
	refusal := make(chan error)
	go func() {
		runtime.LockOSThread()
		defer must(listen()).close()
		_, err := Start(Config{})
		refusal <- err
	}()
	if err := <-refusal; !errors.Is(err, ErrRefused) {
		t.Errorf("got %v, want a refusal", err)
	}
}
