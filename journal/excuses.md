# The wrong answers that the simulation excused

The [simulation](simulation.md) let three kinds of wrong answer pass, since each seemed to cost every statement something to fix. None does. Each excuse is deleted, each fix has a planted bug, and each test on a real cluster was seen to fail without its fix.

## Lost locks

A row that a transaction has locked counts as unchanged when its snapshot is taken late or moves. If the lock is lost, another transaction can change that row and a second one, and the first is then shown half of it. The guard was to trust a shard that had answered within 100 ms. That did nothing for a killed backend or a dropped link, and took a failover to be slow.

| Option | Verdict |
| --- | --- |
| Ask the other branches before each result | It doubles the messages of an interactive checkout. |
| A lease in ticks: a successor, or a node that drops a link, first has the oracle leap | No messages, and no assumption on time. But the node learns of a killed backend only when it next writes to it, so each commit would have to poll the idle backends. |
| Pass "the latest loss" along with the clocks | It misses what clients tell each other, unless it goes through the oracle, and then it is the option above. |
| **Ask only if the result shows a later commit** | Chosen. |

Whoever changes a row after its lock is lost commits above the clock that the shard had when the branch last answered. So the gateway knows, for each branch, a timestamp up to which its rows are safe. A keyed write without a snapshot carries the lowest of those, and its shard says whether that very row has changed since. Mostly it has not, and then the result was already true at that timestamp.

The question goes to the backend itself, as an empty pipeline. It costs a round trip where a snapshot moves, and where a transaction writes on one shard and then takes its snapshot to read on another.

In 20 s of the main job, at 0.003 of its size on 8 shards of an overloaded machine, 60,000 statements with 1,692 interactive checkouts asked it 58 times. Both the small size and the slow machine make rows collide more often.

The same reading found that a transaction with only a lost advisory lock committed without an error, since it had nothing to commit. It now asks too.

## Queries inside a function

At `READ COMMITTED` each query of a volatile function takes PostgreSQL's own snapshot, and PostgreSQL shows commits in a slightly different order than their timestamps. On a real cluster, with two counters, one reader saw (188, 319) and another (189, 318) within 800 sights.

| Option | Verdict |
| --- | --- |
| Keep the gate closed until the statement ends | A slow function stops the commits on its tables, and one that waits for a row deadlocks with its holder. |
| Check afterwards | A slow function on a busy table would never get through. |
| Always land commits in order | Two commits that flush together become visible in either order, so this gives up group commit. |
| **Closed at first, as before, and then in order** | Chosen. A quick statement costs what it did. Only while a slow or blocked one runs do the commits on what it reads go one at a time, outside epochs. |

One schedule in 100,000 showed what that lacked. A lock's holder that had changed nothing which the function reads passed the closed gate, while an earlier commit still waited there. The function got the lock, and missed that commit. So its gate stops the holders of its locks too.

I had thought that only functions which write were affected. One that only reads has the effect `Reads`, so its gate opened at `BindComplete`, at `REPEATABLE READ` too, where a branch without an import could then see two states in one call. The gate now goes by whether any stored code runs.

## Rows ahead of the lock rule

Which locks a function took is asked after it has run. Its rows could have left by then. The guarantees allow rows before a 40001, so this looked harmless. But if a later statement of the batch failed, or the function itself, the locks were gone before anyone asked, and no 40001 came at all: the client got a stale count, or "nothing was sold" when something was.

Such a statement now ends its pipeline on the shard, and its rows wait at the gateway for the answer. For an error I found no way to learn the locks, since even an exception handler runs after they are released. So the shard assumes every lock that the code could take. That can give a needless 40001 where others take other advisory locks all the time. Only code that may lock a table counts plain writers as holders, or every error on a busy shard would be one.
