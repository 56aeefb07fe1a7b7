package guard

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The test's own program stands in for a backend. It makes one call for each line of input, and prints the result.
const readerVariable = "SLUICE_TEST_READER"

func init() {
	maxFiles = min(maxFiles, 1024) // which a test exceeds
	if os.Getenv(readerVariable) == "" {
		return
	}
	const protection = unix.PROT_READ | unix.PROT_WRITE
	shared := must(unix.Mmap(-1, 0, 1<<20, protection, unix.MAP_SHARED|unix.MAP_ANONYMOUS))
	private := must(unix.Mmap(-1, 0, 1<<20, protection, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	heap, _, _ := unix.Syscall6(unix.SYS_MMAP, uintptr(must(heaps())[1].start), pageSize, protection, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS, 0, 0)
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var verb, name string
		var page, count int64
		_, _ = fmt.Sscan(lines.Text(), &verb, &name, &page, &count)
		fd := must(unix.Open(name, unix.O_RDONLY, 0))
		var err error
		switch verb {
		case "read":
			_, err = unix.Pread(fd, shared[:count*pageSize], page*pageSize)
		case "scan":
			for ; count > 0 && err == nil; page, count = page+1, count-1 {
				_, err = unix.Pread(fd, shared[:pageSize], page*pageSize)
			}
		case "scatter":
			_, err = unix.Preadv(fd, [][]byte{shared[:pageSize], shared[2*pageSize:][:(count-1)*pageSize]}, page*pageSize)
		case "copy":
			_, err = unix.Pread(fd, private[:count*pageSize], page*pageSize)
		case "replay":
			_, _, _ = unix.Syscall6(unix.SYS_PREAD64, uintptr(fd), heap, pageSize, 0, 0, 0)
		case "measure":
			_, err = unix.Seek(fd, 0, io.SeekEnd)
		case "ring":
			var parameters [120]byte
			_, _, err = unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&parameters)), 0)
		}
		check(unix.Close(fd))
		fmt.Println(err)
	}
	os.Exit(0)
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

const (
	table      = "base/1/2"
	tablePages = 40
)

// fullFiles are bounds by which no page begins with a zero, and each file has tablePages.
type fullFiles struct {
	// before, if set, runs between each read and its verdict.
	before func()
}

func (b fullFiles) JudgeRead(file string, offset int64, asked int, got []byte) error {
	if b.before != nil {
		b.before()
	}
	for at := 0; at < asked; at += pageSize {
		if at >= len(got) || got[at] == 0 {
			return fmt.Errorf("page %d of %s", (int(offset)+at)/pageSize, file)
		}
	}
	return nil
}

func (fullFiles) JudgeLength(file string, size func() (int64, error)) error {
	n, err := size()
	if err == nil && n < tablePages*pageSize {
		return fmt.Errorf("the end of %s", file)
	}
	return err
}

// scene is a Guard with two readers, and a data directory with one table.
type scene struct {
	*Guard
	t             *testing.T
	dir           string
	first, second *reader
	failures      chan error
	pulses        chan struct{}
}

type reader struct {
	t       *testing.T
	cmd     *exec.Cmd
	input   io.Writer
	results chan string
}

func newDataDir(t *testing.T) string {
	dir := filepath.Join(t.TempDir(), "data")
	check(os.MkdirAll(filepath.Join(dir, "base/1"), 0o700))
	return dir
}

func newScene(t *testing.T, bounds Bounds) *scene {
	s := &scene{t: t, dir: newDataDir(t), failures: make(chan error, 1), pulses: make(chan struct{})}
	s.write(table, 0, tablePages, 'x')
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		var err error
		s.Guard, err = Start(Config{
			Bounds: bounds, Quick: fullFiles{}, DataDir: "data", Covers: func(file string) bool { return strings.HasPrefix(file, "base/") },
			AsOwner: func() func() { return func() {} }, Pulse: func() <-chan struct{} { return s.pulses }, Fail: func(err error) { s.failures <- err },
		})
		if err == nil {
			t.Cleanup(s.Close)
			s.first, s.second = s.startReader(), s.startReader()
		}
		started <- err
	}()
	check(<-started)
	return s
}

func (s *scene) startReader() *reader {
	r := &reader{t: s.t, cmd: exec.Command(must(os.Executable())), results: make(chan string, 1)}
	r.cmd.Dir, r.cmd.Env, r.cmd.Stderr, r.cmd.ExtraFiles = s.dir, []string{readerVariable + "=1"}, os.Stderr, []*os.File{s.Keepsake()}
	r.cmd.Env = append(r.cmd.Env, "GODEBUG=asyncpreemptoff=1") // whose signals would make it call twice
	r.input = must(r.cmd.StdinPipe())
	output := must(r.cmd.StdoutPipe())
	check(r.cmd.Start())
	go func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			r.results <- lines.Text()
		}
	}()
	s.t.Cleanup(r.kill)
	return r
}

func (s *scene) write(name string, page, count int, filler byte) {
	file := must(os.OpenFile(filepath.Join(s.dir, name), os.O_WRONLY|os.O_CREATE, 0o600))
	must(file.WriteAt([]byte(strings.Repeat(string(filler), count*pageSize)), int64(page)*pageSize))
	check(file.Close())
}

// wantDamage waits for the verdict on the first reader's call.
func (s *scene) wantDamage(sign Damage) {
	s.t.Helper()
	s.wantFailure(sign)
}

func (s *scene) wantFailure(sign error) {
	s.t.Helper()
	select {
	case err := <-s.failures:
		if !errors.Is(err, sign) {
			s.t.Fatalf("the guard failed with %#v, want %q", err, sign)
		}
		s.first.wantNoResult()
	case result := <-s.first.results:
		s.t.Fatalf("the call returned %s, despite %s", result, sign)
	}
}

// wantNoFailure waits until no call is being judged.
func (s *scene) wantNoFailure() {
	s.t.Helper()
	for s.judging() > 0 {
		time.Sleep(time.Millisecond)
	}
	if len(s.failures) > 0 {
		s.t.Fatalf("the guard failed with %v", <-s.failures)
	}
}

func (s *scene) judging() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.waited)
}

func (r *reader) start(verb, file string, page, count int) {
	must(fmt.Fprintln(r.input, verb, file, page, count))
}

func (r *reader) succeed(verb, file string, page, count int) {
	r.t.Helper()
	r.start(verb, file, page, count)
	r.want(nil)
}

func (r *reader) want(err error) {
	r.t.Helper()
	select {
	case result := <-r.results:
		if result != fmt.Sprint(err) {
			r.t.Fatalf("the call returned %s, want %v", result, err)
		}
	case <-time.After(10 * time.Second):
		r.t.Fatal("the call does not return")
	}
}

func (r *reader) wantNoResult() {
	r.t.Helper()
	select {
	case result := <-r.results:
		r.t.Fatalf("the call returned %s", result)
	case <-time.After(200 * time.Millisecond):
	}
}

func (r *reader) kill() { _, _ = r.cmd.Process.Kill(), r.cmd.Wait() }

// interrupt sends a signal whose handler does nothing, and has the call begun anew, as a backend's do.
func (r *reader) interrupt() { _ = unix.Tgkill(r.cmd.Process.Pid, r.cmd.Process.Pid, unix.SIGUSR1) }
