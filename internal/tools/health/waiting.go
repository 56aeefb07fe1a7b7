package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/shard/election"
)

// Wait says why a shard elects no primary: it cannot tell that one would have every acknowledged commit.
type Wait struct {
	Shard  int    `json:"shard"`
	Reason string `json:"reason"`
	// Loss means that its members have shown a loss. Otherwise too few of them are there to tell.
	Loss bool `json:"loss"`
	// AcceptLoss is the argument with which `sluice accept-loss` ends the wait, if it can.
	AcceptLoss string `json:"accept_loss,omitempty"`
}

func (w Wait) String() string {
	text := fmt.Sprintf("Shard %d waits: %s.", w.Shard, w.Reason)
	if w.AcceptLoss != "" {
		text += fmt.Sprintf(" To go on without what is lost, run `sluice accept-loss %s`.", w.AcceptLoss)
	}
	return text
}

func (r Report) findWaits() (waits []Wait) {
	shards := map[int][]Node{}
	for _, n := range r.Nodes {
		if n.Member != nil {
			shards[n.Shard] = append(shards[n.Shard], n)
		}
	}
	for _, number := range slices.Sorted(maps.Keys(shards)) {
		if wait := waitOf(shards[number]); wait.Reason != "" {
			wait.Shard = number
			waits = append(waits, wait)
		}
	}
	return waits
}

// waitOf takes the members of one shard.
func waitOf(members []Node) (wait Wait) {
	var absent []string
	counting := 0
	for _, n := range members {
		switch {
		case n.Primary || n.Forming:
			return Wait{}
		case n.Loss != nil:
			wait = Wait{Reason: n.Loss.Reason, Loss: true, AcceptLoss: n.Loss.Accept}
		case n.CaughtUp:
			counting++
		case slices.Contains([]string{Down, Frozen, Unreachable, neverStarted}, n.State):
			absent = append(absent, n.Name)
		}
	}
	if !wait.Loss && len(members) == election.MaxMembers && counting < 2 && len(absent) > 0 && len(absent) < len(members) {
		wait.Reason = "fewer than two members are known to have caught up, so the latest commits may be on " + strings.Join(absent, " or ")
	}
	return wait
}
