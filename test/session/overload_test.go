package session

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// Open transactions take all of a shard's backends, so that the next is refused at its first statement.
func TestOverloadInMidBatch(t *testing.T) {
	const backends = 4
	dsn := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1, ShardFlags: []string{fmt.Sprint("--max-backends=", backends)}}).DSNs()[0]
	c := testcluster.Dial(t, dsn)
	c.Run("create table crowded (k int)")
	sessions := make([]*wire, backends+1)
	for i := range sessions {
		sessions[i] = dial(t, dsn)
		sessions[i].send("P b begin", "P i insert into crowded values ($1)", "S")
		sessions[i].expect("1", "1", "Z I")
	}
	batch := []string{"B - b", "E -", "B - i 1", "E -", "P later begin", "B - i 2", "E -", "S"}
	accepted := []string{"2", "C BEGIN", "2", "C INSERT 0 1", "1", "2", "C INSERT 0 1", "Z T"}
	for i, w := range sessions {
		w.send(batch...)
		got := w.until("Z")
		if slices.Equal(got, accepted) {
			continue
		}
		if len(got) != 5 || !slices.Equal(got[:3], accepted[:3]) || !strings.HasPrefix(got[3], "E 53300 ERROR") || got[4] != "Z E" {
			t.Fatalf("session %d got %q", i, got)
		}
		for _, holder := range sessions[:i] {
			holder.send("Q commit")
			holder.expect("C COMMIT", "Z I")
		}
		// The Parse after the refusal was skipped, so its name is free.
		w.send(slices.Concat([]string{"Q rollback"}, batch, []string{"Q commit"})...)
		w.expect(slices.Concat([]string{"C ROLLBACK", "Z I"}, accepted, []string{"C COMMIT", "Z I"})...)
		c.Want(fmt.Sprint(2*(i+1)), "select count(*) from crowded")
		return
	}
	t.Fatal("no transaction was refused")
}
