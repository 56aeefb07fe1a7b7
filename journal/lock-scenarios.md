# The table of locks

## Problem

The lock rule was mended one pair of statements at a time, and each fix came with a test of its own pair. Testers kept finding another pair. Those tests also took any 40001 for right, so a fix could pass by restarting too much.

## Design

`test/lockrule` has one list of actions, and each serves as holder and as locker. The holder also adds an order, and the locker counts the orders. A pair has 90 variants: two levels, three openings, three orders and five ways to count. Failovers add three moments on each of three shards.

No expected answer is written down. A plain PostgreSQL plays the same scenario at `READ COMMITTED`, and the locker must get the same answers. Which locks conflict, and which are `ACCESS EXCLUSIVE`, is learned from whom PostgreSQL makes wait. An answer from `REPEATABLE READ` passes only where the locker takes over no lock, or only reads.

A 40001 passes for a locker that has had a result and shares a lock or a row with the holder, for a holder whose table was locked, and after a failover. [Some needless ones](bugs/compatible-locks-restart.md) were excused and counted, until they were mended.

| Option | Result |
| --- | --- |
| Play every row | About 170,000 for each placement, at 30 ms each and five times that with DDL. A seed draws about 1,000. Each conflicting pair without DDL gets the one variant in which most breaches show. |
| Scenarios side by side in one cluster | Not tried without faults. Tables share 61 bits, and stored code counts as holding everything, so a neighbour could both hide a breach and cause a restart. Failovers take seconds, and allow restarts anyway, so 18 scenarios share each. |
| Draw failovers evenly among conflicting pairs | They passed on 55ffa9f, which was known to be wrong. With a plain reader as half the holders, 8 of 162 fail there. |

## What went wrong

- The first run hung. `sluice.lock_waits` does not list the wait for a session's advisory lock under the session's id.
- A statement that its gateway has yet to describe shows there only after a second. So the locker runs its action once beforehand, except in failovers.

## What it found

On 55ffa9f, 181 of 4,502 scenarios without a fault gave a wrong answer. It also showed kinds that nobody had listed: `LOCK ... IN ACCESS SHARE MODE` was neither a holder nor a taker, and a function's `LOCK` of a reference table did not stop readers of other copies.
