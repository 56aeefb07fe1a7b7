package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// describeGuards returns a line for each state of the page guard. It names the members only if they differ.
func (r Report) describeGuards() (lines []string) {
	members := map[string][]string{}
	for _, n := range r.Nodes {
		if n.Member == nil || n.PageGuard == "" {
			continue
		}
		state := string(n.PageGuard)
		if n.PageGuardReason != "" {
			state += " (" + n.PageGuardReason + ")"
		}
		members[state] = append(members[state], n.Name)
	}
	for _, state := range slices.Sorted(maps.Keys(members)) {
		line := "Page guard: " + state
		if len(members) > 1 {
			line = fmt.Sprint(line, " for ", strings.Join(members[state], ", "))
		}
		lines = append(lines, line)
	}
	return lines
}
