package catalog

import (
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog/routine"
)

// AsksDepthBefore reports whether a BEFORE trigger of some relations may call pg_trigger_depth.
func (c *Catalog) AsksDepthBefore(relations []uint32) bool {
	return c.triggersAskDepth(relations, func(t Trigger) bool { return t.Before })
}

// AsksDepth reports whether a statement, or a trigger of the relations that it may write, may call pg_trigger_depth.
func (c *Catalog) AsksDepth(sql string, written []uint32) bool {
	if mentionsDepth(sql) || c.triggersAskDepth(written, func(Trigger) bool { return true }) {
		return true
	}
	return slices.ContainsFunc(c.functions, func(f *Function) bool { return f.mentionsDepth }) && c.askDepth(c.calledBy(routine.SQL(sql)), map[*Function]bool{})
}

func mentionsDepth(text string) bool {
	return strings.Contains(strings.ToLower(text), "pg_trigger_depth")
}

func (c *Catalog) triggersAskDepth(relations []uint32, counts func(Trigger) bool) bool {
	seen := map[*Function]bool{}
	return slices.ContainsFunc(relations, func(oid uint32) bool {
		r := c.relationByOID[oid]
		return r != nil && slices.ContainsFunc(r.Triggers, func(t Trigger) bool {
			return counts(t) && (mentionsDepth(t.Definition) || c.askDepth([]*Function{c.functionByOID[t.Function]}, seen))
		})
	})
}

func (c *Catalog) askDepth(functions []*Function, seen map[*Function]bool) bool {
	return slices.ContainsFunc(functions, func(f *Function) bool {
		if f == nil || seen[f] {
			return false
		}
		seen[f] = true
		return f.mentionsDepth || f.whole != nil && c.askDepth(c.calledBy(f.whole), seen)
	})
}
