package postgres

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/wal"
)

// The failures that only a new copy of the data mends.
var (
	ErrStranded = errors.New("the primary no longer has the WAL that this member needs")
	ErrUnsure   = errors.New("this former primary may have lost the end of its WAL")
	ErrDamaged  = damage.ErrDamaged
)

// NeedsCopy reports whether an error is one of those.
func NeedsCopy(err error) bool {
	return errors.Is(err, ErrStranded) || errors.Is(err, ErrUnsure) || errors.Is(err, ErrDamaged)
}

// progress is what PostgreSQL's log has said so far. The log is the only place
// where a server that does not take connections yet tells how far it is.
type progress struct {
	startupPID, receiverPID int
	// firstDead is the backend with whose death a crash began.
	firstDead int
	// workerDied says that it was a parallel worker, and deadStatement is the first line of what it ran.
	workerDied    bool
	deadStatement string

	consistent bool
	readable   bool // takes connections as a standby
	writable   bool
	paused     bool // replay has stopped until a restart
	closing    bool // it takes no connections, and waits for those that it has to end
	// marks counts the node's own marks in the log, and waits the times since
	// the last one that recovery ran out of WAL with no receiver running.
	marks, waits int
	// checkpoints counts those that have ended, and restartpoints.
	checkpoints int
	// checkpointBegun says that one has, as a primary.
	checkpointBegun bool
	// awaited is the end of what recovery lacked at the last of those times.
	awaited wal.LSN
	// trouble is why streaming cannot go on as it is configured, since the last mark.
	trouble error
	// fatal is the first error that a process vital to the server died of.
	fatal string
	// starved says that this error's SQLSTATE or detail is of a lack of room or memory.
	starved bool
	// damage is the first sign of a fault in the files.
	damage string
}

var errPaused = errors.New("the primary has higher limits, which this standby takes on when it restarts")

func (p progress) pause() error {
	if p.paused {
		return errPaused
	}
	return nil
}

// logReader follows one postmaster's log, and passes it on to the node's.
type logReader struct {
	input *os.File
	ended chan struct{}
	// last is the entry that further lines belong to.
	last entry

	mu       sync.Mutex
	progress progress
	changed  chan struct{}
}

const markLine = "sluice mark"

// logPatience bounds the wait for the last lines of a server that is going.
const logPatience = 20 * time.Millisecond

// maxEntry is the longest that gets through. The kernel refuses a longer write, and PostgreSQL ignores that.
const maxEntry = 128 << 10

// newLogReader uses a socket that keeps each write whole. PostgreSQL writes an entry at once, and
// in a pipe long writes would interleave, so that a line could begin within a client's text.
func newLogReader() (*logReader, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	// The kernel doubles the size.
	err = errors.Join(unix.SetNonblock(ends[0], true), unix.SetsockoptInt(ends[1], unix.SOL_SOCKET, unix.SO_SNDBUF, maxEntry/2))
	output, input := os.NewFile(uintptr(ends[0]), "log"), os.NewFile(uintptr(ends[1]), "log")
	if err != nil {
		return nil, errors.Join(err, output.Close(), input.Close())
	}
	r := &logReader{input: input, ended: make(chan struct{}), changed: make(chan struct{})}
	go func() {
		const maxLine = 4096
		defer close(r.ended)
		defer output.Close()
		for entry, relay := make([]byte, maxEntry), new(relay); ; {
			n, err := output.Read(entry)
			if err != nil {
				return
			}
			for line := range bytes.Lines(entry[:n]) {
				line = bytes.TrimSuffix(line, []byte("\n"))
				r.read(string(line[:min(len(line), maxLine)]), relay)
			}
		}
	}()
	return r, nil
}

// particulars label the further lines of an entry, which may hold users' data.
var particulars = []string{"DETAIL", "HINT", "QUERY", "CONTEXT"}

func (r *logReader) read(line string, relay *relay) {
	pid, source, text := 0, "postmaster", line
	// A client's text cannot pass for a line of its own: PostgreSQL indents what follows a line break.
	if fields := strings.SplitN(line, "|", 3); len(fields) == 3 && line[0] != '\t' {
		pid, _ = strconv.Atoi(fields[0])
		source, text = fields[1], fields[2]
	}
	switch label, rest, _ := strings.Cut(text, ":  "); {
	case strings.HasPrefix(text, "DETAIL:  The database subdirectory") && r.last.pid == pid && strings.HasPrefix(r.last.text, "FATAL:"):
		r.noteDamage(rest)
		return
	case source == "postmaster" && pid != 0 && strings.HasPrefix(text, deadStatement):
		r.noteDeadStatement(text)
		return
	case label == "DETAIL" && r.last.pid == pid && hardship.MatchString(rest):
		r.noteStarved()
		return
	case strings.HasPrefix(line, "\t"), slices.Contains(particulars, label):
		return
	case label == "LOCATION":
		if r.last.pid == pid && r.last.showsDamage(text) {
			r.noteDamage(r.last.text)
		}
		return
	case len(rest) >= len("00000: ") && rest[5] == ':':
		text = label + ":  " + rest[len("00000: "):]
		r.last = entry{pid, source, text, rest[:5]}
	}
	r.mu.Lock()
	before := r.progress
	if line == markLine {
		r.progress.marks++
		r.progress.waits, r.progress.trouble = 0, nil
	} else {
		r.progress.note(pid, source, text)
	}
	if r.progress.fatal != before.fatal {
		r.progress.starved = r.last.text == text && r.last.lacksResources()
	}
	if r.progress != before {
		close(r.changed)
		r.changed = make(chan struct{})
	}
	r.mu.Unlock()
	if line != markLine && !strings.HasPrefix(text, waitingForWAL) {
		relay.pass(source, text)
	}
}

const waitingForWAL = "LOG:  waiting for WAL to become available"

// crashedReplay matches a fault of the process itself, which the same WAL on the same pages would cause again.
var crashedReplay = regexp.MustCompile(`^LOG:  startup process \(PID \d+\) was terminated by signal 11:`)

func (p *progress) note(pid int, source, text string) {
	has := func(part string) bool { return strings.Contains(text, part) }
	switch source {
	case "startup":
		p.startupPID = pid
		switch {
		case strings.HasPrefix(text, waitingForWAL):
			p.waits++
			p.awaited, _ = wal.ParseLSN(text[strings.LastIndexByte(text, ' ')+1:]) // zero asks for nothing
		case has("consistent recovery state reached"):
			p.consistent = true
		case has("insufficient parameter settings"):
			p.paused = true
		}
	case "walreceiver":
		p.receiverPID = pid
		if has("has already been removed") {
			p.trouble = ErrStranded
		} else if (has("could not start WAL streaming") || has("could not write to")) && p.trouble == nil {
			p.trouble = errors.New(text)
		}
		return
	case "checkpointer":
		p.checkpointBegun = p.checkpointBegun || strings.HasPrefix(text, "LOG:  checkpoint starting:")
		if has("point complete:") {
			p.checkpoints++
		}
		if !strings.HasPrefix(text, "PANIC:") {
			return
		}
	case "postmaster":
		p.noteCrash(text)
		if p.fatal == "" && crashedReplay.MatchString(text) {
			p.fatal = "startup: " + text
		}
		p.readable = p.readable || has("ready to accept read-only connections")
		p.closing = p.closing || has("received smart shutdown request")
		p.writable = p.writable || has("ready to accept connections")
	default:
		if !strings.HasPrefix(text, "PANIC:") {
			return
		}
	}
	if p.fatal == "" && (strings.HasPrefix(text, "FATAL:") || strings.HasPrefix(text, "PANIC:")) {
		p.fatal = source + ": " + text
	}
}

func (r *logReader) current() (progress, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.progress, r.changed
}

// await returns the progress once it satisfies done.
func (r *logReader) await(ctx context.Context, done func(progress) bool) (progress, error) {
	for {
		p, changed := r.current()
		if done(p) {
			return p, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return p, context.Cause(ctx)
		}
	}
}

// mark writes a line into the log and waits to read it. What is counted from then on happened after the call began.
func (r *logReader) mark(ctx context.Context) error {
	before, _ := r.current()
	if _, err := r.input.WriteString(markLine + "\n"); err != nil {
		return r.exitReason()
	}
	_, err := r.await(ctx, func(p progress) bool { return p.marks > before.marks })
	return err
}

// exitReason says why the postmaster has gone.
func (r *logReader) exitReason() error {
	select {
	case <-r.ended:
	case <-time.After(logPatience): // a backend may still hold the log open
	}
	p, _ := r.current()
	starved := p.starved || hardship.MatchString(p.fatal)
	if failedRecovery.MatchString(p.fatal) && !starved || p.fatal != "" && p.damage != "" {
		return fmt.Errorf("%w: %s", ErrDamaged, p.fatal)
	}
	if starved {
		return starvation{fmt.Errorf("PostgreSQL exited: %s", p.fatal)}
	}
	return fmt.Errorf("PostgreSQL exited: %s", cmp.Or(p.fatal, "it was stopped or killed"))
}

// routine matches what PostgreSQL says at every start, reload and end of its WAL, and when a standby's spare backends make their plans.
var routine = regexp.MustCompile(`^(WARNING:  specified neither|ERROR:  cannot execute SELECT.* in a read-only transaction|LOG:  (parameter "|received SIGHUP|listening on|` +
	`invalid (record length|magic number)|unexpected pageaddr|entering standby|recovery has paused|(check|restart)point starting|recovery restart point|fetching timeline))`)

// relay copies lines to the node's log. In each period it passes a text once,
// and only so many: a standby retries twenty times a second, and clients can cause any number of errors.
type relay struct {
	since   time.Time
	seen    map[string]bool
	dropped int
}

func (r *relay) pass(source, text string) {
	const period, limit = 10 * time.Second, 100
	if time.Since(r.since) > period {
		if r.dropped > 0 {
			slog.Warn("postgres: too many lines to log", "dropped", r.dropped)
		}
		*r = relay{since: time.Now(), seen: map[string]bool{}}
	}
	switch {
	case text == "" || r.seen[text]:
	case routine.MatchString(text):
		slog.Debug("postgres", "process", source, "text", text)
	case len(r.seen) >= limit && !strings.HasPrefix(text, "PANIC:") && source != "postmaster":
		r.dropped++
	default:
		r.seen[text] = true
		slog.Info("postgres", "process", source, "text", text)
	}
}
