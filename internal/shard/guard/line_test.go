package guard

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// desk is a line with a clock, and the kernel's queue.
type desk struct {
	line
	now    time.Time
	kernel []waitingCall
}

func (d *desk) call(isFrequent bool, pids ...uint32) {
	for _, pid := range pids {
		d.kernel = append(d.kernel, waitingCall{call: call{pid: pid}, isFrequent: isFrequent})
	}
}

// serve returns the process whose call a thread gets, or zero.
func (d *desk) serve(thread int) (pid uint32, patience time.Duration) {
	var c call
	_, patience = d.next(thread, d.now, &c, func(w *waitingCall) bool {
		if len(d.kernel) == 0 {
			return false
		}
		w.call, w.isFrequent, d.kernel = d.kernel[0].call, d.kernel[0].isFrequent, d.kernel[1:]
		return true
	})
	return c.pid, patience
}

func (d *desk) want(t *testing.T, thread int, pid uint32, why string) {
	t.Helper()
	if got, _ := d.serve(thread); got != pid {
		t.Fatalf("thread %d serves %d, not %d: %s", thread, got, pid, why)
	}
}

func TestBusyProcessesTakeTurns(t *testing.T) {
	var d desk
	d.call(true, 1, 2, 3)
	d.want(t, 0, 1, "it came first")
	d.call(true, 1)
	d.want(t, 0, 1, "its turn goes on")
	d.call(false, 9)
	d.call(true, 1)
	d.want(t, 0, 9, "a rare caller waits for no turn")
	d.want(t, 0, 1, "nor does it end one")
	d.call(true, 1)
	d.now = d.now.Add(turn)
	d.want(t, 0, 2, "the turn is over")
	d.want(t, 0, 3, "the guest has not called again")
}

func TestGuestStaysWithItsThread(t *testing.T) {
	var d desk
	d.call(true, 1, 2)
	d.want(t, 0, 1, "it came first")
	d.want(t, 1, 2, "it came next")
	d.call(true, 2, 1)
	d.want(t, 0, 1, "the other is not its guest")
	d.want(t, 2, 0, "that call is reserved")
	d.now = d.now.Add(reserved)
	d.want(t, 2, 2, "its own thread has not come")
	if d.hostOf(2) != 2 {
		t.Errorf("it is the guest of thread %d", d.hostOf(2))
	}
}

// A call that has left the kernel's queue wakes nobody.
func TestNoCallIsLostOrLeftToThreadsThatSleep(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const threads = 3
		var d desk
		var waiting []uint32
		serve := func(thread int) bool {
			pid, patience := d.serve(thread)
			if at := slices.Index(waiting, pid); at >= 0 {
				waiting = slices.Delete(waiting, at, at+1)
			} else if pid != 0 || len(waiting) > 0 && patience > reserved {
				t.Fatalf("thread %d serves %d, or sleeps for %v, while %v wait", thread, pid, patience, waiting)
			}
			isStranger := func(w waitingCall) bool { return d.hostOf(w.pid) < 0 }
			if pid == 0 && slices.ContainsFunc(d.calls, isStranger) || len(d.calls) > maxLine {
				t.Fatalf("thread %d leaves %+v", thread, d.calls)
			}
			return pid != 0
		}
		t.Repeat(map[string]func(*rapid.T){
			"call": func(t *rapid.T) {
				pid, count := rapid.Uint32Range(1, 6).Draw(t, "pid"), rapid.SampledFrom([]int{1, 1, 1, 1, 2, maxLine}).Draw(t, "count")
				pids := slices.Repeat([]uint32{pid}, count) // each signal leaves one behind
				d.call(pid > 1, pids...)
				waiting = append(waiting, pids...)
			},
			"serve": func(t *rapid.T) { serve(rapid.IntRange(0, threads-1).Draw(t, "thread")) },
			"leave": func(t *rapid.T) { d.leave(rapid.IntRange(0, threads-1).Draw(t, "thread")) },
			"wait":  func(t *rapid.T) { d.now = d.now.Add(time.Duration(rapid.Int64Range(0, int64(turn)).Draw(t, "time"))) },
		})
		for len(waiting) > 0 {
			if serve(0) {
				continue
			}
			if d.now = d.now.Add(reserved); !serve(0) {
				t.Fatalf("%v wait for threads that never come", waiting)
			}
		}
	})
}

func TestIdleThreadIsToldOfAStranger(t *testing.T) {
	var d desk
	d.call(true, 1)
	d.want(t, 0, 1, "it is alone")
	d.want(t, 1, 0, "there is no other")
	if d.needsIdleThread() {
		t.Error("nothing waits")
	}
	d.call(true, 2, 1)
	if d.want(t, 0, 1, "its turn goes on"); !d.needsIdleThread() {
		t.Error("a call waits beside an idle thread")
	}
}
