package postgres

import (
	"context"
	"fmt"
	"math"
	"syscall"

	"github.com/sluicedb/sluice/internal/shard/room"
)

func (s *storage) budget() room.Budget {
	disk, _ := s.Disk() // without a measure, the least limits apply
	return room.Share(disk, s.walMB(), s.maxWALMB())
}

// roomLimitsMB returns the defaults that follow the disk's room, for a configuration that has the other settings.
func (s *Server) roomLimitsMB(others map[string]string) map[string]int {
	budget := s.budget()
	size := staggered(budget.WAL, s.Shard)
	// A restartpoint can begin only when its checkpoint has ended, by which time the primary's limit is used up. Without
	// more spare segments the receiver would then make new ones, whose flushes take twice as long. See journal/background-work.md.
	if others["primary_conninfo"] != "" && s.settings["max_wal_size"] == "" && s.settings["min_wal_size"] == "" {
		size += size / 4
	}
	// Making a segment holds up all commits for milliseconds, and then again on the standby, so those that were made are kept.
	limits := map[string]int{"max_wal_size": size, "min_wal_size": size, "max_slot_wal_keep_size": budget.UnreadWAL, "temp_file_limit": budget.Sort}
	if s.Replicated || s.Archived {
		limits["wal_keep_size"] = budget.WAL / 4
	}
	for name := range s.settings {
		delete(limits, name)
	}
	return limits
}

// staggered takes up to a third off a limit of the WAL. Shards that are written evenly would otherwise all checkpoint
// at once, for ever, on machines that they share. Steps of the golden ratio spread any run of numbers. See journal/long-runs.md.
func staggered(limitMB, shard int) int {
	_, place := math.Modf(float64(shard) * math.Phi)
	return limitMB - int(place*float64(limitMB/segmentMB)/3)*segmentMB
}

// walMB returns what the segments take now.
func (s *storage) walMB() (size int) {
	names, _ := s.names(walDir) // counting none only makes the limits lower
	for _, name := range names {
		if match := walFileName.FindStringSubmatch(name); match != nil && match[2] != ".history" {
			size += segmentMB
		}
	}
	return size
}

// FitLimits renews a running server's default limits if one is off by over a quarter. It gives back WAL that a short disk cannot spare.
func (s *Server) FitLimits(ctx context.Context) error {
	p := s.running.Load()
	if p == nil {
		return nil
	}
	// The signal would end a program that is still starting.
	if state, _ := p.log.current(); !state.consistent && !state.writable {
		return nil
	}
	if err := s.renewLimits(p); err != nil {
		return err
	}
	disk, err := s.Disk()
	if held := s.walMB(); err != nil || disk.Level() == room.Ample || held <= 2*room.Share(disk, held, s.maxWALMB()).WAL {
		return err
	}
	return s.Checkpoint(ctx)
}

func (s *Server) renewLimits(p *process) error {
	s.configuring.Lock()
	defer s.configuring.Unlock()
	for name, limit := range s.roomLimitsMB(s.configured) {
		if was := s.limitsMB[name]; max(limit-was, was-limit) > was/4 {
			if err := s.writeConfig(s.configured); err != nil {
				return err
			}
			return p.Signal(syscall.SIGHUP)
		}
	}
	return nil
}

// fitToRoom adds the limits to a configuration, and returns them.
func (s *Server) fitToRoom(all map[string]string) map[string]int {
	limits := s.roomLimitsMB(all)
	for name, limit := range limits {
		all[name] = fmt.Sprint(limit, "MB")
	}
	return limits
}
