package testcluster

import (
	"os"
	"regexp"
	"slices"
	"strings"
)

var warning = regexp.MustCompile(`(?m)^time=\S+ level=(WARN|ERROR) .{0,250}`)

// lastWarnings returns the end of what the nodes have complained of. Of a failure in CI, only the output is left.
func (c *Cluster) lastWarnings() string {
	const most = 20
	var lines []string
	for _, n := range c.Nodes() {
		log, _ := os.ReadFile(c.LogFile(n.Name)) // a node that never started has none
		for _, line := range warning.FindAll(log, -1) {
			lines = append(lines, string(line)+"\n")
		}
	}
	slices.Sort(lines)
	return strings.Join(lines[max(0, len(lines)-most):], "")
}
