package postgres

import (
	"slices"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/shard/bounds"
)

func TestAStandbyReadsThePagesThatItsPrimaryUsesOften(t *testing.T) {
	o := options(t)
	o.SharedBuffers = "4MB"
	a, b := pair(t, o, options(t))
	check(b.follow(a, 2))
	a.sql("CREATE TABLE t WITH (fillfactor = 10, autovacuum_enabled = off) AS SELECT generate_series(1, 50000) v")
	for range 5 {
		a.sql("SELECT FROM t WHERE ctid IN ('(7,1)', '(900,1)')")
	}
	a.sql("SELECT FROM t WHERE ctid = '(500,1)'")

	hot := must(b.listHotPages(b.ctx, Upstream{Addr: a.Listen}))
	file, _ := bounds.ParseFile(strings.TrimPrefix(a.fileOf("t"), dataDir+"/"))
	if pages := hot[file]; !slices.Contains(pages, 7) || !slices.Contains(pages, 900) || slices.Contains(pages, 500) {
		t.Errorf("the hot pages are %v", pages)
	}
	hot[file] = append(hot[file], 100_000)
	check(b.readIntoCache(b.ctx, hot))
	if got := a.countBuffers(b.ctx); got != 512 {
		t.Errorf("it counts %d buffers", got)
	}
}
