package stall

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/trace"
)

const (
	// shownCauses is how many a line has.
	shownCauses = 3
	// A shortage that takes this share of a stall's time is taken to explain it.
	explains = 0.2
	// A disk is slow if its calls take slowDisk times as long as before, and at least slowCall.
	slowDisk, slowCall = 5, 5 * time.Millisecond
)

// log writes a warning, and a line for each period.
func (r *record) log(to *slog.Logger) {
	before, during := sum(r.before), sum(r.during)
	to.Warn("stalled", "took", during.length.Round(time.Millisecond), "likely", r.likely(), "late", during.late, "waits", during.topCauses())
	to.Info("before the stall", before.attrs()...)
	for _, p := range r.during {
		to.Info("during the stall", p.attrs()...)
	}
}

// likely names the first shortage that shows, from the machine inwards, since each would cause those after it.
func (r *record) likely() string {
	before, during := sum(r.before), sum(r.during)
	u, length := &during.usage, int64(during.length)
	slow := func(spent, calls counter) bool {
		return during.mean(spent, calls) > max(slowDisk*before.mean(spent, calls), slowCall)
	}
	switch {
	case share(u[stolenTime], u[allTime]) > explains:
		return "the host took the machine's processors"
	case share(u[memoryPressure], length) > explains:
		return "the machine was short of memory"
	case slow(writeTime, writes) || slow(readTime, reads):
		return "the disk was slow"
	case share(u[waited], length) > explains+share(before.usage[waited], int64(before.length)):
		return "the node waited for a processor"
	case slices.ContainsFunc(r.during, func(p period) bool { return p.missedPulse() }):
		return "the node was paused, or held up by one call"
	}
	return "see its waits"
}

func share(part, whole int64) float64 {
	return math.Round(100*float64(part)/float64(max(whole, 1))) / 100
}

func (p *period) mean(spent, calls counter) time.Duration {
	return time.Duration(p.usage[spent] / max(p.usage[calls], 1)).Round(10 * time.Microsecond)
}

func (p *period) attrs() []any {
	u, length := &p.usage, int64(p.length)
	attrs := []any{
		"until", p.end.Format("15:04:05.000"), "length", p.length.Round(time.Millisecond), "answers", p.answers, "late", p.late, "waits", p.topCauses(),
		"running", share(u[ran], length), "ready", share(u[waited], length), "collections", u[collections],
		"idle", share(u[idleTime], u[allTime]), "stolen", share(u[stolenTime], u[allTime]), "memory_pressure", share(u[memoryPressure], length),
	}
	if u[reads]+u[writes] > 0 {
		attrs = append(attrs, "disk_read", p.mean(readTime, reads), "disk_write", p.mean(writeTime, writes), "written_mib", u[bytesWritten]>>20)
	}
	if p.sight != "" {
		attrs = append(attrs, "seen", p.sight)
	}
	return attrs
}

func (p *period) topCauses() string {
	counts := map[string]int64{}
	for cause, count := range p.causes {
		name := cause.Wait.String()
		if cause.Shard != trace.NoShard {
			name += fmt.Sprint(" on shard ", cause.Shard)
		}
		counts[name] = count
	}
	return Commonest(counts, shownCauses)
}

// Commonest lists so many of the names, each with its count.
func Commonest(counts map[string]int64, most int) string {
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
	names = names[:min(len(names), most)]
	for i, name := range names {
		names[i] = fmt.Sprintf("%s (%d)", name, counts[name])
	}
	return strings.Join(names, ", ")
}
