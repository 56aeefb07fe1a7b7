package testcluster

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// SplitAndHold splits a shard, and keeps both halves from deleting any row until finish is called. It works once for each shard.
func (c *Cluster) SplitAndHold(t *testing.T, shard int) (finish func()) {
	t.Helper()
	gate, parent := filepath.Join(c.Dir, "gate"), Dial(t, c.SocketDSN(c.Primary(t, shard)))
	Check(t, os.WriteFile(gate, nil, 0o644))
	parent.Run(`ALTER FUNCTION sluice.stray_tables RENAME TO gated; CREATE FUNCTION sluice.stray_tables() RETURNS %s LANGUAGE plpgsql AS $$
		BEGIN WHILE (pg_stat_file('%s', true)).size = 0 LOOP PERFORM pg_sleep(0.01); END LOOP; RETURN QUERY SELECT * FROM sluice.gated(); END $$`,
		parent.Run("SELECT pg_get_function_result('sluice.stray_tables'::regproc)"), gate)
	finished := make(chan error, 1)
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		_, err := c.Split(ctx, shard, false, io.Discard)
		finished <- err
	}()
	parent.Await("t", "SELECT strays FROM sluice.layout")
	return func() {
		defer time.AfterFunc(Patience, cancel).Stop()
		Check(t, os.Remove(gate))
		Check(t, <-finished)
	}
}
