package guard

import (
	"slices"
	"time"
)

const (
	// A turn is how long a thread serves one process while others wait.
	turn = 500 * time.Microsecond
	// A guest's call is left to its own thread for up to reserved, since that may have lost its processor.
	reserved = 50 * time.Microsecond
	// maxLine calls wait here, and further ones in the kernel.
	maxLine = 256
)

// line decides which thread answers which call.
//
// Linux picks another process whenever one sleeps, and a reply moves the caller to the thread's processor. In the order of their
// calls, busy processes would thus change places at each page, and always find cold caches. So each thread has a guest, whose calls
// it answers first for a turn. Others that call as often stay asleep meanwhile, as they would stay in the run queue without a guard.
type line struct {
	calls  []waitingCall
	guests [maxThreads]guest
	// idle has the threads that were last given no call.
	idle [maxThreads]bool
}

type waitingCall struct {
	call
	came time.Time
	// isFrequent is its caller's. Any other call waits for no turn.
	isFrequent bool
}

type guest struct {
	pid   uint32
	since time.Time
}

// next gives a thread its call, or else says how long it may sleep. It has take fill in the kernel's next one, if there is any.
func (l *line) next(thread int, now time.Time, c *call, take func(*waitingCall) bool) (found bool, patience time.Duration) {
	at, goesOn := l.choose(l.guests[thread], now, take)
	if l.idle[thread] = at < 0; at < 0 {
		if l.guests[thread] = (guest{}); len(l.calls) > 0 {
			return false, reserved
		}
		return false, window
	}
	*c = l.calls[at].call
	l.calls = slices.Delete(l.calls, at, at+1)
	if !goesOn {
		if former := l.hostOf(c.pid); former >= 0 {
			l.guests[former] = guest{}
		}
		l.guests[thread] = guest{c.pid, now}
	}
	return true, 0
}

// choose returns a call's place or -1, and whether the guest's turn goes on.
func (l *line) choose(own guest, now time.Time, take func(*waitingCall) bool) (at int, goesOn bool) {
	inTurn, oldest := own.pid != 0 && now.Sub(own.since) < turn, -1
	for i := 0; i < len(l.calls) || l.extend(now, take); i++ {
		switch w := &l.calls[i]; {
		case w.pid != own.pid && now.Sub(w.came) < reserved && l.hostOf(w.pid) >= 0:
		case !inTurn || w.pid == own.pid || !w.isFrequent:
			return i, inTurn
		case oldest < 0:
			oldest = i
		}
	}
	return oldest, false
}

func (l *line) extend(now time.Time, take func(*waitingCall) bool) bool {
	at := len(l.calls)
	if at == maxLine {
		return false
	}
	if l.calls = append(l.calls, waitingCall{came: now}); !take(&l.calls[at]) {
		l.calls = l.calls[:at]
	}
	return len(l.calls) > at
}

// hostOf returns the thread whose guest a process is, or -1.
func (l *line) hostOf(pid uint32) int {
	return slices.IndexFunc(l.guests[:], func(g guest) bool { return g.pid == pid })
}

// needsIdleThread reports whether one could answer a call. It would not hear of that from the kernel.
func (l *line) needsIdleThread() bool {
	return slices.Contains(l.idle[:], true) && slices.ContainsFunc(l.calls, func(w waitingCall) bool { return l.hostOf(w.pid) < 0 })
}

func (l *line) leave(thread int) { l.guests[thread], l.idle[thread] = guest{}, false }
