package machine

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

const ticksPerSecond = 100 // the unit of /proc, on every Linux

// The parts of a member.
const (
	nodePart    = "node"
	backends    = "backends"
	replication = "replication"
	upkeep      = "upkeep"
)

// process is one reading of a process, with what it has used since it began.
type process struct {
	parent int
	began  uint64
	name   string
	args   []string
	own    Use
	// reaped is the processor time of its children that have ended.
	reaped Use
}

// processes are a machine's, by pid.
type processes map[int]process

func readProcesses(fs procfs.FS) (processes, error) {
	all, err := fs.AllProcs()
	found := processes{}
	for _, p := range all {
		stat, err := p.Stat()
		if err != nil {
			continue // it has ended
		}
		args, _ := p.CmdLine()
		own := Use{User: float64(stat.UTime) / ticksPerSecond, System: float64(stat.STime) / ticksPerSecond}
		threads := procfs.Procs{p}
		if stat.NumThreads > 1 {
			threads, _ = fs.AllThreads(p.PID)
		}
		for _, thread := range threads {
			if s, err := thread.Schedstat(); err == nil {
				own = own.plus(Use{Queued: float64(s.WaitingNanoseconds) / 1e9, Runs: float64(s.RunTimeslices)}, 1)
			}
		}
		found[p.PID] = process{stat.PPID, stat.Starttime, stat.Comm, args, own,
			Use{User: float64(stat.CUTime) / ticksPerSecond, System: float64(stat.CSTime) / ticksPerSecond}}
	}
	return found, err
}

// since gives what each owner has used after an earlier reading.
func (ps processes) since(before processes) []Group {
	// A parent is credited with the whole life of a child that ends, of which the samples so far have a part.
	counted := map[int]Use{}
	ended := func(pid int) bool { return ps[pid].began != before[pid].began }
	for pid, old := range before {
		if !ended(pid) {
			continue
		}
		heir := old.parent
		for i := 0; ended(heir) && i < len(before); i++ {
			heir = before[heir].parent
		}
		counted[heir] = counted[heir].plus(old.own, 1).plus(old.reaped, 1)
	}
	owners := ps.owners()
	groups := map[Owner]Group{}
	add := func(owner Owner, processes int, use Use) {
		g := groups[owner]
		groups[owner] = Group{owner, g.Processes + processes, g.plus(use.atLeastZero(), 1)}
	}
	for pid, p := range ps {
		old, owner := before[pid], owners[pid]
		if old.began != p.began {
			old = process{}
		}
		add(owner, 1, p.own.plus(old.own, -1))
		if owner.Part == upkeep { // the postmaster, nearly all of whose children that end are backends
			owner.Part = backends
		}
		add(owner, 0, p.reaped.plus(old.reaped, -1).plus(counted[pid], -1))
	}
	var used []Group
	for _, g := range groups {
		if g.cpu() > 0 || g.Node != "" {
			used = append(used, g)
		}
	}
	return used
}

func (ps processes) owners() map[int]Owner {
	nodes, replaying := map[int]int{}, map[int]bool{}
	for pid, p := range ps {
		nodes[pid] = ps.nodeOf(pid)
		if strings.HasPrefix(p.title(), "startup") {
			replaying[nodes[pid]] = true
		}
	}
	owners := map[int]Owner{}
	for pid, p := range ps {
		node := ps[nodes[pid]]
		owner := Owner{Node: cmp.Or(node.flag("--name"), node.flag("--addr"), strconv.Itoa(nodes[pid])), Role: node.command()}
		switch owner.Role {
		case gateway, meta:
		case "shard":
			owner.Role, owner.Part, owner.Shard = primary, p.part(), node.flag("--shard")
			if replaying[nodes[pid]] {
				owner.Role = standby
			}
		default:
			owner = p.outsider()
		}
		owners[pid] = owner
	}
	return owners
}

// nodeOf returns the node that a process is or descends from, or 0.
func (ps processes) nodeOf(pid int) int {
	// The readings are not of one instant, so a reused pid could close a circle.
	for range len(ps) {
		if pid == 0 || slices.Contains([]string{gateway, meta, "shard"}, ps[pid].command()) {
			return pid
		}
		pid = ps[pid].parent
	}
	return 0
}

// command returns the subcommand, if the process is Sluice.
func (p process) command() string {
	if !strings.HasPrefix(p.name, "sluice") || len(p.args) < 2 {
		return ""
	}
	return p.args[1]
}

func (p process) flag(name string) string {
	for i, arg := range p.args {
		if value, ok := strings.CutPrefix(arg, name+"="); ok {
			return value
		} else if arg == name && i+1 < len(p.args) {
			return p.args[i+1]
		}
	}
	return ""
}

// title is what a child of the postmaster calls itself, and empty for any other process.
func (p process) title() string {
	if title, ok := strings.CutPrefix(strings.Join(p.args, " "), "postgres: "); ok {
		return title
	}
	return ""
}

func (p process) part() string {
	if p.command() != "" {
		return nodePart
	}
	switch word, _, _ := strings.Cut(p.title(), " "); word {
	case "startup", "walreceiver", "walsender":
		return replication
	case "", "checkpointer", "background", "walwriter", "autovacuum", "logical", "io":
		return upkeep
	}
	return backends
}

func (p process) outsider() Owner {
	switch {
	case p.command() == "bench" && slices.Contains(p.args, "record"):
		return Owner{Role: other, Part: "recorder"}
	case p.command() == "bench":
		return Owner{Role: client}
	case len(p.args) == 0:
		return Owner{Role: other, Part: "kernel threads"}
	}
	return Owner{Role: other, Part: p.name}
}
