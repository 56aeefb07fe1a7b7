// Package health finds out how each node of a cluster is doing. It only asks,
// and never waits long for a node that does not answer.
package health

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/shard"
	"github.com/sluicedb/sluice/internal/shard/backup"
	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/shard/postgres"
)

// Role is a kind of node.
type Role string

// The three kinds of node.
const (
	Gateway Role = "gateway"
	Shard   Role = "shard"
	Meta    Role = "meta"
)

// States that a node cannot report itself.
const (
	Down        = "down"
	Frozen      = "frozen"
	Unreachable = "unreachable"

	neverStarted = "never started"
)

const probeLimit = 2 * time.Second

// Report is the output of `sluice status --json`.
type Report struct {
	DSNs []string `json:"dsns"`
	// InDoubt counts transactions that have been prepared for over a second.
	InDoubt int       `json:"in_doubt"`
	Nodes   []Node    `json:"nodes"`
	Shared  []Sharing `json:"shared,omitempty"`
	// Waiting has the shards that do not serve because they may lack commits.
	Waiting []Wait `json:"waiting,omitempty"`
	// Archive is nil unless shard 0 has a primary with an archive.
	Archive *backup.Progress `json:"archive,omitempty"`
	// Rollout is nil unless a meta node is healthy.
	Rollout *topology.Rollout `json:"rollout,omitempty"`
}

// Node is one node's part of a Report.
type Node struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// PID is zero for a node that is down, or whose process is not known.
	PID      int    `json:"pid"`
	Addr     string `json:"addr"`
	HTTPAddr string `json:"http_addr,omitempty"`
	Dir      string `json:"dir,omitempty"`
	// State is a word for people to read, and Healthy says that the node does its part.
	State   string `json:"state"`
	Healthy bool   `json:"healthy"`
	Problem string `json:"problem,omitempty"`
	// TooOld says that it runs a release which cannot work beside this one.
	TooOld bool `json:"-"`
	Oracle bool `json:"oracle,omitempty"`
	// Member is nil unless Role is Shard.
	*Member

	rollout topology.Rollout
}

// Member is what only a shard node has.
type Member struct {
	Shard        int     `json:"shard"`
	Zone         string  `json:"zone,omitempty"`
	Primary      bool    `json:"primary"`
	CaughtUp     bool    `json:"caught_up"`
	LagBytes     uint64  `json:"lag_bytes"`
	LagSeconds   float64 `json:"lag_seconds"`
	Term         uint64  `json:"term"`
	PostgresPID  int     `json:"postgres_pid"`
	PostgresAddr string  `json:"postgres_addr"`
	InDoubt      int     `json:"in_doubt"`
	// Unsound means that the member could not serve as it is.
	Unsound bool `json:"unsound,omitempty"`
	// Reading means that it was the primary, and reads its changed files before it follows.
	Reading bool `json:"reading,omitempty"`
	// Forming means that a split has yet to give the member's shard any keys.
	Forming bool `json:"forming,omitempty"`
	// PageGuard and PageGuardReason are empty unless the member has said.
	PageGuard       postgres.GuardState `json:"page_guard,omitempty"`
	PageGuardReason string              `json:"page_guard_reason,omitempty"`

	// Loss is the member's part in the Report's Waiting.
	Loss *shard.Loss `json:"-"`

	archive *backup.Progress
}

// Probe asks all nodes whose State is still empty, at once, and fills in their answers.
func (r *Report) Probe(ctx context.Context, dialer *link.Dialer) {
	var probing sync.WaitGroup
	for i := range r.Nodes {
		if r.Nodes[i].State == "" {
			probing.Go(func() { r.Nodes[i].Probe(ctx, dialer) })
		}
	}
	probing.Wait()
	r.reconcile()
	r.Shared, r.Waiting = r.findSharing(), r.findWaits()
	if first, ok := r.Primary(0); ok {
		r.Archive = first.archive
	}
	if first, ok := r.find(func(n Node) bool { return n.Role == Meta && n.Healthy }); ok {
		r.Rollout = &first.rollout
	}
}

// reconcile corrects what members say of themselves before they have heard of their shard's
// latest term or primary. One that was cut off may be deposed, and have a history that must be rewound.
func (r *Report) reconcile() {
	latest, served := map[int]uint64{}, map[int]uint64{}
	for _, n := range r.Nodes {
		if n.Member == nil {
			continue
		}
		r.InDoubt += n.InDoubt
		if latest[n.Shard] = max(latest[n.Shard], n.Term); n.Primary {
			served[n.Shard] = max(served[n.Shard], n.Term)
		}
	}
	for i := range r.Nodes {
		n := &r.Nodes[i]
		if n.Member != nil && !n.Forming && (n.Term < latest[n.Shard] || n.Term == served[n.Shard] && !n.Primary && n.State != election.Follow.String()) {
			n.Primary, n.CaughtUp, n.Healthy = false, false, false
		}
	}
}

// Link returns an address at which only this shard node answers, or any if its name is not known.
func (n *Node) Link() string {
	if n.Name == "" {
		return n.Addr
	}
	return link.Named(topology.LinkName(n.Shard, n.Name), n.Addr)
}

// Probe asks the node at n.Addr, and fills in its answer.
func (n *Node) Probe(ctx context.Context, dialer *link.Dialer) {
	ctx, cancel := context.WithTimeout(ctx, probeLimit)
	defer cancel()
	var err error
	switch n.Role {
	case Gateway:
		var refusal string
		if refusal, err = greet(ctx, n.Addr); refusal != "" {
			n.State, n.Problem = "not ready", refusal
		} else {
			n.State, n.Healthy = "serving", err == nil
		}
	case Shard:
		var s shard.Status
		if s, err = shard.AskStatus(ctx, dialer, n.Link()); err == nil {
			n.PID, n.State, n.Healthy, n.Problem = s.PID, s.State, (s.Primary || s.CaughtUp || s.Forming) && !s.Unsound && !s.Isolated, s.Problem
			n.Member = &Member{s.Shard, s.Zone, s.Primary, s.CaughtUp, s.LagBytes, s.LagSeconds, s.Term, s.PostgresPID, n.PostgresAddr, s.InDoubt, s.Unsound, s.Reading, s.Forming, s.PageGuard, s.PageGuardReason, s.Loss, s.Archive}
		}
	case Meta:
		var s meta.Status
		if s, err = meta.AskStatus(ctx, dialer, n.Addr); err == nil {
			n.Name, n.Healthy, n.Oracle, n.State, n.rollout = s.Name, s.Ready, s.Oracle, metaState(s), s.Rollout
		}
	}
	if err != nil {
		n.State, n.Problem, n.TooOld = Unreachable, err.Error(), errors.Is(err, link.ErrTooOld)
	}
}

func metaState(s meta.Status) string {
	switch {
	case !s.Ready:
		return "waiting for a quorum"
	case s.Oracle:
		return "oracle"
	}
	return "serving"
}

// greet sends the one request that a gateway answers without a login or a handshake. One that is not ready says why.
func greet(ctx context.Context, addr string) (refusal string, err error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	request, _ := new(pgproto3.GSSEncRequest).Encode(nil)
	answer, first := bufio.NewReader(conn), []byte{0}
	if _, err = conn.Write(request); err == nil {
		first, err = answer.Peek(1)
	}
	if err == nil && first[0] == 'E' {
		const maxRefusal = 4096
		messages := pgproto3.NewFrontend(answer, conn)
		messages.SetMaxBodyLen(maxRefusal)
		var message pgproto3.BackendMessage
		// Any other error, as for a missing PROXY header, comes from a gateway that serves.
		const cannotConnect = "57P03"
		message, err = messages.Receive()
		if e, ok := message.(*pgproto3.ErrorResponse); ok && e.Code == cannotConnect {
			refusal = e.Message
		}
	}
	if ctx.Err() != nil {
		return "", errors.New("no answer")
	}
	return refusal, err
}

// Node returns the node with the given name.
func (r Report) Node(name string) (Node, bool) {
	return r.find(func(n Node) bool { return n.Name == name })
}

// Primary returns the member that serves a shard.
func (r Report) Primary(shard int) (Node, bool) {
	return r.find(func(n Node) bool { return n.Member != nil && n.Shard == shard && n.Primary })
}

// Oracle returns the meta node that hands out timestamps.
func (r Report) Oracle() (Node, bool) { return r.find(func(n Node) bool { return n.Oracle }) }

func (r Report) find(match func(Node) bool) (Node, bool) {
	for _, n := range r.Nodes {
		if match(n) {
			return n, true
		}
	}
	return Node{}, false
}

// Print writes the report for people to read.
func (r Report) Print(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tROLE\tADDRESS\tPID\tHEALTHY\tSTATE")
	for _, n := range r.Nodes {
		pid, healthy, state := "-", "no", n.State
		if n.PID != 0 {
			pid = strconv.Itoa(n.PID)
		}
		if n.Healthy {
			healthy = "yes"
		}
		if n.Member != nil && n.Term != 0 {
			state += fmt.Sprintf(", term %d", n.Term)
		}
		if n.Member != nil && n.LagSeconds >= 1 && n.CaughtUp {
			state += fmt.Sprintf(", %.0f s behind", n.LagSeconds)
		}
		if n.Member != nil && n.Zone != "" {
			state += ", zone " + n.Zone
		}
		if n.Problem != "" {
			state += ": " + n.Problem
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", n.Name, n.Role, n.Addr, pid, healthy, state)
	}
	fmt.Fprintln(table)
	for _, wait := range r.Waiting {
		fmt.Fprintln(table, wait)
	}
	for _, shared := range r.Shared {
		fmt.Fprintln(table, shared)
	}
	for _, line := range r.describeGuards() {
		fmt.Fprintln(table, line)
	}
	if r.Archive != nil {
		fmt.Fprintln(table, r.Archive)
	}
	if r.Rollout != nil && r.Rollout.Newest > r.Rollout.Level.Current {
		fmt.Fprintln(table, describeRollout(*r.Rollout))
	}
	fmt.Fprintf(table, "Transactions in doubt: %d\n", r.InDoubt)
	for _, dsn := range r.DSNs {
		fmt.Fprintln(table, dsn)
	}
	return table.Flush()
}
