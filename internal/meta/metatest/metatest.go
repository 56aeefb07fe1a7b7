// Package metatest runs a real meta node inside a test's own process.
package metatest

import (
	"context"
	"testing"

	"github.com/sluicedb/sluice/internal/meta"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/test/ports"
)

// Start runs a single meta node until the test ends, and returns the list of
// addresses for its clients, whose calls wait until it serves.
func Start(t testing.TB, key secret.Secret, layout topology.Layout) []string {
	t.Helper()
	addrs := []string{ports.Addr(ports.For(t, 2))}
	config := meta.Config{Name: "meta-a", Addr: addrs[0], MetaAddrs: addrs, Dir: t.TempDir(), Secret: key, Layout: layout}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- meta.Run(ctx, config) }()
	t.Cleanup(func() {
		cancel()
		if err := <-done; err != nil {
			t.Errorf("meta node: %v", err)
		}
	})
	return addrs
}
