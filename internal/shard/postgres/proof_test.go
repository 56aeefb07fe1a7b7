package postgres

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/shard/snapshot"
)

func TestProofRefusesFormatsThatAreMisread(t *testing.T) {
	a := lonePrimary(t)
	for format, want := range map[snapshot.Format]string{
		"sof:0\nsxcnt:0\nrec:0\n": `misreads a built snapshot: that showed the rows "hidden 2, shown 2", and left "hidden 2, shown 2"`,
		"sof:1\nnew:0\nrec:0\n":   "does not import",
		a.Snapshots():             "",
	} {
		_, err := a.proveSnapshots(a.ctx, func([]byte) (snapshot.Format, error) { return format, nil })
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("format %q gave %v, want %q", format, err, want)
		}
		a.sql("DROP TABLE t")
	}
	if a.exists(scratchDir) {
		t.Error("the scratch server was left behind")
	}
}
