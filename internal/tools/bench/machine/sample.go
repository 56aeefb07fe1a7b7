// Package machine measures what the machines of a cluster do during a benchmark.
//
// `sluice bench record` runs on each machine, and writes a Sample every few
// seconds. `sluice bench machines` lays the recordings beside a run's report.
// A sample holds what has grown since the last one, so those of any span add up,
// and a process that is killed keeps what it had used.
package machine

// Sample is what one machine did in the Seconds before At.
type Sample struct {
	Machine string `json:"machine"`
	// At is a Unix time.
	At      float64 `json:"at"`
	Seconds float64 `json:"seconds"`
	Cores   int     `json:"cores"`
	Kernel  Kernel  `json:"kernel"`
	Groups  []Group `json:"groups"`
	// RoundTrips are bare ones to other machines, in milliseconds.
	RoundTrips []float64 `json:"round_trips_ms,omitempty"`
	// Metrics holds Sluice's own, by the node's address: the growth of counters and the values of gauges. Zeros are left out.
	Metrics map[string]map[string]float64 `json:"metrics,omitempty"`
}

// Kernel holds the growth of the whole machine's counters. Times are in seconds.
type Kernel map[string]float64

// The counters of Kernel.
const (
	// These six divide the processors' time.
	user       = "user"
	system     = "system"
	interrupts = "interrupts"
	stolen     = "stolen"
	idleOnDisk = "iowait"
	idle       = "idle"

	// Some task was ready and had no processor.
	cpuPressure = "cpu_pressure"
	switches    = "switches"
	forks       = "forks"
	segments    = "tcp_segments_sent"
	resent      = "tcp_segments_resent"
	// An interface's name follows these two.
	bytesSent   = "bytes_sent/"
	packetsSent = "packets_sent/"

	diskRead    = "disk_bytes_read"
	diskWritten = "disk_bytes_written"
	diskBusy    = "disk_busy"
	flushes     = "disk_flushes"
	flushTime   = "disk_flush_time"
)

// Group is the processes that play one Part for one node.
type Group struct {
	Owner
	Processes int `json:"processes"`
	Use
}

// Owner says whose work a process does.
type Owner struct {
	// Node is a node's name, or empty for a process that is not Sluice's.
	Node string `json:"node,omitempty"`
	// Shard is a member's number.
	Shard string `json:"shard,omitempty"`
	// Role is gateway, meta, primary, standby, client or other.
	Role string `json:"role"`
	// Part tells a member's processes apart, and names other programs.
	Part string `json:"part,omitempty"`
}

// The roles.
const (
	gateway = "gateway"
	meta    = "meta"
	primary = "primary"
	standby = "standby"
	client  = "client"
	other   = "other"
)

// Use is what processes have spent. Times are in seconds.
type Use struct {
	User   float64 `json:"user"`
	System float64 `json:"system"`
	// Queued is the time for which threads were ready and had no processor, and Runs how often they got one.
	Queued float64 `json:"queued"`
	Runs   float64 `json:"runs"`
}

func (u Use) plus(o Use, times float64) Use {
	return Use{u.User + times*o.User, u.System + times*o.System, u.Queued + times*o.Queued, u.Runs + times*o.Runs}
}

func (u Use) atLeastZero() Use {
	return Use{max(u.User, 0), max(u.System, 0), max(u.Queued, 0), max(u.Runs, 0)}
}

func (u Use) cpu() float64 { return u.User + u.System }
