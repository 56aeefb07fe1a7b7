package physical

import "github.com/sluicedb/sluice/internal/shardkey"

// Route is the set of shards that hold what a step needs: the union of what its fields name.
// If that is empty, as when every key is NULL, any one shard will do. If
// a key cannot be hashed for certain, every shard is needed.
type Route struct {
	// All is every shard, and First is shard 0. With either, shardwire.Keys is All.
	All, First bool
	Keys       []Key
	// RatherFirst, if nothing else is named, is shard 0 while that answers, since stored code makes fewer calls there. Keys is All.
	RatherFirst bool `json:",omitempty"`
	// Arrays, in the Route of a whole statement, are the parameters in which it looks up any column. They name no shards.
	Arrays []Key
}

// Key is a value that is compared with, or stored in, a column.
type Key struct {
	Value
	// Array says that the value is an array, each element of which is a key, as in "= ANY($1)".
	Array  bool
	Column shardkey.Type
}

// KeyRange is the integers from one value to another, both included.
type KeyRange struct {
	Least, Most Value
	Column      shardkey.Type
}
