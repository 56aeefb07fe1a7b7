package local

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strings"

	"github.com/sluicedb/sluice/internal/shard/overreach"
)

// panicked matches a log's line for a panic that was recovered, or Go's report of one that was not, with its first stack.
var panicked = regexp.MustCompile(`(?m)^.*\bstack(=|":)"goroutine \d.*|^(panic|fatal error): (.+\n)+\n?(.+\n)*`)

// Mistakes describes the first panic in each of the nodes' logs, recovered or not, and the first claim that was too narrow.
// It leaves out the panics by which etcd refuses a disk that is full or damaged.
func (c *Cluster) Mistakes() (found []string, err error) {
	logs, err := os.ReadDir(c.path("logs"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, log := range logs {
		if !log.Type().IsRegular() {
			continue
		}
		path := c.path("logs", log.Name())
		text, unread := os.ReadFile(path)
		if report := firstPanic(string(text)); report != "" {
			found = append(found, fmt.Sprintf("%s has a panic:\n%s", path, report))
		}
		if report := firstOverreach(string(text)); report != "" {
			found = append(found, fmt.Sprintf("%s says that %s:\n%s", path, overreach.Message, report))
		}
		if !errors.Is(unread, fs.ErrNotExist) { // old ones are removed
			err = errors.Join(err, unread)
		}
	}
	return found, err
}

func firstPanic(log string) string {
	const longest = 8 << 10
	if !strings.Contains(log, "goroutine ") {
		return ""
	}
	for _, report := range panicked.FindAllString(log, -1) {
		if !strings.Contains(report, "go.etcd.io/") {
			return strings.NewReplacer(`\n`, "\n", `\t`, "\t").Replace(report[:min(len(report), longest)])
		}
	}
	return ""
}

func firstOverreach(log string) string {
	_, rest, _ := strings.Cut(log, overreach.Message+`"`)
	line, _, _ := strings.Cut(rest, "\n")
	return line
}
