package shardwire

// Guessed says that no statement may follow for the Request's Turns. Those that none has named after 100 ms are given up.
const Guessed Flags = 1 << 15
