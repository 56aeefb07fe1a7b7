// Package guard checks PostgreSQL's files at the moment when PostgreSQL uses them.
//
// PostgreSQL takes a zeroed page for an empty one, an outdated page for the current one, and a file that was cut
// for a smaller table. So a seccomp filter holds up each read of a page, and each question for a file's length,
// until a Guard has looked at the same file and compared it with its Bounds.
//
//   - It never writes, to a file or to a process. So PostgreSQL reads the page anew, a moment after the check.
//   - It judges only reads into shared memory. PostgreSQL has no newer copy of such a page, and is not writing it.
//   - A finding counts only if the caller has waited throughout, so a Guard that was paused does no harm.
//   - A call that meets damage, or that nobody judges, never returns. Stored code could catch an error, and commit.
//
// It is no security boundary. See journal/page-guard.md.
package guard

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
)

const (
	// maxCalls that have not passed at once are judged at a time, each with one open file. Further ones wait in the kernel.
	maxCalls = 32
	// silentPulses is how long a call may wait for its verdict.
	silentPulses = 40
	// retryPause is for a node that has run out of files or memory.
	retryPause = 10 * time.Millisecond
)

var (
	// ErrRefused means that no process can be guarded on this machine.
	ErrRefused = errors.New("the kernel refuses it")
	// ErrSilent means that a call has had no verdict for too long, which says nothing of the files.
	ErrSilent = errors.New("a read has waited too long for its check")
)

// Config describes a Guard.
type Config struct {
	Bounds Bounds
	// Quick are the same, but fail rather than wait for anything. Whatever they fail is put to the Bounds.
	Quick Bounds
	// Covers tells the files that have any.
	Covers func(file string) bool
	// DataDir is the last element of the data directory's path.
	DataDir string
	// Alone means that there is no other copy to turn to, so that an Unreadable file only fails its call.
	Alone bool
	// AsOwner gives the calling goroutine the guarded processes' rights to files.
	AsOwner func() (restore func())
	// Pulse is alarm.Pulse, which does not count the time for which this process was paused.
	Pulse func() <-chan struct{}
	// Fail is called once at most, with a Damage, an Unreadable or why the Guard cannot go on. It must end the guarded processes.
	Fail func(error)
}

// Guard judges the calls of one run of PostgreSQL.
type Guard struct {
	config   Config
	listener *listener
	callers  callers
	tally    *tally
	failed   sync.Once
	closed   chan struct{}
	// slow has the calls that have not passed at once.
	slow chan call

	mu sync.Mutex
	// waited has the pulses that each call has spent under judgement.
	waited map[uint64]int
}

// Start guards all processes that the calling thread starts from now on.
// The goroutine must be locked to its thread for good, since a filter cannot be taken off.
func Start(config Config) (*Guard, error) {
	listener, err := listen()
	if err != nil {
		return nil, err
	}
	g := &Guard{config: config, listener: listener, tally: new(tally), closed: make(chan struct{}), slow: make(chan call), waited: map[uint64]int{}}
	g.callers = callers{dataDir: "/" + config.DataDir + "/", covers: config.Covers, asOwner: config.AsOwner}
	go g.serve()
	go g.watch()
	return g, nil
}

// Keepsake is a file for the guarded processes to inherit. While they have it, their
// calls wait if the Guard dies. Without it the kernel would fail them with ENOSYS.
func (g *Guard) Keepsake() *os.File { return g.listener.file }

// Close returns once Fail is not running, and will not be called.
func (g *Guard) Close() {
	g.failed.Do(func() {})
	g.listener.stop()
}

func (g *Guard) fail(err error) { g.failed.Do(func() { g.config.Fail(err) }) }

func (g *Guard) serve() {
	var workers sync.WaitGroup
	for range maxCalls {
		workers.Go(g.work)
	}
	// Most calls pass with no other goroutine, and no system call that Go's scheduler hears of.
	quick := judge{Bounds: g.config.Quick, callers: &g.callers, hurries: true}
	receivers := receivers{listener: g.listener, tally: g.tally, quick: quick.judge, handOver: g.handOver}
	g.fail(fmt.Errorf("receiving PostgreSQL's calls: %w", receivers.run()))
	close(g.slow)
	close(g.closed)
	workers.Wait()
	g.listener.close()
}

func (g *Guard) handOver(c *call) {
	g.mu.Lock()
	g.waited[c.id] = 0
	g.mu.Unlock()
	g.slow <- *c
}

// work lasts, since a new goroutine would grow its stack for each call.
func (g *Guard) work() {
	for c := range g.slow {
		g.answer(&c)
		g.mu.Lock()
		delete(g.waited, c.id)
		g.mu.Unlock()
	}
}

func (g *Guard) answer(c *call) {
	for {
		result, err := judge{Bounds: g.config.Bounds, callers: &g.callers}.judge(c)
		unreadable, isUnreadable := errors.AsType[Unreadable](err)
		switch {
		case err == nil:
			g.listener.send(c, result)
		case isUnreadable && g.config.Alone:
			g.listener.send(c, reply{errno: -int32(unreadable.Errno)}) // as the disk would have
		case !g.listener.waits(c): // it has died, or will call again after a signal
		case isUnreadable, errors.As(err, new(Damage)), errors.Is(err, ErrRefused):
			g.fail(err)
		default:
			g.callers.files.closeAll()
			time.Sleep(retryPause)
			continue
		}
		return
	}
}

func (g *Guard) watch() {
	defer g.callers.files.end()
	for {
		select {
		case <-g.config.Pulse():
		case <-g.closed:
			return
		}
		g.callers.files.closeIdle()
		longest := 0
		g.mu.Lock()
		for id := range g.waited {
			g.waited[id]++
			longest = max(longest, g.waited[id])
		}
		g.mu.Unlock()
		if longest > silentPulses {
			g.fail(ErrSilent)
		}
	}
}
