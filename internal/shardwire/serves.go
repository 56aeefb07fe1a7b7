package shardwire

// MethodServes is a call with no arguments, which fails unless the node is a primary that can answer clients.
const MethodServes = "shard.serves"
