package local

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/sluicedb/sluice/internal/tools/health"
)

const (
	// stopLimit is how long nodes get to stop by themselves.
	stopLimit   = 30 * time.Second
	signalLimit = 30 * time.Second
	// portGrace is how long the ports of a node that was just killed may stay taken.
	portGrace = 2 * time.Second
)

var errTaken = errors.New("taken by another program")

func (c *Cluster) pidFile(name string) string { return c.path("run", name+".pid") }

// process returns the node's process, which is not alive if the node is down.
func (c *Cluster) process(name string) processInfo {
	var p process
	text, _ := os.ReadFile(c.pidFile(name))
	_, _ = fmt.Sscan(string(text), &p.pid, &p.birth)
	if info := inspect(p.pid); info.alive && info.process == p {
		return info
	}
	return processInfo{}
}

// PID returns a node's process id, or zero if it is down.
func (c *Cluster) PID(name string) int { return c.process(name).pid }

// PostgresPIDs returns the processes of a shard node's PostgreSQL.
func (c *Cluster) PostgresPIDs(name string) (pids []int) {
	for _, p := range postgresUnder(c.NodeDir(name)) {
		pids = append(pids, p.pid)
	}
	return pids
}

// Start starts a node unless it is running, and does not wait for it to serve.
// Flags, each "--name=value", override its usual ones for this run.
func (c *Cluster) Start(name string, flags ...string) error { return c.StartAt(name, name, flags...) }

// StartAt is Start at the addresses of the node named place.
func (c *Cluster) StartAt(name, place string, flags ...string) error {
	nodes, err := c.named([]string{name, place})
	if err != nil || c.process(name).alive {
		return err
	}
	n := nodes[0]
	n.Addr, n.PeerAddr, n.HTTPAddr = nodes[1].Addr, nodes[1].PeerAddr, nodes[1].HTTPAddr
	if err := c.clear(n); err != nil {
		return err
	}
	return c.spawn(n, flags)
}

// clear makes way for nodes that are down.
func (c *Cluster) clear(nodes ...Node) error {
	if err := c.killPostgres(nodes); err != nil {
		return err
	}
	deadline := time.Now().Add(portGrace)
	for _, n := range nodes {
		for err := n.checkPorts(); err != nil; err = n.checkPorts() {
			if time.Now().After(deadline) {
				return fmt.Errorf("cannot start %s: %w", n.Name, err)
			}
			time.Sleep(pollInterval)
		}
	}
	return nil
}

func (n Node) checkPorts() error {
	// A child that was started meanwhile would keep a probe's port taken until it got to run.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for _, addr := range []string{n.Addr, n.PeerAddr, n.HTTPAddr} {
		if addr == "" {
			continue
		}
		listener, err := net.Listen("tcp", addr)
		if errors.Is(err, syscall.EADDRINUSE) {
			return fmt.Errorf("port %s is %w", addr[strings.LastIndexByte(addr, ':')+1:], errTaken)
		} else if err != nil {
			return err
		}
		_ = listener.Close()
	}
	return nil
}

func (c *Cluster) spawn(n Node, flags []string) error {
	if err := errors.Join(os.MkdirAll(c.path("logs"), 0o700), os.MkdirAll(c.path("run"), 0o755)); err != nil {
		return err
	}
	log, err := os.OpenFile(c.LogFile(n.Name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	args := append(c.Args(n), "--log-file="+log.Name())
	cmd := exec.Command(c.Program, append(args[:1], flagsOver(flags, args[1:])...)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = "/", log, log
	// A configuration file is for nodes started by hand.
	cmd.Env = append(os.Environ(), "SLUICE_CONFIG=")
	cmd.Env = append(cmd.Env, c.Env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	p := inspect(cmd.Process.Pid)
	go cmd.Wait() //nolint:errcheck // only reaps it
	if err := os.WriteFile(c.pidFile(n.Name), fmt.Appendln(nil, p.pid, p.birth), 0o644); err != nil {
		return errors.Join(err, cmd.Process.Kill())
	}
	return nil
}

// Kill crashes nodes, all at once, and returns when they and their PostgreSQL have gone.
func (c *Cluster) Kill(names ...string) error { return c.endNamed(syscall.SIGKILL, names) }

// Stop is Kill after giving the nodes time to stop cleanly.
func (c *Cluster) Stop(names ...string) error { return c.endNamed(syscall.SIGTERM, names) }

func (c *Cluster) endNamed(signal syscall.Signal, names []string) error {
	nodes, err := c.named(names)
	if err != nil {
		return err
	}
	return c.end(signal, nodes)
}

func (c *Cluster) named(names []string) (nodes []Node, err error) {
	nodes = make([]Node, len(names))
	for i, name := range names {
		if nodes[i], err = c.node(name); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

func (c *Cluster) end(signal syscall.Signal, nodes []Node) error {
	var processes []process
	for _, n := range nodes {
		processes = append(processes, c.process(n.Name).process)
	}
	if signal != syscall.SIGKILL {
		for _, p := range append(c.postgresOf(nodes), processes...) {
			p.signal(syscall.SIGCONT)
		}
		for _, p := range processes {
			p.signal(signal)
		}
		awaitAll(stopLimit, process.gone, processes)
	}
	if err := deliver(syscall.SIGKILL, processes); err != nil {
		return err
	}
	return c.killPostgres(nodes)
}

func (c *Cluster) postgresOf(nodes []Node) (processes []process) {
	var dirs []string
	for _, n := range nodes {
		if n.Role == health.Shard {
			dirs = append(dirs, c.NodeDir(n.Name))
		}
	}
	if len(dirs) > 0 {
		for _, p := range postgresUnder(dirs...) {
			processes = append(processes, p.process)
		}
	}
	return processes
}

// killPostgres lets PostgreSQL end with its node if it will, since then it frees its shared memory.
func (c *Cluster) killPostgres(nodes []Node) error {
	for left := c.postgresOf(nodes); len(left) > 0; left = c.postgresOf(nodes) {
		if !awaitAll(time.Second, process.gone, left) {
			if err := deliver(syscall.SIGKILL, left); err != nil {
				return err
			}
		}
	}
	return nil
}
