package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/guard"
	"github.com/sluicedb/sluice/internal/wal"
)

// supervisor has the running PostgreSQL, and connects to it.
type supervisor struct {
	storage
	port    string
	running atomic.Pointer[process]
	// latest stays when it has stopped. A term stops its PostgreSQL while its steps are still under way.
	latest atomic.Pointer[process]
	log    atomic.Pointer[termLog] // nil unless promoted
	// damage is the first sign of any, which explains the failures that follow.
	damage atomic.Pointer[string]
}

// command prepares one of PostgreSQL's programs, to run as its user and get the signal, if any, when this process dies.
func (s *storage) command(ctx context.Context, orphaned syscall.Signal, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, filepath.Join(s.Install.Bin, program), args...)
	cmd.Dir, cmd.ExtraFiles = "/", []*os.File{s.dir}
	cmd.Env = []string{"PATH=/usr/bin:/bin", "LC_ALL=C", "TZ=UTC", "HOME=" + inherited}
	for _, name := range []string{"LD_LIBRARY_PATH", "LD_PRELOAD"} { // `sluice verify` steps clocks by the second
		if libraries, ok := os.LookupEnv(name); ok {
			cmd.Env = append(cmd.Env, name+"="+libraries)
		}
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: s.owner, Pdeathsig: orphaned, Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	return cmd
}

// run runs a program to its end, and returns its output.
func (s *storage) run(ctx context.Context, program string, args ...string) (string, error) {
	// The kernel sends Pdeathsig when the thread that started the program ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cmd := s.command(ctx, syscall.SIGKILL, program, args...)
	out, err := cmd.CombinedOutput()
	if err != nil {
		const tail = 1000
		return "", fmt.Errorf("%s: %w: %s", program, err, bytes.TrimSpace(out[max(0, len(out)-tail):]))
	}
	return string(out), nil
}

// process is one run of the postmaster.
type process struct {
	*os.Process
	log *logReader
	// started is closed once Process is set, and exited once the postmaster has gone.
	started, exited chan struct{}
	// succeeded is set before that.
	succeeded bool
	// freezes has a value now and then, while the postmaster stays frozen.
	freezes chan struct{}
	// condemned takes damage after which it must not go on.
	condemned chan error
	// promoted means that it may no longer be a standby.
	promoted bool
	// checked means that a Fence has looked for lost files, and pagesChecked for pages ahead of the log.
	checked, pagesChecked bool
	// reading is nil until that has begun.
	reading *reading
	// mendOnce is nil unless it was promoted. It returns after the first attempt at the torn files of no relation.
	mendOnce atomic.Pointer[func() bool]
	// followed means that it has been given a primary.
	followed bool
	// keptFrom is where it has last moved the laggardSlot as a standby.
	keptFrom *wal.LSN
	// search is nil in a scratch server.
	*search
	hasChecksums bool
	// guard is nil if its reads are not checked. guardFailure is why that has ended it.
	guard        *guard.Guard
	guardFailure atomic.Pointer[error]
	// limits are the settings that had to be raised for it to start.
	limits map[string]string
	// programs are those that it was started from.
	programs proven
	// retired means that the next Fence restarts it.
	retired atomic.Bool
	// letters is what its C library knows of letters, once that has been asked.
	letters atomic.Pointer[string]
}

// launch starts the postmaster on the configuration as written.
func (s *Server) launch(programs proven, search *search, limits map[string]string) (*process, error) {
	log, err := newLogReader()
	if err != nil {
		return nil, err
	}
	cmd := s.command(context.Background(), 0, "postgres", "-D", inherited+dataDir, "--config-file="+inherited+configFile)
	line, err := newLifeline()
	if err != nil {
		return nil, errors.Join(err, log.input.Close())
	}
	cmd.Stdin = line.theirs
	// With this the postmaster loads the locale itself, so that an upgrade cannot give later backends another.
	cmd.Env = append(cmd.Env, "LC_ALL=", "LC_CTYPE="+ctypeLocale)
	cmd.Stderr = log.input
	p := &process{log: log, started: make(chan struct{}), exited: make(chan struct{}), freezes: make(chan struct{}), condemned: make(chan error, 1), limits: limits, programs: programs, search: search}
	if search != nil {
		search.process.Store(p)
	}
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // for the guard's filter
		defer log.input.Close()
		defer line.close()
		err := s.startGuarded(p, cmd)
		if err == nil && line.tie(cmd.Process.Pid, syscall.SIGQUIT) != nil {
			_ = cmd.Process.Kill() // it must not outlive the node
		}
		p.Process = cmd.Process
		close(p.started)
		if started <- err; err == nil {
			p.attend()
			p.succeeded = cmd.Wait() == nil
			close(p.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	s.latest.Store(p)
	s.running.Store(p)
	return p, nil
}

// attend returns when the postmaster has exited, and until then reports when it is frozen.
func (p *process) attend() {
	const (
		freezeTime = 500 * time.Millisecond
		look       = 5 * time.Millisecond
		stopped    = 5 // CLD_STOPPED
	)
	var info unix.Siginfo
	for {
		err := unix.Waitid(unix.P_PID, p.Pid, &info, unix.WEXITED|unix.WSTOPPED|unix.WNOWAIT, nil)
		if !errors.Is(err, unix.EINTR) && (err != nil || info.Code != stopped) {
			return
		}
		for since := time.Now(); p.frozen(); time.Sleep(look) {
			if time.Since(since) > freezeTime {
				select {
				case p.freezes <- struct{}{}:
				default:
				}
			}
		}
	}
}

// lifetime returns a context that ends when the postmaster has gone.
func (p *process) lifetime() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		<-p.exited
		cancel()
	}()
	return ctx
}

// hurryShutdown ends a postmaster that has got SIGTERM. It would wait for ever for the node's connections, and take no others.
func (p *process) hurryShutdown() {
	if _, err := p.log.await(p.lifetime(), func(state progress) bool { return state.closing }); err == nil {
		_ = p.Signal(syscall.SIGQUIT)
	}
}

func (p *process) alive() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// PID returns the postmaster's process id, or 0.
func (s *supervisor) PID() int {
	if p := s.running.Load(); p != nil && p.alive() {
		return p.Pid
	}
	return 0
}

// frozen reports whether a signal or a debugger has stopped the postmaster.
func (p *process) frozen() bool { return isFrozen(p.Pid) }

// partFrozen reports the same of the postmaster, of replay or of the WAL receiver.
func (p *process) partFrozen() bool {
	state, _ := p.log.current()
	return p.frozen() || isFrozen(state.startupPID) || isFrozen(state.receiverPID)
}

func isFrozen(pid int) bool { return hasState(pid, "T") }

func hasState(pid int, letter string) bool {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return bytes.Contains(stat, []byte(") "+letter+" "))
}

// Stop returns once no process of PostgreSQL is left. It allows a clean
// shutdown as much time as patience, and then ends it as a crash would.
func (s *Server) Stop(patience time.Duration) {
	s.endRelay()
	s.halt(patience)
	s.closeLog()
}

// halt is Stop, but lets the term's Stream go on.
func (s *supervisor) halt(patience time.Duration) {
	p := s.running.Load()
	if p == nil {
		return
	}
	for _, step := range []struct {
		signal syscall.Signal
		wait   time.Duration
	}{{syscall.SIGINT, patience}, {syscall.SIGQUIT, time.Second}} {
		if step.wait > 0 && !p.partFrozen() && p.Signal(step.signal) == nil {
			select {
			case <-p.exited:
			case <-time.After(step.wait):
			}
		}
	}
	_ = p.Kill()
	<-p.exited
	_ = s.Damage() // which keeps the signs in its log
	if patience > 0 && p.succeeded && p.search != nil {
		_ = p.extents.Save(p.lifetime()) // the one before still holds
	}
	s.running.Store(nil)
	_ = s.endLeftovers(context.Background()) // the next start tries again, and reports
	if p.guard != nil {
		p.guard.Close()
	}
}

// endLeftovers kills the backends of a postmaster that died without them, or a
// frozen postmaster that outlived its node. All have the data directory as their working directory.
func (s *storage) endLeftovers(ctx context.Context) error {
	const lockFile = dataDir + "/postmaster.pid"
	data, err := s.root.Stat(dataDir)
	if err != nil || !s.exists(lockFile) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	err = poll(ctx, func() (bool, error) {
		workers, err := Workers()
		none := true
		for _, w := range workers {
			if os.SameFile(w.Dir, data) {
				none = false
				_ = syscall.Kill(w.PID, syscall.SIGKILL)
			}
		}
		return none, err
	})
	if err != nil {
		return fmt.Errorf("ending an earlier PostgreSQL: %w", err)
	}
	// The process id in the file may by now be somebody else's.
	return s.root.RemoveAll(lockFile)
}

var errFrozen = errors.New("PostgreSQL is frozen")

// watch returns a context that also ends, with the reason as its cause, when PostgreSQL exits, freezes or is condemned.
func (p *process) watch(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		select {
		case <-ctx.Done():
		case <-p.exited:
			cancel(p.exitReason())
		case <-p.freezes:
			cancel(errFrozen)
		case err := <-p.condemned:
			cancel(err)
		}
	}()
	return ctx, cancel
}

// poll calls done, at growing intervals, until it says yes or fails.
func poll(ctx context.Context, done func() (bool, error)) error {
	for pause := time.Millisecond; ; pause = min(pause+pause/4, 200*time.Millisecond) {
		if ok, err := done(); ok || err != nil {
			return err
		}
		if !alarm.Sleep(ctx, pause) {
			return context.Cause(ctx)
		}
	}
}
