package local

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strings"
)

// panicked matches a log's line for a panic that was recovered, or Go's report of one that was not, with its first stack.
var panicked = regexp.MustCompile(`(?m)^.*\bstack(=|":)"goroutine \d.*|^(panic|fatal error): (.+\n)+\n?(.+\n)*`)

// Panics describes the first panic in each of the nodes' logs, recovered or not.
// It leaves out those by which etcd refuses a disk that is full or damaged.
func (c *Cluster) Panics() (found []string, err error) {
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
