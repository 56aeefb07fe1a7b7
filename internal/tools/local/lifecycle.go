package local

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/tools/health"
)

const (
	// serveLimit is how long Up waits for the cluster to serve, unless it sees progress.
	serveLimit = 5 * time.Minute
	// settleLimit is how much longer it waits for standbys, which may have much to copy.
	settleLimit    = 30 * time.Second
	statusInterval = 100 * time.Millisecond
	// hopelessLimit is how long it waits while a shard has too few sound members to serve.
	hopelessLimit = 3 * time.Second
)

// Up starts the nodes that are down, and returns once the cluster serves.
// Frozen nodes are left alone. If a cluster that was all down fails to start, Up stops it again, unless it waits for its operator.
func (c *Cluster) Up(ctx context.Context) error {
	if err := c.checkFinished(); err != nil {
		return err
	}
	started, err := c.up(ctx)
	// A node that was killed a moment before may still have seemed to run.
	if stop, ok := errors.AsType[*stopped](err); ok && !slices.Contains(started, stop.node) {
		_, err = c.up(ctx)
	}
	if err != nil && !errors.Is(err, errWaits) && len(started) == len(c.Nodes()) {
		return errors.Join(err, c.Down())
	}
	return err
}

func (c *Cluster) up(ctx context.Context) (started []Node, err error) {
	if started, err = c.startMissing(); err != nil {
		return started, err
	}
	limit := cmp.Or(c.Patience, serveLimit)
	if slices.ContainsFunc(c.Nodes(), func(n Node) bool { return c.process(n.Name).frozen }) {
		limit = settleLimit // the cluster may be unable to serve until they wake
	}
	if err := c.await(ctx, limit, c.serving); err != nil {
		return started, err
	}
	if err := c.await(ctx, settleLimit, settledButForReaders); !errors.Is(err, context.DeadlineExceeded) {
		return started, err
	}
	return started, nil
}

var errWaits = errors.New("the nodes are running, but the cluster does not serve")

// stopped is the error for a node that has exited.
type stopped struct {
	node Node
	log  string
}

func (e *stopped) Error() string {
	return fmt.Sprintf("%s has stopped: %s (see %s)", e.node.Name, lastLine(e.log), e.log)
}

// startMissing returns the nodes that it set out to start. The flags are for this run of the shard nodes.
func (c *Cluster) startMissing(shardFlags ...string) ([]Node, error) {
	unlock, err := lock(c.root)
	if err != nil {
		return nil, err
	}
	defer unlock()
	down := slices.DeleteFunc(c.Nodes(), func(n Node) bool { return c.process(n.Name).alive })
	err = c.clear(down...)
	for i := len(down) - 1; i >= 0 && err == nil; i-- { // meta nodes first
		err = c.spawn(down[i], map[health.Role][]string{health.Shard: shardFlags}[down[i].Role])
	}
	return down, err
}

// AwaitHealthy returns once the cluster serves and every node that is not frozen is healthy.
func (c *Cluster) AwaitHealthy(ctx context.Context) error {
	return c.await(ctx, serveLimit, func(r health.Report) error { return errors.Join(c.serving(r), settled(r)) })
}

// Down stops every node. The data stays.
func (c *Cluster) Down() error {
	unlock, err := lock(c.root)
	if err != nil {
		return err
	}
	defer unlock()
	// From the clients inward, so that open transactions can finish.
	for _, role := range []health.Role{health.Gateway, health.Shard, health.Meta} {
		err = errors.Join(err, c.end(syscall.SIGTERM, c.withRole(role)))
	}
	return err
}

// lock makes concurrent commands take turns. The cluster's directory is locked to start or stop nodes, and its secret's file to split.
func lock(path string) (unlock func(), err error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return func() { _ = dir.Close() }, syscall.Flock(int(dir.Fd()), syscall.LOCK_EX)
}

// Status reports on every node.
func (c *Cluster) Status(ctx context.Context) health.Report {
	dialer := link.NewDialer(c.Secret)
	defer dialer.Close()
	return c.status(ctx, dialer)
}

func (c *Cluster) status(ctx context.Context, dialer *link.Dialer) health.Report {
	report := health.Report{DSNs: c.DSNs()}
	for _, n := range c.Nodes() {
		p := c.process(n.Name)
		node := health.Node{Name: n.Name, Role: n.Role, PID: p.pid, Addr: n.Addr, HTTPAddr: n.HTTPAddr, Dir: filepath.Join(c.dir, n.Name)}
		if n.Role == health.Shard {
			node.Member = &health.Member{Shard: n.Shard, PostgresAddr: n.PeerAddr}
		}
		switch {
		case !p.alive:
			node.State = health.Down
		case p.frozen:
			node.State = health.Frozen
		}
		report.Nodes = append(report.Nodes, node)
	}
	report.Probe(ctx, dialer)
	// This reads all of /proc, which on a busy machine could use up the probes' time.
	for _, n := range report.Nodes {
		if n.State == health.Frozen && n.Member != nil {
			n.PostgresPID = c.postmaster(n.Name, n.PID)
		}
	}
	return report
}

func (c *Cluster) postmaster(name string, parent int) int {
	for _, p := range postgresUnder(c.NodeDir(name)) {
		if p.parent == parent {
			return p.pid
		}
	}
	return 0
}

// await polls until lacking finds nothing. It gives up at once if a node has exited.
func (c *Cluster) await(ctx context.Context, limit time.Duration, lacking func(health.Report) error) error {
	dialer := link.NewDialer(c.Secret)
	defer dialer.Close()
	// Most waits are over before the first look, which reads all of /proc.
	lastHope, work := time.Now(), progress{lookedAt: time.Now().Add(limit / 10)}
	for deadline := time.Now().Add(limit); ; time.Sleep(statusInterval + time.Duration(len(c.Nodes()))*time.Millisecond) {
		report := c.status(context.WithoutCancel(ctx), dialer) // or an interrupt would blame the nodes
		for _, n := range report.Nodes {
			if n.State == health.Down {
				node, _ := c.node(n.Name) // an abandoned split may just have removed it
				return &stopped{node, c.LogFile(n.Name)}
			}
		}
		work.look(func() []processInfo { return c.awaited(report) })
		cause := c.hopeless(report)
		if cause == nil {
			lastHope = time.Now()
		}
		switch lack := lacking(report); {
		case lack == nil:
			return nil
		case time.Since(lastHope) > hopelessLimit:
			return cause
		case ctx.Err() != nil:
			return fmt.Errorf("%w: %w", ctx.Err(), lack)
		case time.Now().Before(deadline):
		case work.advanced(limit):
			deadline = time.Now().Add(limit)
		default:
			return fmt.Errorf("%w: %w (see %s)", context.DeadlineExceeded, lack, c.path("logs"))
		}
	}
}

// hopeless returns why a shard without a primary is not going to get one.
func (c *Cluster) hopeless(r health.Report) error {
	var losses []string
	for _, wait := range r.Waiting {
		if wait.Loss {
			losses = append(losses, wait.String())
		}
	}
	if len(losses) > 0 {
		return fmt.Errorf("%w\n%s", errWaits, strings.Join(losses, "\n"))
	}
	unsound := map[int]int{}
	for _, n := range r.Nodes {
		if n.Member == nil || !n.Unsound {
			continue
		}
		unsound[n.Shard]++
		// The other members are on the same machine, and may be waiting for this one before they try.
		isHopeless := 2*unsound[n.Shard] > c.Spec.Replicas || n.PageGuard == postgres.GuardRefused
		if _, serves := r.Primary(n.Shard); !serves && isHopeless {
			return fmt.Errorf("%s: %s (see %s)", n.Name, n.Problem, c.LogFile(n.Name))
		}
	}
	return nil
}

func (c *Cluster) serving(r health.Report) error {
	if _, ok := r.Oracle(); !ok {
		return errors.New("the meta nodes have no quorum")
	}
	for shard := range c.Shards() {
		forming := slices.ContainsFunc(r.Nodes, func(n health.Node) bool { return n.Member != nil && n.Shard == shard && n.Forming })
		if _, ok := r.Primary(shard); !ok && !forming {
			return fmt.Errorf("shard %d has no primary", shard)
		}
	}
	return settled(health.Report{Nodes: r.Nodes[:c.Spec.Gateways]})
}

func settled(r health.Report) error {
	for _, n := range r.Nodes {
		if !n.Healthy && n.State != health.Frozen {
			return errors.New(strings.TrimSpace(fmt.Sprintf("%s is %s %s", n.Name, n.State, n.Problem)))
		}
	}
	return nil
}

// settledButForReaders does not wait for a former primary that reads its files, since that time grows with the data.
func settledButForReaders(r health.Report) error {
	r.Nodes = slices.DeleteFunc(slices.Clone(r.Nodes), func(n health.Node) bool { return n.Member != nil && n.Reading })
	return settled(r)
}

func lastLine(path string) string {
	f, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer f.Close()
	tail := make([]byte, 2048)
	size, _ := f.Seek(0, io.SeekEnd)
	n, _ := f.ReadAt(tail, max(0, size-int64(len(tail))))
	tail = bytes.TrimSpace(tail[:n])
	return strings.TrimPrefix(string(tail[bytes.LastIndexByte(tail, '\n')+1:]), "sluice: ")
}
