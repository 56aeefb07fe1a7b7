package execute

import (
	"hash/maphash"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/pgwire"
)

// copiesNotices picks the notices that a reference table's write raises for the rows of distributed tables, which its cascades reach.
// Every copy repeats its other notices. It is nil if there is no such cascade.
type copiesNotices struct {
	// repeated has the hashes of shard 0's notices. It is nil if no reference table runs code.
	repeated map[uint64]bool
}

// maxRepeated is how many are remembered. Beyond that the client gets only shard 0's.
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
		return &copiesNotices{repeated: map[uint64]bool{}}
	}
	return new(copiesNotices)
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
	if c == nil || len(c.repeated) == maxRepeated {
		return nil
	}
	for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
		if m.Type() == noticeResponse && !c.repeated[maphash.Bytes(rowSeed, m)] {
			notices = append(notices, m...)
		}
	}
	return notices
}
