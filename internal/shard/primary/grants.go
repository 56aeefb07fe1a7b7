package primary

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/fnv"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shardwire"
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

// noteGrant reports whether a notice tells of a lock, and adds that to the Result.
func (x *relay) noteGrant(notice pgwire.Message) bool {
	if !bytes.Contains(notice, []byte("\x00C"+grantCode+"\x00")) {
		return false
	}
	decoded := sqlerr.Decode(notice.Body())
	message := decoded.Message
	if noteStrongLocks(&x.Result.Findings, decoded) || noteTableGrants(&x.Result.Findings, message) {
		return true
	}
	if message == "unlocked all" {
		x.sessionLocks = 0
		return true
	}
	message, unlocked := strings.CutPrefix(message, "unlocked ")
	lock, forSession, ok := parseGrant(message)
	if ok && unlocked {
		x.Result.Released.Add(lock)
		x.sessionLocks--
		return true
	}
	if ok {
		x.Result.Granted.Add(lock)
	}
	if ok && forSession {
		x.Result.ForSession.Add(lock)
		x.sessionLocks++
	}
	return ok
}

// keptLock fails a statement that has just ended with a session-level lock, which its backend would silently give up.
// The planner refuses those that it can see. One that may call has its dynamic SQL planned too.
func (x *relay) keptLock() *core.Failure {
	kept := x.sessionLocks > 0
	x.sessionLocks = 0
	commits := x.Job.End == core.Prepare || x.Job.End == core.Commit
	if !kept || x.Request.Flags.Has(shardwire.SessionLocks) || x.line.Waiting() || commits && x.Request.Changes() {
		return nil
	}
	return &core.Failure{Kind: shardwire.Failed, Err: sqlerr.Unsupported("Call it in the select list of the client's own query, or use pg_advisory_xact_lock.",
		"this statement cannot keep a session-level advisory lock")}
}

// noteStrongLocks reports whether a notice is one of sluice.tell_strong_locks, such as "16385:8 16390:5".
// Those locks restart others, so it goes by the notice's origin, which no user's code can forge.
func noteStrongLocks(f *commit.Findings, notice *sqlerr.Error) bool {
	if !strings.HasPrefix(notice.Where, "PL/pgSQL function sluice.tell_strong_locks()") {
		return false
	}
	if f.Had == nil {
		f.Had = map[shardwire.TableLock]bool{}
	}
	for lock := range strings.FieldsSeq(notice.Message) {
		var l shardwire.TableLock
		if _, err := fmt.Sscanf(lock, "%d:%d", &l.Table, &l.Mode); err == nil {
			f.Had[l] = true
		}
	}
	return true
}

// noteTableGrants reports whether a message is "locking", or one of sluice.tell_table_locks, such as "locked ShareLock:00004001".
func noteTableGrants(f *commit.Findings, message string) bool {
	list, ended := strings.CutPrefix(message, "locked ")
	if !ended && message != "locking" {
		return false
	}
	if f.Told == nil {
		f.Told = new(commit.Locks)
	}
	if !ended {
		f.Untold++
		return true
	}
	f.Untold--
	for lock := range strings.FieldsSeq(list) {
		mode, digits, _ := strings.Cut(lock, ":")
		claimed, err := hex.DecodeString(digits)
		if err != nil || len(claimed)%4 != 0 {
			claimed = nil
		}
		f.Told.Tables[cmp.Or(lockModes[mode], shardwire.AccessExclusive)].Add(claimedTables(claimed))
	}
	return true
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
