// Package meta is the meta node: a member of the embedded etcd cluster, with
// the topology and the timestamp oracle on top. Other nodes reach all of it
// over links. The subpackages state their invariants.
package meta

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/etcd"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/internal/socket"
)

// MaxShards is the most shards that a cluster can have.
const MaxShards = topology.MaxShards

const callStatus = "meta.status"

// Config describes one meta node.
type Config struct {
	Name string
	// Addr takes links, and the port after it etcd's traffic. It must be one of MetaAddrs.
	Addr string
	// Listen is where to listen, if not at Addr. Its port must be the same.
	Listen string
	// MetaAddrs lists all meta nodes: three, or one for no redundancy.
	MetaAddrs []string
	// Dir must exist, and belongs to the node.
	Dir    string
	Secret secret.Secret
	Layout topology.Layout
	// Restart is that of etcd.Config.
	Restart func()
}

// Status is what a meta node says of itself.
type Status struct {
	Name string `json:"name"`
	// Ready says that the node has caught up and is part of a quorum, and keeps up with it.
	Ready   bool             `json:"ready"`
	Oracle  bool             `json:"oracle"`
	Rollout topology.Rollout `json:"rollout"`
}

// AskStatus asks the meta node at addr.
func AskStatus(ctx context.Context, dialer *link.Dialer, addr string) (status Status, err error) {
	err = dialer.Call(ctx, addr, callStatus, struct{}{}, &status)
	return status, err
}

func (c Config) check() error {
	switch distinct := len(slices.Compact(slices.Sorted(slices.Values(c.MetaAddrs)))); {
	case distinct != len(c.MetaAddrs) || distinct != 1 && distinct != 3:
		return fmt.Errorf("a cluster has three different meta nodes, or one for no redundancy, not %v", c.MetaAddrs)
	case !slices.Contains(c.MetaAddrs, c.Addr):
		return fmt.Errorf("this node's address %s is not among the meta nodes %v", c.Addr, c.MetaAddrs)
	}
	return CheckLayout(c.Layout)
}

// CheckLayout refuses a size that a cluster cannot have.
func CheckLayout(l topology.Layout) error {
	if l.Shards < 1 || l.Shards > MaxShards {
		return fmt.Errorf("the number of shards must be between 1 and %d", MaxShards)
	}
	if l.Replicas != 1 && l.Replicas != 3 {
		return errors.New("the number of replicas must be 3, or 1 for no redundancy")
	}
	return nil
}

// Run runs a meta node until ctx ends.
func Run(ctx context.Context, c Config) error {
	if err := c.check(); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", cmp.Or(c.Listen, c.Addr))
	if err != nil {
		return err
	}
	defer listener.Close()
	dialer, mux := link.NewDialer(c.Secret), link.NewMux()
	defer dialer.Close()

	node, err := etcd.NewNode(etcd.Config{
		Addr: c.Addr, BoundAddr: listener.Addr().String(), Addrs: c.MetaAddrs, Dir: c.Dir, Secret: c.Secret, Dialer: dialer, Restart: c.Restart,
	}, mux)
	if err != nil {
		return err
	}
	records := topology.NewServer(c.Layout, node, node.Addrs, mux)
	ticks := oracle.NewServer(c.Addr, node.Addrs, node, dialer, mux)
	link.HandleCall(mux, callStatus, func(context.Context, struct{}) (Status, error) {
		return Status{Name: c.Name, Ready: records.Current(), Oracle: ticks.Holds(), Rollout: records.Rollout()}, nil
	})

	group, ctx := errgroup.WithContext(ctx)
	go cores.Follow(ctx)
	if !socket.IsLoopback(c.Addr) { // as much as a gateway on the same machine
		defer cores.Outweigh()()
	}
	group.Go(func() error { return link.Serve(ctx, listener, c.Secret, mux) })
	group.Go(func() error { return node.Run(ctx) })
	group.Go(func() error { return records.Run(ctx, c.Addr) })
	group.Go(func() error { return ticks.Run(ctx) })
	return group.Wait()
}
