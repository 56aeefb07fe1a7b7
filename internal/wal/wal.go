// Package wal names places in PostgreSQL's write-ahead log, says how they rank and whether
// one lies on the way to another, and verifies the log's records. It does no I/O of its own.
package wal

import (
	"cmp"
	"fmt"
	"strings"
)

// LSN is a byte offset in the log.
type LSN uint64

// ParseLSN reads PostgreSQL's form, such as 16/B374D848.
func ParseLSN(text string) (LSN, error) {
	var high, low uint32
	if _, err := fmt.Sscanf(text, "%X/%X", &high, &low); err != nil {
		return 0, fmt.Errorf("LSN %q: %w", text, err)
	}
	return LSN(high)<<32 | LSN(low), nil
}

func (l LSN) String() string { return fmt.Sprintf("%X/%X", uint32(l>>32), uint32(l)) }

// Position is how far a server has replayed. The zero Position is that of a member without data.
type Position struct {
	// System tells apart logs that began with different runs of initdb.
	System   uint64
	Timeline uint64
	LSN      LSN
}

// Empty reports whether p belongs to a member without data.
func (p Position) Empty() bool { return p.Timeline == 0 }

// Compare ranks positions by timeline, then by LSN.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Timeline, q.Timeline), cmp.Compare(p.LSN, q.LSN))
}

func (p Position) String() string { return fmt.Sprintf("%d:%s", p.Timeline, p.LSN) }

// Fork says where a history left a timeline.
type Fork struct {
	Timeline uint64
	At       LSN
}

// History is the line of timelines that leads to Timeline.
type History struct {
	System   uint64
	Timeline uint64
	// Forks has one entry for each ancestor, oldest first.
	Forks []Fork
}

// Contains reports whether a log that ends at p is a prefix of this history's.
func (h *History) Contains(p Position) bool {
	if p.System != h.System {
		return false
	}
	for _, f := range h.Forks {
		if f.Timeline == p.Timeline {
			return p.LSN <= f.At
		}
	}
	return p.Timeline == h.Timeline
}

// ForkFrom returns where this history left p's timeline, or zero if it was never on that.
func (h *History) ForkFrom(p Position) LSN {
	for _, f := range h.Forks {
		if f.Timeline == p.Timeline && h.System == p.System {
			return f.At
		}
	}
	return 0
}

// TimelineAt returns the timeline on which the byte at a position was written.
func (h *History) TimelineAt(at LSN) uint64 {
	for _, f := range h.Forks {
		if at < f.At {
			return f.Timeline
		}
	}
	return h.Timeline
}

// ParseForks reads a timeline history file.
func ParseForks(file string) ([]Fork, error) {
	var forks []Fork
	for line := range strings.Lines(file) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		var fork Fork
		var at string
		_, err := fmt.Sscan(line, &fork.Timeline, &at)
		if err == nil {
			fork.At, err = ParseLSN(at)
		}
		if err != nil {
			return nil, fmt.Errorf("timeline history line %q: %w", line, err)
		}
		forks = append(forks, fork)
	}
	return forks, nil
}

// File returns the history file of a timeline below h's. An ancestor gets its
// true history, since a follower may stop on it. Any other gets a placeholder,
// which PostgreSQL counts as taken and never follows.
func (h *History) File(timeline uint64) string {
	var file strings.Builder
	for _, f := range h.Forks {
		if f.Timeline == timeline {
			return file.String()
		}
		fmt.Fprintf(&file, "%d\t%s\tfailover\n", f.Timeline, f.At)
	}
	if timeline == h.Timeline {
		return file.String()
	}
	return "# This term's timeline is not part of the shard's history.\n"
}
