package faults

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
)

// A member that takes itself for damaged copies anew, and nobody notices until all three do. So its log is read.

// alarms is what is known of one member's damage, and of its log.
type alarms struct {
	harmed time.Time
	log    os.FileInfo
	read   int64
}

func (j *Injector) alarmsOf(name string) *alarms {
	if j.alarms[name] == nil {
		j.alarms[name] = new(alarms)
	}
	return j.alarms[name]
}

// harm is pick for a fault that damages the node's disk.
func (j *Injector) harm(sort suits) health.Node {
	n := j.pick(sort)
	j.harmed = append(j.harmed, n.Name)
	return n
}

// findFalseAlarms notes the members that have called themselves damaged since the last call, and were not harmed of late.
func (j *Injector) findFalseAlarms() error {
	for _, name := range j.harmed {
		j.alarmsOf(name).harmed = time.Now()
	}
	j.harmed = nil
	for _, n := range j.Cluster.Nodes() {
		if n.Role != health.Shard {
			continue
		}
		a := j.alarmsOf(n.Name)
		line, err := a.next(j.Cluster.LogFile(n.Name), j.hasHarmedSource(n.Shard))
		if err != nil {
			return err
		}
		if line != "" && time.Since(a.harmed) > noticeLimit {
			j.FalseAlarms = append(j.FalseAlarms, fmt.Sprintf("%s, by the end of fault %d: %s", n.Name, len(j.Faults), line))
			fmt.Fprintln(j.Log, "false alarm on", j.FalseAlarms[len(j.FalseAlarms)-1])
		}
	}
	return nil
}

// hasHarmedSource reports whether a member of this shard, or of the one that it was split from, was harmed of late.
func (j *Injector) hasHarmedSource(shard int) bool {
	sources := []int{shard}
	if split := shard - j.Cluster.Spec.Shards; split >= 0 {
		sources = append(sources, j.Splits[split])
	}
	return slices.ContainsFunc(j.Cluster.Nodes(), func(n local.Node) bool {
		return n.Role == health.Shard && slices.Contains(sources, n.Shard) && time.Since(j.alarmsOf(n.Name).harmed) <= noticeLimit
	})
}

// tellsOfDamage can leave out the errors of a copy and of a WAL receiver, which quote their source's.
func tellsOfDamage(line string, mayQuote bool) bool {
	quotes := strings.Contains(line, "the source does not vouch") || strings.Contains(line, "could not receive data from WAL stream")
	return strings.Contains(line, postgres.ErrDamaged.Error()) && (!quotes || !mayQuote)
}

// next reads a log to its end, and returns the first new line that tells of damage.
func (a *alarms) next(path string, mayQuote bool) (first string, err error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return "", err
	}
	if !os.SameFile(info, a.log) {
		a.log, a.read = info, 0
	}
	for lines := bufio.NewReader(io.NewSectionReader(file, a.read, info.Size())); ; {
		line, err := lines.ReadString('\n')
		if errors.Is(err, io.EOF) {
			return first, nil
		} else if err != nil {
			return "", err
		}
		if a.read += int64(len(line)); first == "" && tellsOfDamage(line, mayQuote) {
			first = strings.TrimSpace(line)
		}
	}
}
