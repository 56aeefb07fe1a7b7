package bounds

import "github.com/sluicedb/sluice/internal/wal"

// This file says which files PostgreSQL may remove.

// trim is the latest truncation of a log: it removes so many files before the first that it keeps.
type trim struct{ firstKept, removed uint32 }

func (s *Set) noteTrim(r *wal.Record) {
	const trimsCommits, trimsMultiXacts = 0x10, 0x30
	w := wal.Words(r.Data)
	switch {
	case r.Manager == wal.CommitLogManager && r.Info == trimsCommits:
		if w.Skip(1); s.Version >= 17 { // whose page number has 64 bits
			w.Skip(1)
		}
		s.trims[commitLog] = commitLog.trimBefore(w.Next())
	case r.Manager == wal.MultiXactManager && r.Info == trimsMultiXacts:
		w.Skip(2)
		s.trims[multiOffsets] = multiOffsets.trimBefore(w.Next())
		from, members := multiMembers.segmentOf(w.Next()), multiMembers.trimBefore(w.Next())
		members.removed = max(members.removed, multiMembers.distance(from, members.firstKept)) // these may fill over half the circle
		s.trims[multiMembers] = members
	}
}

func (k kind) segmentOf(entry uint32) uint32 { return entry / k.entries() / logPages }

// distance counts a log's files from one to another, around the circle.
func (k kind) distance(from, to uint32) uint32 { return (to + k.segments() - from) % k.segments() }

func (k kind) trimBefore(entry uint32) trim {
	return trim{firstKept: k.segmentOf(entry), removed: k.segments() / 2}
}

func (t trim) removes(f File) bool {
	distance := f.kind.distance(f.segment, t.firstKept)
	return 0 < distance && distance <= t.removed
}

// JudgeRemoval takes a file that has gone, and fails it unless a record has said that it would. No record says so of the
// subtransactions' parents, or of a relation that was made by a subtransaction without an id.
func (s *Set) JudgeRemoval(f File) *Loss {
	if t := s.tables[relationOf(f)]; !f.IsLog() && t != nil && t.dropped != 0 && t.dropped == t.cut || f.IsLog() && s.trims[f.kind].removes(f) {
		return nil
	}
	return &Loss{File: f, how: "has been removed"}
}

// HasParents reports whether the file is of the log of subtransactions' parents.
func (f File) HasParents() bool { return f.kind == parentLog }

// EndsBefore reports whether all of a log's file precedes an entry.
func (f File) EndsBefore(entry uint32) bool { return f.kind.trimBefore(entry).removes(f) }
