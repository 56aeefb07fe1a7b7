package postgres

import (
	"math"

	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/wal"
)

// A verdict of damage may be false, and the one bad disk another member's. So a member whose
// PostgreSQL cannot start still tells how much of its log it has shared: see floor.Record.

const (
	// sharedMark has that position for after a reboot. An earlier one is true as well, so it need not be durable.
	sharedMark = "shared"
	// wholeTimeline is a standby's mark, since all its WAL comes from its primary's disk.
	wholeTimeline = math.MaxUint64
)

// markFollowing comes before a standby acknowledges anything. A disk that takes no mark takes no WAL either.
func (s *soundness) markFollowing(p *process, history wal.History) {
	_ = s.saveSealed(p, sharedMark, wal.Position{System: history.System, Timeline: history.Timeline, LSN: wholeTimeline})
}

// sharedOnDisk returns what a stopped server's files say, or zero if they cannot be read.
func (s *soundness) sharedOnDisk() wal.Position {
	var mark wal.Position
	if text, _ := s.root.ReadFile(sharedMark); !damage.Unseal(text, &mark) || mark.LSN != wholeTimeline {
		return mark
	}
	files, err := s.listWAL()
	if hasLedSince := files.written > mark.Timeline; err != nil || hasLedSince {
		return wal.Position{}
	}
	end := wal.Position{System: mark.System, Timeline: files.written}
	log, release, err := s.stoppedLog(end)
	if err != nil {
		return wal.Position{}
	}
	defer release()
	from, _ := s.redo() // which only says where to look
	if known := s.floor.Record().Shared; known.Timeline == end.Timeline {
		from = max(from, known.LSN)
	}
	if end.LSN = wal.EndBefore(log.End(from)); end.LSN <= from {
		return wal.Position{}
	}
	return end
}
