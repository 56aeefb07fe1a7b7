package execute

import (
	"hash/maphash"
	"regexp"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// copiesNotices picks the notices that a reference table's write raises for the rows of distributed tables, which its cascades reach.
// Every copy repeats its other notices. It is nil if there is no such cascade.
type copiesNotices struct {
	// repeated has the hashes of shard 0's notices. It is nil if no reference table runs code.
	repeated map[uint64]bool
	// cascading has the names of the functions that only those distributed tables' triggers run. No copy repeats their notices.
	cascading map[string]bool
}

// triggerFrame finds the functions without arguments in a notice's context. A backend gives their schemas as it sees fit.
var triggerFrame = regexp.MustCompile(`(?m)^PL/pgSQL function (?:(?:"(?:[^"]|"")+"|[^".]+)\.)?("(?:[^"]|"")+"|[^".]+)\(\) `)

// maxRepeated is how many are remembered. Beyond that any other notice counts as repeated, unless its context tells otherwise.
const maxRepeated = 1 << 20

func (e *execution) copiesNotices() *copiesNotices {
	runsCode := func(kind catalog.Kind) bool {
		return slices.ContainsFunc(e.query.Reached, func(oid uint32) bool {
			r := e.run.env.Catalog.RelationByOID(oid)
			return r != nil && r.Kind == kind && (r.RunsCode || r.Triggers != nil)
		})
	}
	switch {
	case e.query.Command == "INSERT" && e.query.Target.Kinds == catalog.Insert, !runsCode(catalog.Distributed):
		return nil
	case runsCode(catalog.Reference):
		return &copiesNotices{repeated: map[uint64]bool{}, cascading: e.cascadingFunctions()}
	}
	return new(copiesNotices)
}

func (e *execution) cascadingFunctions() map[string]bool {
	cat, names := e.run.env.Catalog, map[string]bool{}
	for _, kind := range []catalog.Kind{catalog.Distributed, catalog.Reference} {
		for _, oid := range e.query.Reached {
			r := cat.RelationByOID(oid)
			if r == nil || r.Kind != kind {
				continue
			}
			for _, t := range r.Triggers {
				if f := cat.FunctionByOID(t.Function); f != nil {
					names[f.Name] = kind == catalog.Distributed
				}
			}
		}
	}
	return names
}

func (c *copiesNotices) isOfCascade(notice pgwire.Message) bool {
	return slices.ContainsFunc(triggerFrame.FindAllStringSubmatch(sqlerr.Decode(notice.Body()).Where, -1), func(frame []string) bool {
		name := frame[1]
		if name[0] == '"' {
			name = strings.ReplaceAll(name[1:len(name)-1], `""`, `"`)
		}
		return c.cascading[name]
	})
}

func (c *copiesNotices) remember(messages []byte) {
	if c == nil || c.repeated == nil {
		return
	}
	for m, rest := pgwire.Cut(messages); m != nil && len(c.repeated) < maxRepeated; m, rest = pgwire.Cut(rest) {
		if m.Type() == noticeResponse {
			c.repeated[maphash.Bytes(rowSeed, m)] = true
		}
	}
}

func (c *copiesNotices) ofOwnRows(messages []byte) (notices []byte) {
	if c == nil {
		return nil
	}
	for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
		if m.Type() == noticeResponse && (len(c.repeated) < maxRepeated && !c.repeated[maphash.Bytes(rowSeed, m)] || c.isOfCascade(m)) {
			notices = append(notices, m...)
		}
	}
	return notices
}
