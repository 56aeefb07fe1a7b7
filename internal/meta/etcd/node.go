package etcd

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/secret"
)

const (
	callState = "etcd.state"
	callAdmit = "etcd.admit"

	pollInterval = 50 * time.Millisecond
	// stuckLimit is how long a member without a quorum holds out against nodes that wait to found a new cluster.
	stuckLimit = 1500 * time.Millisecond
	// strayLimit is how long a member stays outside a quorum that the others have, before it joins anew.
	strayLimit = 10 * time.Second
	// complaintInterval spaces the log lines of a node that cannot start.
	complaintInterval = 5 * time.Second
)

// Config describes one node.
type Config struct {
	// Addr is the node's link address as Addrs has it, and BoundAddr that of its listener.
	Addr, BoundAddr string
	Addrs           []string
	Dir             string
	Secret          secret.Secret
	Dialer          *link.Dialer
	// Restart, if set, starts the process again. It is called when etcd is about to end that for want of a descriptor or of disk space.
	Restart func()
}

// Node keeps a member of etcd running.
type Node struct {
	addr, boundAddr string
	root            string
	configured      []string
	key             secret.Secret
	certs           secret.CertificateFiles
	dialer          *link.Dialer
	restart         func()

	addrs  atomic.Pointer[[]string]
	state  atomic.Pointer[state]
	member atomic.Pointer[member]
}

// NewNode returns a Node and adds its calls to mux.
func NewNode(c Config, mux *link.Mux) (*Node, error) {
	certs, err := c.Secret.WriteCertificates(c.Dir, "etcd")
	if err != nil {
		return nil, err
	}
	n := &Node{
		addr: c.Addr, boundAddr: c.BoundAddr, root: c.Dir, configured: slices.Sorted(slices.Values(c.Addrs)),
		key: c.Secret, certs: certs, dialer: c.Dialer, restart: c.Restart,
	}
	n.addrs.Store(new(loadNodes(c.Dir, n.configured)))
	n.state.Store(&state{Phase: starting})
	link.HandleCall(mux, callState, n.answerState)
	link.HandleCall(mux, callAdmit, n.admit)
	link.HandleCall(mux, callVet, n.answerVet)
	return n, nil
}

// Run starts a member, and another whenever that one is lost, until ctx ends or the disk fails.
func (n *Node) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		m, err := n.awaitStart(ctx)
		if err != nil && lacksDescriptors(err.Error()) {
			n.state.Store(&state{Phase: starting})
			time.Sleep(pollInterval)
			continue
		}
		if m == nil {
			return err
		}
		n.member.Store(m)
		n.state.Store(&state{Phase: running})
		err = n.supervise(ctx, m)
		n.member.Store(nil)
		m.stop()
		if ctx.Err() == nil {
			slog.Warn("left etcd", "reason", err)
		}
	}
	return nil
}

// awaitStart joins or founds a cluster as soon as it may. It returns no member if ctx ends first.
func (n *Node) awaitStart(ctx context.Context) (*member, error) {
	var previous survey
	var dir string
	for complained := time.Now(); ctx.Err() == nil; time.Sleep(pollInterval) {
		if n.state.Load().Phase != waiting {
			newest, end, err := readDisk(n.root)
			damaged := isDamage(err)
			if damaged {
				slog.Warn("taking the state from the other meta nodes", "reason", err)
			} else if err != nil {
				return nil, err
			}
			dir = newest
			n.state.Store(&state{Phase: waiting, Wait: rand.Text(), Log: end, Damaged: damaged})
		}
		current := n.survey(ctx)
		if addrs, ok := current.nodesOfQuorum(n.addr); ok && !slices.Equal(addrs, n.Addrs()) {
			if err := n.setAddrs(addrs); err != nil {
				return nil, err
			}
			continue
		}
		err := fmt.Errorf("without a quorum all meta nodes must be up and list the same nodes; no answer from %v", current.absent())
		if current.lostTooMuch() {
			err = errors.New("more than one meta node is damaged or empty: put a directory back, or empty the damaged ones to go on from what is left")
		}
		if leader, ok := current.leader(); ok {
			var m *member
			if m, err = n.join(ctx, leader); err == nil {
				return m, nil
			}
		} else if founder, _ := current.founder(previous); founder == n.addr {
			return n.found(dir)
		}
		if previous = current; time.Since(complained) > complaintInterval {
			complained = time.Now()
			slog.Warn("cannot join the other meta nodes yet", "reason", err)
		}
	}
	return nil, nil
}

func (n *Node) join(ctx context.Context, leader string) (*member, error) {
	n.state.Store(&state{Phase: starting})
	var others []string
	if err := n.dialer.Call(ctx, leader, callAdmit, admitRequest{n.addr, n.Addrs()}, &others); err != nil {
		return nil, err
	}
	slog.Info("joining etcd", "members", others)
	return n.startMember(n.newDir(), others)
}

func (n *Node) found(dir string) (*member, error) {
	slog.Info("founding etcd from the newest log", "term", n.state.Load().Log.Term, "index", n.state.Load().Log.Index)
	n.state.Store(&state{Phase: starting})
	if dir == "" {
		dir = n.newDir()
	} else if err := commitLog(dir); err != nil {
		return nil, err
	}
	return n.startMember(dir, nil)
}

func (n *Node) newDir() string { return filepath.Join(n.root, memberPrefix+rand.Text()[:8]) }

// supervise returns why the member should stop.
func (n *Node) supervise(ctx context.Context, m *member) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	caughtUp := make(chan struct{})
	go func() {
		for ; ctx.Err() == nil; time.Sleep(pollInterval) {
			if m.catchUp(ctx, n.addr) != nil {
				continue
			}
			m.Server.GoAttach(m.keepGuard) // etcd keeps its database open until that returns
			if m.vouch(ctx) == nil {
				close(caughtUp)
			}
			return
		}
	}()
	ticker := time.NewTicker(2 * pollInterval)
	defer ticker.Stop()
	for lastQuorum, ready := time.Now(), caughtUp; ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-m.Server.StopNotify():
			return errRemoved
		case err := <-m.damage:
			return err
		case <-ready:
			ready = nil
			m.caughtUp.Store(true)
			slog.Info("etcd has caught up")
			if err := discardLogs(n.root, m.dir); err != nil {
				return err
			}
		case <-ticker.C:
		}
		switch without := time.Since(lastQuorum); {
		case m.inQuorum():
			lastQuorum = time.Now()
			if err := n.followMembers(m); err != nil {
				return err
			}
		case m.founder && !m.caughtUp.Load(): // it needs only time
		case without > stuckLimit:
			all := n.survey(ctx)
			if _, led := all.leader(); all.stuck() || led && without > strayLimit {
				return errors.New("this member has no quorum")
			}
		}
	}
}
