package local

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/meta"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/tools/health"
)

const (
	metaNodes = 3
	// maxPorts is the size of the range that a cluster's ports lie in.
	maxPorts = 2000
)

// Defaults is the cluster that `sluice up` starts unless it is told otherwise.
var Defaults = Spec{Shards: 4, Replicas: 3, Gateways: 2, Port: 6543}

// Spec describes a cluster. A zero field takes the existing cluster's value, or else the default.
type Spec struct {
	Shards   int `json:"shards"`
	Replicas int `json:"replicas"`
	Gateways int `json:"gateways"`
	// Port is the first of Ports consecutive ports. Gateway i listens on Port+i.
	Port int `json:"port"`
	// Hosts gives nodes, by name, other addresses of this machine than 127.0.0.1.
	Hosts map[string]string `json:"hosts,omitempty"`
	// PostgresBin is the directory of PostgreSQL's programs.
	PostgresBin string `json:"postgres_bin"`
	// ShardFlags and GatewayFlags, each "--name=value", go to `sluice shard` and
	// `sluice gateway`. They replace an existing cluster's flags of the same name.
	ShardFlags   []string `json:"shard_flags,omitempty"`
	GatewayFlags []string `json:"gateway_flags,omitempty"`
}

// Ports returns how many ports the cluster takes.
func (s Spec) Ports() int {
	s = s.over(Defaults)
	return 2*s.Gateways + 3*(metaNodes+s.Shards*s.Replicas)
}

func (s Spec) over(base Spec) Spec {
	if s.Hosts == nil {
		s.Hosts = base.Hosts
	}
	return Spec{
		Hosts:  s.Hosts,
		Shards: cmp.Or(s.Shards, base.Shards), Replicas: cmp.Or(s.Replicas, base.Replicas),
		Gateways: cmp.Or(s.Gateways, base.Gateways), Port: cmp.Or(s.Port, base.Port),
		PostgresBin: cmp.Or(s.PostgresBin, base.PostgresBin),
		ShardFlags:  flagsOver(s.ShardFlags, base.ShardFlags), GatewayFlags: flagsOver(s.GatewayFlags, base.GatewayFlags),
	}
}

func flagsOver(flags, base []string) []string {
	kept := slices.DeleteFunc(slices.Clone(base), func(old string) bool {
		name, _, _ := strings.Cut(old, "=")
		return slices.ContainsFunc(flags, func(flag string) bool { return strings.HasPrefix(flag, name+"=") })
	})
	return append(kept, flags...)
}

func (s Spec) shape() string {
	return fmt.Sprintf("--shards %d --replicas %d --gateways %d --port %d", s.Shards, s.Replicas, s.Gateways, s.Port)
}

func (s Spec) check() error {
	if err := meta.CheckLayout(topology.Layout{Shards: s.Shards, Replicas: s.Replicas}); err != nil {
		return err
	}
	switch {
	case s.Gateways < 1:
		return errors.New("a cluster needs at least one gateway")
	case s.Gateways > maxPorts || s.Ports() > maxPorts:
		return fmt.Errorf("this cluster needs more than the %d ports that one machine's cluster may take", maxPorts)
	case s.Port < 1 || s.Port > 65536-s.Ports():
		return fmt.Errorf("this cluster needs %d ports, so the first must be between 1 and %d", s.Ports(), 65536-s.Ports())
	}
	return nil
}

// Node is one process of a cluster.
type Node struct {
	Name string
	Role health.Role
	// Shard is the shard of a shard node.
	Shard int
	// Addr takes a gateway's clients, or another node's links.
	Addr string
	// PeerAddr takes a shard node's replication or a meta node's etcd traffic.
	PeerAddr string
	// HTTPAddr serves metrics, health and profiles.
	HTTPAddr string
}

// nodes lays the cluster out: gateways, shard nodes, meta nodes.
func (s Spec) nodes() []Node {
	port := s.Port
	next := func(name string) string {
		port++
		return net.JoinHostPort(cmp.Or(s.Hosts[name], "127.0.0.1"), strconv.Itoa(port-1))
	}
	var nodes, metas []Node
	for i := range s.Gateways {
		name := fmt.Sprint("gateway-", i)
		nodes = append(nodes, Node{Name: name, Role: health.Gateway, Addr: next(name)})
	}
	for i := range nodes {
		nodes[i].HTTPAddr = next(nodes[i].Name)
	}
	for i := range metaNodes {
		name := fmt.Sprintf("meta-%c", 'a'+i)
		metas = append(metas, Node{name, health.Meta, 0, next(name), next(name), next(name)})
	}
	for shard := range s.Shards {
		for i := range s.Replicas {
			name := fmt.Sprintf("shard-%d-%c", shard, 'a'+i)
			nodes = append(nodes, Node{name, health.Shard, shard, next(name), next(name), next(name)})
		}
	}
	return append(nodes, metas...)
}
