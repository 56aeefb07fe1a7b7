// Package overview makes PostgreSQL's views of locks and sessions describe the cluster.
//
// Gateways report their sessions, and primaries their locks and waits. Merge joins those into
// the rows that one server would show, under the sessions' pids. The package does no I/O.
package overview

import (
	"encoding/json"
	"strings"
	"time"
)

const (
	// MethodLocks takes an empty struct, and returns a serving primary's Shard.
	MethodLocks = "shard.locks"
	// AskSessions is the question that a gateway answers with its Sessions.
	AskSessions = "list sessions"

	signalQuestion = "signal "
)

// Session is what a gateway knows of a client. A time that does not apply is zero.
type Session struct {
	PID         uint32    `json:"pid"`
	Role        uint32    `json:"usesysid,omitzero"`
	Application string    `json:"application_name"`
	Address     string    `json:"client_addr,omitzero"`
	Port        int       `json:"client_port,omitzero"`
	Connected   time.Time `json:"backend_start,omitzero"`
	Began       time.Time `json:"xact_start,omitzero"`
	Asked       time.Time `json:"query_start,omitzero"`
	Changed     time.Time `json:"state_change,omitzero"`
	State       string    `json:"state,omitzero"`
	Query       string    `json:"query"`
	Encryption
	// Awaits is the session-level advisory lock that it is waiting for, of which no shard knows.
	Awaits *Lock `json:",omitzero"`
}

// Encryption is a connection's row of pg_stat_ssl.
type Encryption struct {
	On      bool   `json:"ssl"`
	Version string `json:"version,omitzero"`
	Cipher  string `json:"cipher,omitzero"`
	Bits    int    `json:"bits,omitzero"`
}

// Tag says what a lock is on. The fields that its type has no use for are nil or zero.
type Tag struct {
	Type       string  `json:"locktype"`
	InDatabase bool    `json:"in_database,omitzero"`
	Relation   uint32  `json:"relation,omitzero"`
	Name       string  `json:"relation_name,omitzero"`
	Page       *int32  `json:"page,omitzero"`
	Tuple      *int16  `json:"tuple,omitzero"`
	VirtualXid string  `json:"virtualxid,omitzero"`
	Xid        uint32  `json:"transactionid,omitzero"`
	Class      *uint32 `json:"classid,omitzero"`
	Object     *uint32 `json:"objid,omitzero"`
	Part       *int16  `json:"objsubid,omitzero"`
}

// key is equal for equal tags.
func (t Tag) key() string {
	text, _ := json.Marshal(t) // numbers and strings cannot fail
	return string(text)
}

// Lock is a row of pg_locks. A user's relation also has its Name, which unlike its OID is the same on all shards.
type Lock struct {
	Tag
	Transaction string    `json:"virtualtransaction"`
	PID         uint32    `json:"pid,omitzero"`
	Mode        string    `json:"mode"`
	Granted     bool      `json:"granted"`
	FastPath    bool      `json:"fastpath"`
	Since       time.Time `json:"waitstart,omitzero"`
}

// Shard is a primary's report.
type Shard struct {
	// NextXid is above the ids of all transactions that have ended.
	NextXid uint32
	Holders []Holder
}

// Holder is a transaction's work on a shard, or another process there.
type Holder struct {
	// PID is the session's, if Session is set, and otherwise the process's.
	PID     uint32
	Session bool
	// Keeper marks the transaction that only keeps a session's advisory locks.
	Keeper bool
	// Ending says that the client may have been told of the transaction's end.
	Ending bool
	Backend
	Locks []Lock
	// Behind has the places in Holders of those that the node has it wait for, from Since on.
	Behind []int
	Since  time.Time
}

// Backend is what PostgreSQL says of a process. Query is only set for PostgreSQL's own.
type Backend struct {
	Type, WaitType, WaitEvent, Query string
	Xid, Xmin                        uint32
	Began                            time.Time
}

// Signal cancels a session's statement or ends the session, if that has the Role.
type Signal struct {
	PID, Role uint32
	Terminate bool
	// Secret, unless nil, is that of a cancel request, and counts in place of the Role.
	Secret *uint32 `json:",omitempty"`
	// Sender, unless zero, is about to send one.
	Sender Sender
}

// Sender is a session, and the number of its attempt at a transaction.
type Sender struct{ PID, Attempt uint32 }

// Receipt is a gateway's answer to a Signal.
type Receipt struct {
	// Role is the session's, or zero if there is none.
	Role uint32
	// Cleared says that the Sender's attempt is still the current one, and will not be run again silently.
	Cleared bool
}

// Question returns the question that has gateways deliver s.
func (s Signal) Question() string {
	text, _ := json.Marshal(s) // numbers cannot fail
	return signalQuestion + string(text)
}

// SignalIn is the inverse of Question.
func SignalIn(question string) (s Signal, ok bool) {
	text, ok := strings.CutPrefix(question, signalQuestion)
	return s, ok && json.Unmarshal([]byte(text), &s) == nil
}

// AdvisoryWait returns the row of a wait for the advisory lock with one bigint or two integers as its key.
func AdvisoryWait(key []int64, shared bool, since time.Time) *Lock {
	class, object := uint32(key[0]>>32), uint32(key[0])
	if len(key) == 2 {
		class, object = uint32(key[0]), uint32(key[1])
	}
	l := &Lock{Tag: Tag{Type: "advisory", InDatabase: true, Class: &class, Object: &object, Part: new(int16(len(key)))}, Mode: "ExclusiveLock", Since: since}
	if shared {
		l.Mode = "ShareLock"
	}
	return l
}
