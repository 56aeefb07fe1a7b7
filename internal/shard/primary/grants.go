package primary

import (
	"bytes"
	"encoding/binary"
	"hash/fnv"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// grantCode is the SQLSTATE of sluice.tell_lock's notices. Code that forges one only claims a lock that it could have taken.
const grantCode = "SL0CK"

// advisoryLock names a lock by its classid, objid and objsubid in pg_locks.
func advisoryLock(tag []byte, shared bool) commit.Advisory {
	hash := fnv.New64a()
	_, _ = hash.Write(tag) // it never fails
	return commit.Advisory{Key: hash.Sum64(), Shared: shared}
}

// noteGrant reports whether a notice tells of an advisory lock, and adds that to the Result.
func (x *relay) noteGrant(notice pgwire.Message) bool {
	if !bytes.Contains(notice, []byte("\x00C"+grantCode+"\x00")) {
		return false
	}
	lock, forSession, ok := parseGrant(sqlerr.Decode(notice.Body()).Message)
	if ok {
		x.Result.Granted.Add(lock)
	}
	if ok && forSession {
		x.Result.ForSession.Add(lock)
	}
	return ok
}

// parseGrant reads a message such as "{7,8} f t".
func parseGrant(message string) (lock commit.Advisory, forSession, ok bool) {
	fields := strings.Fields(message)
	if len(fields) != 3 {
		return lock, false, false
	}
	var key uint64
	parts := strings.Split(strings.Trim(fields[0], "{}"), ",")
	for _, part := range parts {
		n, err := strconv.ParseInt(part, 10, 64)
		if err != nil {
			return lock, false, false
		}
		if key = key<<32 | uint64(uint32(n)); len(parts) == 1 {
			key = uint64(n)
		}
	}
	tag := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, key), uint16(len(parts)))
	return advisoryLock(tag, fields[1] == "t"), fields[2] == "t", true
}

// withoutLockWrapper takes sluice.await_advisory out of the context of an error that has ended its wait.
func withoutLockWrapper(where string) string {
	if first, rest, _ := strings.Cut(where, "\n"); strings.HasPrefix(first, "PL/pgSQL function sluice.await_advisory(") {
		return rest
	}
	return where
}
