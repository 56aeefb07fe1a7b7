package testcluster

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
)

// A template is a cluster that has served once and was stopped. Starting a copy takes less than half the work of a first start.
// Templates lie beside the program that made them.
const (
	// templateHost is where a template's nodes ran. Its copies share its secret, and at
	// first try the addresses that it has stored, so none of them may ever be found there.
	templateHost = "127.0.99.1"
	// templateLife keeps a copy's past about as short as a new cluster's.
	templateLife = time.Hour
)

// copies says whether a cluster starts from a template. Tests of replicas and archives are often about terms, timelines and identity.
func (o Options) copies() bool {
	hasPath := func(flag string) bool { return strings.Contains(flag, "/") }
	return !o.FirstStart && o.Replicas <= 1 && o.Hosts == nil && !slices.ContainsFunc(o.ShardFlags, hasPath) && os.Getenv(givenProgram) == ""
}

// copyTemplate gives a cluster that has never run the data and the secret of a template, which it makes if need be.
func (c *Cluster) copyTemplate(options Options) error {
	shape := crc32.ChecksumIEEE(fmt.Append(nil, c.Spec.ShardFlags, c.Spec.PostgresBin))
	dir := filepath.Join(filepath.Dir(c.Program), "templates", fmt.Sprintf("%d-shards-%08x", c.Spec.Shards, shape))
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	version, err := checksum(c.Program)
	if err != nil {
		return err
	}
	template := filepath.Join(dir, version)
	if made, err := os.Stat(template); err != nil || time.Since(made.ModTime()) > templateLife {
		if err := makeTemplate(template, Options{Shards: options.Shards, Gateways: 1, ShardFlags: options.ShardFlags, CrashPoints: options.CrashPoints}); err != nil {
			return fmt.Errorf("make a template: %w", err)
		}
	}
	if err := c.copyData(template, c.Dir); err != nil {
		return err
	}
	copied, err := local.Open(c.Dir)
	if err == nil {
		c.Secret = copied.Secret
	}
	return err
}

// makeTemplate replaces whatever else its directory holds.
func makeTemplate(template string, options Options) (err error) {
	outdated, _ := filepath.Glob(filepath.Join(filepath.Dir(template), "*"))
	for _, path := range outdated {
		err = errors.Join(err, os.RemoveAll(path))
	}
	unfinished := template + ".part"
	if err := errors.Join(err, os.Mkdir(unfinished, 0o755)); err != nil {
		return err
	}
	c, err := Prepare(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close(err != nil)) }()
	c.Spec.Hosts = map[string]string{}
	for _, n := range c.Nodes() {
		c.Spec.Hosts[n.Name] = templateHost
	}
	if err := errors.Join(c.up(), c.Down()); err != nil {
		return err
	}
	if err := c.copyData(c.Dir, unfinished); err != nil {
		return err
	}
	return os.Rename(unfinished, template)
}

// copyData copies the secret and the directories of shard and meta nodes, with their owners.
func (c *Cluster) copyData(from, to string) error {
	args := []string{"-a", "--sparse=always", "--target-directory", to, filepath.Join(from, filepath.Base(c.SecretFile()))}
	for _, n := range c.Nodes() {
		if n.Role != health.Gateway {
			args = append(args, filepath.Join(from, n.Name))
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	if out, err := exec.CommandContext(ctx, "cp", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("copy a cluster: %w: %s", err, out)
	}
	return nil
}

func checksum(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	sum := crc32.NewIEEE()
	_, err = io.Copy(sum, file)
	return fmt.Sprintf("%08x", sum.Sum32()), err
}
