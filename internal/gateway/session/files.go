package session

import (
	"fmt"
	"log/slog"
	"math"
	"syscall"
)

// A gateway keeps this many file descriptors from its clients, or half of all if that is fewer.
// Without them it could not reach a shard's new primary, and the sessions that it has would fail.
const reservedFiles, reservedFilesPerShard = 64, 6

// fitFiles lowers the limit on sessions to what the limit on open files allows. It also returns
// the limit on connections, which leaves room for those that log in or are told of the refusal.
func fitFiles(sessions, shards int) (fitted, connections int, err error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, 0, fmt.Errorf("read the limit on open files: %w", err)
	}
	files := int(min(limit.Cur, math.MaxInt32))
	connections = min(2*sessions+1000, files-min(reservedFiles+reservedFilesPerShard*shards, files/2))
	fitted = min(sessions, connections-min(connections/8, 256))
	if fitted < sessions {
		slog.Warn("the limit on open files allows fewer sessions than --max-sessions", "files", files, "sessions", fitted)
	}
	return fitted, connections, nil
}
