# What does a statement cost whose text is new?

**In the gateway, half is passes over its parse tree. Those are now two to four times as fast, which saves a short query about a fifth of its processor time.** The aims of 4 times PostgreSQL's time for a grouped query, and 2 for a long `CASE`, are still missed by far.

## The profile

Shares of the gateway's time, by `perf`, on four shards. No text came twice.

| % | A short grouped query | An `UPDATE` with 500 `WHEN`s |
| --- | --- | --- |
| Walking trees, with the visitors | 18 | 39 |
| Copying them | 16 | 11 |
| Comparing them | 4 | 7 |
| Parsing and printing, in C and as protobuf | about 25 | about 30 |

A `Node` is a protobuf message with a choice of 270 fields. `proto.Clone` looks at each of them for every node, and so does the C library as it packs and unpacks. Our walk looked up three types in a `sync.Map` for each node.

## Options

The times are for a tree of 3,500 nodes, in ms, on one core of a crowded machine.

| | Walk | Copy | Compare | |
| --- | --- | --- | --- | --- |
| Packages `reflect` and `proto` | 0.33 to 0.87 | 4.9 to 6.5 | 0.9 to 2.0 | |
| Offsets of fields, looked up by `reflect.Type` | 0.30 to 0.36 | 1.9 to 2.7 | 0.4 to 0.8 | |
| **The same, looked up by the type's address** | 0.15 | 1.4 | 0.33 | One run |
| Generated code for each type | | | | Not built: thousands of lines, to follow the library's versions |

A test draws trees of every kind of node, and holds walks, copies and comparisons against the library's own reflection.

Whole statements ran beside one PostgreSQL, in two pairs on a very crowded machine. These are multiples of its processor time.

| | 6a0b8132 | With the offsets |
| --- | --- | --- |
| The grouped query | 69, 87 | 54, 66 |
| The long `CASE` | 17, 16 | 13, 26 |

So no gain is shown for the second, though its profile promised the larger one. It needs a quiet machine.

## What is left

- **The library parses that text to JSON in 0.8 ms, and to a tree in 11.4.** The difference is protobuf. A decoder from that JSON into the same tree should make parsing about five times as fast, and a statement that spans shards is parsed three times. It was not built: every statement would rest on a second reading of the library's output. Printing takes another 11.4 ms, and has no such way round.
- A step is printed, and parsed again as a check, before the planner sees that the client's own text will do.
- The grouped query also takes round trips to describe its steps. Planning is under half of its processor time.
