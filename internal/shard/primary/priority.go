package primary

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// exportBytes is how much a backend must have sent before a read that was not known to be large counts as an export.
const exportBytes = 4 << 20

// priority puts an export's backend in Linux's idle class, where it uses only processor time that
// nothing else wants, and where a process that wakes takes its core for a free one.
type priority struct {
	sent  int
	usual *unix.SchedAttr // nil unless lowered
	// grouped says that its group was lowered too. Unless a cgroup shares out the
	// processors, Linux gives each session a group, and each backend is a session.
	grouped bool
}

// makeWay counts bytes sent, and lowers the priority of an export. Work that may hold row locks keeps its own.
func (x *relay) makeWay(bytes int) {
	p := &x.priority
	if p.sent += bytes; p.usual != nil || p.sent < exportBytes && x.r.Flags&shardwire.Bulk == 0 {
		return
	}
	if x.r.Then != shardwire.Release || x.work.Xid != 0 || x.holding || !readsOnly(x.r) {
		return
	}
	if usual, err := unix.SchedGetAttr(x.backend.PID(), 0); err == nil {
		idle := *usual
		if idle.Policy = unix.SCHED_IDLE; unix.SchedSetAttr(x.backend.PID(), &idle, 0) == nil {
			p.usual, p.grouped = usual, niceGroup(x.backend.PID(), "19")
		}
	}
}

// resume restores the priority. That takes root or a raised RLIMIT_NICE, and without either the backend is replaced.
func (x *relay) resume() {
	p, pid := &x.priority, x.backend.PID()
	if p.usual != nil && unix.SchedSetAttr(pid, p.usual, 0) != nil || p.grouped && !niceGroup(pid, "0") {
		x.backend.Close()
	}
}

func niceGroup(pid int, nice string) bool {
	return os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", pid), []byte(nice), 0) == nil
}
