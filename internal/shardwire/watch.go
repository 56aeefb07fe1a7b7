package shardwire

import "github.com/sluicedb/sluice/internal/timestamp"

// MethodWatch takes a Watch, and returns nothing once there may be such a commit. That is only a hint: the commit may yet fail.
const MethodWatch = "shard.watch"

// Watch asks for a commit that is later than After, and writes one of the Tables.
type Watch struct {
	// Tables has the bytes of the set, which are no text.
	Tables []byte
	After  timestamp.Timestamp
}
