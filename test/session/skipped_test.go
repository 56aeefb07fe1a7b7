package session

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// A client predicts ids from what it has sent, and may never learn how much of that was skipped.
func TestSkippedTransactionsUseTheirIDs(t *testing.T) {
	distribute(t, "once", "k int primary key")
	connect(t, 0).Run("insert into once values (1)")
	const fails, works = "insert into once values (1)", "delete from once where k = 2"
	for batches, uses := range map[string]int{
		"begin;F;commit;begin;W;commit|rollback":                   2,
		"begin;F;commit;W|W|rollback":                              3,
		"begin;F;commit;select 1|rollback":                         1,
		"begin;F;commit and chain;W;commit|rollback":               2,
		"begin;F|W;commit|begin;W|W;commit|begin;commit|rollback":  3,
		"select 1/0;commit;begin;W;rollback;begin;select 1;commit": 2,
	} {
		for _, simple := range []bool{true, false} {
			w := dial(t, cluster.DSNs()[0])
			want := testcluster.Later(w.id, uses)
			for batch := range strings.SplitSeq(strings.NewReplacer("F", fails, "W", works).Replace(batches), "|") {
				if simple {
					w.send("Q " + batch)
				} else {
					w.send(strings.Split("X "+strings.ReplaceAll(batch, ";", ";X ")+";S", ";")...)
				}
				w.until("Z")
			}
			if w.id != want {
				t.Errorf("%s (simple: %v): the next id is %s, want %s", batches, simple, w.id, want)
			}
		}
	}
}
