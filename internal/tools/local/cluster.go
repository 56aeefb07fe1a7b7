// Package local runs a whole cluster on one machine, each node a process of its own.
//
// Nothing supervises the nodes: the cluster's directory is all there is. It
// holds cluster.json, the secret, logs/, run/ with each node's process id, and
// one directory for each node, which may be emptied or swapped while that node
// is down. A process is signalled only if its start time matches the record,
// so a reused process id is never mistaken for a node.
package local

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/datadir"
	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/tools/health"
)

const (
	specFile   = "cluster.json"
	secretFile = "secret"
)

// ErrNoCluster is wrapped by Open's error for a directory without a cluster.
var ErrNoCluster = errors.New("no cluster")

// Cluster is a cluster's directory. Its methods may be called concurrently for different nodes.
type Cluster struct {
	Spec   Spec
	Secret secret.Secret
	// Program is the sluice executable. It defaults to the running one.
	Program string
	// Env adds "NAME=value" to the environment of the nodes started from now on.
	Env []string
	// Patience, if not zero, replaces the five minutes for which Up waits without a sign of progress.
	Patience time.Duration

	dir  string // as the user wrote it
	root string // absolute
}

type savedSpec struct {
	Format int `json:"format"`
	Spec
}

// Open returns the cluster in dir.
func Open(dir string) (*Cluster, error) {
	text, err := os.ReadFile(filepath.Join(dir, specFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s: start one with `sluice up`, or name its directory with --dir", ErrNoCluster, dir)
	}
	var saved savedSpec
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	if err == nil && saved.Format != datadir.Format {
		err = fmt.Errorf("it has format %d, and this release reads format %d", saved.Format, datadir.Format)
	}
	if err == nil {
		err = saved.check()
	}
	if err != nil {
		return nil, fmt.Errorf("read the cluster in %s: %w", dir, err)
	}
	key, err := secret.Load(filepath.Join(dir, secretFile))
	if err != nil {
		return nil, err
	}
	return newCluster(dir, saved.Spec, key)
}

func newCluster(dir string, spec Spec, key secret.Secret) (*Cluster, error) {
	root, err1 := filepath.Abs(dir)
	program, err2 := os.Executable()
	return &Cluster{Spec: spec, Secret: key, Program: program, dir: dir, root: root}, errors.Join(err1, err2)
}

// Create returns the cluster in dir, which it makes if there is none. It starts nothing.
func Create(dir string, spec Spec) (*Cluster, error) {
	c, err := Open(dir)
	isNew := errors.Is(err, ErrNoCluster)
	switch {
	case isNew:
		if spec = spec.over(Defaults); spec.check() != nil {
			return nil, spec.check()
		}
		if c, err = newCluster(dir, spec, secret.Generate()); err != nil {
			return nil, err
		}
	case err != nil:
		return nil, err
	case spec.over(c.Spec).shape() != c.Spec.shape() && spec.over(c.Spec).shape() != c.grown(c.Shards()).shape():
		return nil, fmt.Errorf("the cluster in %s was made with %s, which cannot change; leave these flags out, or choose another --dir", dir, c.Spec.shape())
	default:
		spec.Shards = 0 // it may be the number after splits
		c.Spec = spec.over(c.Spec)
	}
	// The choice is saved, since the data would not open with a newer PostgreSQL installed later.
	install, err := postgres.Find(c.Spec.PostgresBin)
	if err != nil {
		return nil, err
	}
	if c.Spec.PostgresBin = install.Bin; isNew {
		if err := c.prepare(); err != nil {
			return nil, err
		}
	}
	text, _ := json.MarshalIndent(savedSpec{datadir.Format, c.Spec}, "", "  ")
	return c, datadir.WriteFile(c.path(specFile), text, 0o644)
}

// prepare checks the ports first, so that a failure leaves nothing that would pin them.
func (c *Cluster) prepare() error {
	for _, n := range c.Nodes() {
		if err := n.checkPorts(); errors.Is(err, errTaken) {
			return fmt.Errorf("%w; this cluster needs ports %d to %d, so choose another --port", err, c.Spec.Port, c.Spec.Port+c.Spec.Ports()-1)
		}
	}
	if err := os.MkdirAll(c.root, 0o755); err != nil {
		return err
	}
	if key, err := secret.Load(c.SecretFile()); err == nil {
		c.Secret = key
		return nil
	}
	return c.Secret.Save(c.SecretFile())
}

func (c *Cluster) path(names ...string) string {
	return filepath.Join(append([]string{c.root}, names...)...)
}

// Nodes returns all nodes: gateways, shard nodes, meta nodes.
func (c *Cluster) Nodes() []Node { return c.grown(c.Shards()).nodes() }

// NodeDir returns the absolute path of a node's data.
func (c *Cluster) NodeDir(name string) string { return c.path(name) }

// LogFile returns the absolute path of a node's log.
func (c *Cluster) LogFile(name string) string { return c.path("logs", name+".log") }

// SecretFile returns the absolute path of the cluster's secret.
func (c *Cluster) SecretFile() string { return c.path(secretFile) }

// MetaAddrs returns the meta nodes' link addresses.
func (c *Cluster) MetaAddrs() (addrs []string) {
	for _, n := range c.withRole(health.Meta) {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}

// DSNs returns the default role's connection string for each gateway.
func (c *Cluster) DSNs() (dsns []string) {
	for _, n := range c.withRole(health.Gateway) {
		dsns = append(dsns, health.DSN(c.Secret, n.Addr))
	}
	return dsns
}

func (c *Cluster) withRole(role health.Role) []Node {
	return slices.DeleteFunc(c.Nodes(), func(n Node) bool { return n.Role != role })
}

func (c *Cluster) node(name string) (Node, error) {
	nodes := c.Nodes()
	if i := slices.IndexFunc(nodes, func(n Node) bool { return n.Name == name }); i >= 0 {
		return nodes[i], nil
	}
	return Node{}, fmt.Errorf("the cluster in %s has no node %q", c.dir, name)
}

// Args returns the arguments that a node is started with.
func (c *Cluster) Args(n Node) []string {
	args := []string{
		string(n.Role), "--name=" + n.Name, "--addr=" + n.Addr, "--http-addr=" + n.HTTPAddr, "--data-dir=" + c.NodeDir(n.Name),
		"--meta=" + strings.Join(c.MetaAddrs(), ","), "--secret-file=" + c.SecretFile(),
	}
	switch n.Role {
	case health.Gateway:
		return append(args, c.Spec.GatewayFlags...)
	case health.Shard:
		args = append(args, "--shard="+strconv.Itoa(n.Shard), "--pg-addr="+n.PeerAddr, "--pg-bin="+c.Spec.PostgresBin)
		return append(args, c.Spec.ShardFlags...)
	default:
		return append(args, "--shards="+strconv.Itoa(c.Spec.Shards), "--replicas="+strconv.Itoa(c.Spec.Replicas))
	}
}
