package catalog

import (
	"slices"
	"strings"
)

// AsksDepthBefore reports whether a BEFORE trigger of some relations may call pg_trigger_depth.
func (c *Catalog) AsksDepthBefore(relations []uint32) bool {
	mentions := func(text string) bool { return strings.Contains(strings.ToLower(text), "pg_trigger_depth") }
	seen := map[*Function]bool{nil: true}
	var asks func(*Function) bool
	asks = func(f *Function) bool {
		if seen[f] {
			return false
		}
		seen[f] = true
		return mentions(f.Source) || f.code != nil && slices.ContainsFunc(c.calledBy(f.code), asks)
	}
	return slices.ContainsFunc(relations, func(oid uint32) bool {
		r := c.relationByOID[oid]
		return r != nil && slices.ContainsFunc(r.Triggers, func(t Trigger) bool {
			return t.Before && (mentions(t.Definition) || asks(c.functionByOID[t.Function]))
		})
	})
}
