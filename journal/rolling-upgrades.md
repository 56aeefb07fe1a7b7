# How do two releases run in one cluster?

## The problem

Every upgrade stopped every node. A handshake wanted equal versions. And the first new primary installed its catalog, after which the old members refused to lead, or silently put their own functions back.

## The wire

| Way | Verdict |
| --- | --- |
| Every link speaks the cluster's level, and links are opened anew after a raise | The first design. But a node must dial the meta nodes to learn the level, and links that stay open would have to be drained. |
| Tagged fields, as in protobuf | Costs on each statement, and an ignored field is no safer: two of three earlier raises changed a rule, not only a format. |
| **Each link has the lower version of its ends** | Chosen. It needs no state. When the last old node has gone, so has the last old link. |

An old program cannot know which later ones work with it, so it accepts them all, and the later one refuses. A relay only copies bytes, so it offers the dialler's version onward, and answers with that of the whole way.

## The level

What all nodes must agree on goes by one record on the meta nodes. `sluice upgrade` changes it three times.

| Record | Means |
| --- | --- |
| `next` | No old program starts. This is undone if some node's record turns out old. |
| `committed` | No way back. Primaries install at the start of a term. |
| `current` | Every shard has installed, and the descriptions are rebuilt. New forms and functions may be used. |

Asking each node for its version would miss one that starts a moment later, and gateways take no calls. So a node writes its version into its record and then reads the level, while a raise writes `next` and then reads the records. The store swaps only single keys, and this order needs no more. A node that is down counts with the program that it last ran.

## The install

An install replaces functions by rewriting the catalog, and first ends any prepared change of the schema. That is tested only before a term has clients. So the command asks each primary for a switch, an eighth of the shards at a time. Installing under load would save that pause, at the price of a second path through the ledger.

The command runs the last DDL transaction itself. Left to the gateways, each would run it, and one that started early would do so before all shards had installed.

## Checks

`sluice verify --upgrade-to` moves one shard, a gateway and a meta node to the new program and back, then moves all, raises the level, and sees an old node of each kind refuse to start. `TestRollingUpgrade` builds a next release whose requests end in a field that this one refuses, with a new step and function.

## Level 7 does not roll

It was to be the first real test, and its fixes did not fit the rules. They change what a gateway may assume of a shard's locks and of stored bodies, and most change the catalog's functions in place. Rolling would have meant keeping each wrong behaviour beside the right one for a level. So the oldest link version is 7, old and new nodes refuse each other, and the level leaps once all meta nodes run the new program.

## What is left

- No two real releases have run together yet. The rules in the contributors' guide bind the next one, and only the wire's layout is pinned by a test.
