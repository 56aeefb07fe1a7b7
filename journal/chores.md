# How can work that no client waits for give way?

## The problem

[Short runs](stalls.md#the-causes) had blamed checkups, `ANALYZE` and the gateways' collections for bursts of late transactions. On average they take [under 3%](background-work.md) of the processors, and lower weights had shown no gain.

## What one busy process does to a shard

[A small program](background-work/yield.c) plays a nest. A client asks a node 2,000 times a second, which asks one of eight backends on its own processor. They use half of it. Beside them runs a process that never sleeps. Each has a session of its own, as PostgreSQL's do. The kernel is 7.3, and each row is one run of 3 s.

| The node's class | The other process | A trip's mean, µs | p90 | p99 |
| --- | --- | --- | --- | --- |
| Batch, as it is | absent | 648 | 1,140 | 2,513 |
| | as they are | 3,436 | 7,770 | 12,218 |
| | with slices of 0.1 ms | 2,389 | 5,106 | 8,284 |
| | with slices of 100 ms | 54,625 | 117,441 | 183,827 |
| | at nice 10, with its group | 3,715 | 7,965 | 13,596 |
| Normal | absent | 698 | 1,210 | 2,336 |
| | as they are | 2,916 | 6,634 | 11,093 |
| | with slices of 100 ms | 3,013 | 7,308 | 13,542 |
| | at nice 5 | 1,225 | 3,610 | 8,792 |
| | at nice 10 | 866; 907 | 1,536; 1,682 | 7,313; 7,246 |
| | at nice 19 | 628 | 1,141 | 3,002 |

So **a process that runs for milliseconds makes each trip to its neighbour five times as long.** A low weight and a node that preempts each do nothing alone, which is why earlier trials found nothing. Together they hide it, and it still gets 38 to 45% of the processor.

## In the main job that pair lost

The [real shape](real-shape.md) ran with all nodes in the normal class. Autovacuum, parallel workers, checkpointers, checkups' backends and long statements were at nice 15. A statement cost 611 µs against 600, and 2,370 checkouts were late outside the kills, against 1,796, in one run each. Preempting costs something at every trip, and the busy processes are rare. They were also lowered late: a long statement only after 20 to 30 ms. It needs root to be undone, too. [Later turns](real-shape.md#turns) lowered exports from their start, which may gain a little.

## What was kept

| Change | Why |
| --- | --- |
| A checkup works for 0.5 ms and rests for 2 | It was 22 to 70 ms in one piece, on a primary's only thread. Its rests end after 4 s in all, and while another waits for its lock. |
| Each period is up to a third shorter, at random | Members start together. Each also draws its `autovacuum_naptime`, from 24 to 36 s. |
| A gateway collects at 65% of its room for garbage, not 90% | Go may start at 70%, and then marks and sweeps on the one seated thread. Such collections made 342 checkouts late in 100 s, and the gateway's own 32. With this there were none, and 106. |

Looking at the collations only every ten minutes on a busy member would have saved 25 ms a minute in PostgreSQL. A test showed that a standby's status then keeps a changed library from the operator for as long, so that was taken out.
