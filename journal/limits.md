# Does the whole cluster stay usable at its limits?

## The questions

One machine cannot carry 64 shards, 12 gateways and 20,000 sessions, nor lose the power of a part of itself. Admission, DDL's locks, the links, the nodes' weights and checkpoints have all changed since the last such run.

1. With half as much again offered as it can serve, is the admitted median back under 0.3 s within 15 s of a zone's cut, a gateway's restart and a machine's loss of power? Do lookups take under 1 s at p99?
2. At half of capacity, do ten migrations in a row each end within 5 s? Does a zone's return refuse nobody after 20 s?
3. At three times capacity, warm or cold, is 90% of it served, with no change of primary?
4. Why did failovers get slower, and why does goodput fall over ten minutes?
5. Does a checker beside each run find every promise kept?

## The answers

**Every promise held. Seven bugs showed, and were fixed. Most targets of time are still missed.**

| Target | At first (b8f3028b) | At the end | |
| --- | --- | --- | --- |
| Under overload, the median stays under 0.3 s with no fault | It rose without bound | 0.07 to 0.11 s | met |
| … and is back within 15 s of a gateway's restart | Never | It did not rise | met |
| … of a machine's loss of power | Never | 15 s, or 10 s with lower floors. Not within 30 s while a zone's primaries were moving back | barely met, once missed |
| … of a zone's cut for 20 s | Never | 25 s, or 5 s with lower floors | missed |
| Lookups under 1 s at p99 | 4.6 s with no fault | 0.9 to 2 s with no fault; 3 to 12 s in runs with faults | missed |
| Ten migrations at half of capacity, each within 5 s | None of five ended, and the cluster stopped | All ended. Thirteen under load took 4.6 to 29 s, and 7 at the median | missed |
| A zone's return refuses nobody after 20 s | Hidden by the migrations | Up to 4% were refused, and 7 to 14% while the primaries moved back, 55 to 75 s after the return. In a run with `sluice verify` starting, 9 to 15% throughout | missed |
| Three times capacity: 90% of it is served | Not run | 100% or more: warm at once, and cold from the fifth second | met |
| … and no primary changes | Six in 50 s at 1.3 times | None when cold. Two when warm, both from one machine with round trips of 26 and 43 ms | met once |
| A gateway with 4,500 sessions serves, of its usual 11,000 statements a second | 5,100, [earlier](bugs/goodput-falls-after-a-kill.md) | 16,100, while refusing 22,000 transactions | met |

| Bug | Cause |
| --- | --- |
| [A migration stopped the cluster](bugs/migration-sets-off-a-storm-of-probes.md) | Millions of deadlock probes a second, and holders in hot rows' queues |
| [After one, holds waited for every commit](bugs/migration-spoils-a-habit.md) | A statement that was planned anew counted as a second one |
| [The median rose without bound](bugs/short-queues-keep-all-sessions.md) | 91 short queues kept all sessions |
| [Three gateways served next to nothing](bugs/gateway-collects-all-the-time.md) | No room for garbage |
| [Sound primaries moved](bugs/overload-passes-for-a-slow-disk.md) | Waits for a processor counted as a slow disk |
| [A slow home's questions took the lookups' connections](bugs/slow-home-drowns-in-questions.md) | Two statements for each |
| [Failovers were slower](bugs/new-primary-is-light-until-it-serves.md) | The successor was light until it served |

None of these had shown on one machine. Most take thousands of waiters, or dozens of shards.

## Method

64 shards of three on 27 machines of 4 cores in three zones, 12 gateways on machines of 4 cores, and eight more for 20,000 sessions of `sluice bench pellbrook --scale 0.2`. Members had `--max-backends 256 --shared-buffers 384MB --max-wal-mb 384`, on PostgreSQL 15. The cluster served 125,000 to 155,000 statements a second. Overload is 190,000 or 200,000 offered, and half of capacity 65,000. There were 18 runs of 45 to 180 s on one set of machines, so most figures are from one run.

**These machines were noisy.** The members lost a tenth of their time to other tenants, and at any moment a few lost 30 to 60%. So some shard was saturated even at half of capacity, and gateways refused up to 3% there with no fault. A primary left such a machine about every half minute. The data is a fifth of the main job's, which makes its hottest sellers hotter.

A checker ran beside the load. It made transfers across shards, hung up on a tenth of their commits, looked outcomes up through other gateways, and summed all balances every 2 s. It found nothing wrong in 29,000 commits and 20,800 lookups. The main job's own checks passed in every client's report that was fetched. `sluice verify --feed` needed two minutes for its schema beside the load, as it did before, and so ran only after the last run's faults. Every promise held in its 77,519 transactions.

## What stands in the way

- **Sessions.** A backlog drains only as fast as free sessions can be refused. The hottest sellers keep 2,000 to 4,000 of the 20,000, mostly until they give up, and a cut zone's gateways keep a third. At three times capacity the clients' backlog grows, although goodput holds. Refusing a rerun that would queue for seconds is the next thing to try.
- **The lower floors** cleared backlogs sooner in their one run, and cost about 8% of goodput. Using them only while sessions are short kept the goodput, and did not show that gain.
- **A migration waits twice:** for shard 0's holders, and then for all others', because only shard 0's run tells which locks it needs. Each wait takes a second or two, and so does the rest. The four that took over 10 s each met a primary's move. The table's users stand still for 2 to 6 s.
- **Cold backends.** A standby keeps up to 32 spares, and a primary here uses 60 to 110. So each move costs a second or two of outage and several of queueing for backends, and twenty moves together cause refusals. Nothing was tried against this.
- **A move leaves two members.** The former primary recovers and rewinds for 10 to 25 s on these machines. Another fault in that time stops the shard until it is back, and sessions gather there. I saw that in the logs of one run, and take it to explain the missed loss of power.
- **A lookup that finds nothing asks every shard twice,** so it takes as long as the slowest machine, or any failover. The figures also count those sent to a gateway that was cut off.
- **Why members became a tenth dearer** over ten minutes is still unknown. No run here was that long.
