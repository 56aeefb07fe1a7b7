package cores

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"syscall"
)

// mostWeighed is the number of threads beyond which a group's weight grows no more.
const mostWeighed = 8

// group is the scheduling group that Linux makes of a session, outside control groups. All its threads share the weight
// of one process, while each backend is a session of its own. So a gateway with four threads would get a quarter of a
// backend's turn on each processor, just when it has most to do. See journal/real-shape.md.
type group struct {
	path string
	// own is the nice value that the group came with.
	own, nice int
}

// groupLedBy returns nil unless the process leads its session, which otherwise is some shell's.
func groupLedBy(pid, session int) *group {
	g := &group{path: fmt.Sprintf("/proc/%d/autogroup", pid)}
	text, _ := os.ReadFile(g.path)
	if _, err := fmt.Sscanf(string(text), "%s nice %d", new(string), &g.own); err != nil || pid != session {
		return nil
	}
	g.nice = g.own
	return g
}

// weigh gives each of so many threads the weight that it would have without groups. That takes CAP_SYS_NICE.
func (g *group) weigh(threads int) {
	const step = 1.25 // of Linux's nice values
	g.shift(-int(math.Round(math.Log(float64(min(threads, mostWeighed))) / math.Log(step))))
}

// shift sets the nice value relative to the group's own. It returns false if Linux wants a pause first.
func (g *group) shift(by int) bool {
	const least = -20
	nice := max(g.own+by, least)
	if nice == g.nice {
		return true
	}
	err := os.WriteFile(g.path, []byte(strconv.Itoa(nice)), 0)
	if err == nil {
		g.nice = nice
	}
	return !errors.Is(err, syscall.EAGAIN)
}
