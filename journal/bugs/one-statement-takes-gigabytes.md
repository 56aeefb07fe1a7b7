# One statement could take gigabytes of a gateway's memory

The README admitted it, and a model measured it.

## How it showed

A new gateway's peak resident size, from about 100 MiB, in one run each on a busy machine:

| Statement | Text | Peak, MiB |
| --- | --- | --- |
| `k+1=1 OR k+1=2 ...` | 1 MB | 357 |
| A `DO` block of short assignments | 1 MB | 853 |
| `VALUES` of 1.2 million rows of two constants | 16 MB | 885 |
| `VALUES` of 4 million rows of one | 16 MB | 1,996 |
| 8 million statements in one message | 16 MB | 502 |

Each text could have 16 MiB, and the last 256.

## Cause

Only bytes were limited. The rows of a long `VALUES` were believed to cost little, and took no turn, but each keeps an item, a key and a hash until the statement has run. DDL keeps its trees as long. A message was split into all its statements at once.

## Fix

A statement may have a million tokens, which are counted before anything is parsed. A limit on bytes would have refused large values, which are cheap, or else let dense text through. It holds only for what clients send, so a view or function that is stored already still works.

Long statements also take a share of twice that limit before they are planned, and keep it to the end of their batch. Refusing when there is none was written first. It would have failed a few dozen loaders with batches of some megabytes, so they wait, for a minute at most. A message's statements are found one at a time.

## Cost

Statements beyond the limit need `--max-statement-tokens`. Two of the longest that wait for locks hold up other texts of over 16 KiB, at first [even their lock's holder](long-statements-block-each-other.md). A message of several statements is scanned once more.

Prepared statements and cached plans are outside these shares, and have limits of their own.

## Test

`TestAGatewayKeepsToItsBoundsOnMemory` in `test/session` now runs each load under `RLIMIT_DATA`. `TestAStatementThatWouldTakeGigabytesIsRefusedByDefault` has the default limit.
