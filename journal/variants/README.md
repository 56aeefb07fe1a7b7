# Designs that lost

Each patch turns Sluice into a design that it was measured against. Check out the commit and use `git apply`. Some are unsafe, and are only there to price a guarantee.

| Patch | Applies to | Figures in |
| --- | --- | --- |
| [crowded-turns](crowded-turns.patch), run by its `run` and `turns.py`, with the switches in the file that `KNOBS` names | 284485f5 | [crowded-machines](../crowded-machines.md) |
| [epoch-causes](epoch-causes.patch), whose switches were never timed | 6a0b8132 | [last-shares](../last-shares.md) |
| [closed-loop-turns](closed-loop-turns.patch), run by its `turns.py` | 6a0b8132 | [main-job-figures](../main-job-figures.md#twenty-shards-before-and-after-patient-clients) |
| [guess-the-loop](guess-the-loop.patch), the gate alone; its callers are in 4b03981b | The commit that adds it | [any-crowd](../any-crowd.md) |
| [guessing-poolers](guessing-poolers.patch), which still gives wrong answers | bfcc4d14 | [the bug](../bugs/pooler-gives-anothers-id.md) |
| [scheduling-switches](scheduling-switches.patch); [quieter-members](quieter-members.patch) | c4b7ad92; 5269cf16 | [fixed-costs](../fixed-costs.md) |
| [machine-window-switches](machine-window-switches.patch), with a file of numbers in `KNOBS` | The commit that adds it | [machine-windows](../machine-windows.md), [fixed-costs](../fixed-costs.md) |
| [reads-always-import](reads-always-import.patch), [reads-unbatched](reads-unbatched.patch) | da2364b | [lanes](../lanes.md) |
| [moves-keep-plans](moves-keep-plans.patch) | 809b2c62 | [relocation](../relocation.md#keeping-the-backends-plans) |
| [hot-seller](hot-seller.patch), a load and no design | 0371d70b | [additive](../additive.md), [backlogs](../backlogs.md) |
| [wait-for-all-commits](wait-for-all-commits.patch), [wait-for-own-keys-only](wait-for-own-keys-only.patch), [marks-on-own-connection](marks-on-own-connection.patch) | da2364b | [snapshots](../snapshots.md) |
| [guard-stays-on-the-backends-core](guard-stays-on-the-backends-core.patch) | b84a89f | [page-guard](../page-guard.md) |
| [guard-switches](guard-switches.patch), with letters in the file that `SLUICE_XX` names; add f6c50e03, or it hangs | edfa4708 | [guard-turns](../guard-turns.md) |
| [serial-key-drawn-apart](serial-key-drawn-apart.patch), which draws without the table's lock | c046b3f^ | [sequences](../sequences.md#a-serial-key-in-a-lone-insert) |
| [far-epochs](far-epochs.patch), four variants in turn | ed59babb | [epochs](../epochs.md#on-a-slow-network) |
| [epochs-by-distance](epochs-by-distance.patch) | The commit that adds it | [epochs](../epochs.md#on-a-slow-network) |
| [wider-windows](wider-windows.patch), run by its `slots` | 6a0b8132 | [machine-windows](../machine-windows.md#a-target-of-25-ms), [fixed-costs](../fixed-costs.md#a-second-look) |
| [trip-target-turns](trip-target-turns.patch), which adds the former round-trip target to the next | c95abcc1 | The former target [lost 11%](../where-the-time-goes.md#with-a-round-trip-of-25-ms) |
| [far-machines-turns](far-machines-turns.patch), with words in `/tmp/turns`, read by its `turns.py` | 284485f5 | [far-machines](../far-machines.md) |
| [full-size-turns](full-size-turns.patch), with words in `/tmp/turns` | The commit that adds it | None; see [machine-windows](../machine-windows.md) |
| [full-size-switches](full-size-switches.patch), with words in `XX` | 6706691e | [full-size](../full-size.md) |
| [open-loop-or-no-nests](open-loop-or-no-nests.patch), with `ALWAYS_OPEN=1` or `NO_NESTS=1` | 961b8715 | [where-the-time-goes](../where-the-time-goes.md) |
| [commit-path-turns](commit-path-turns.patch), run by its `price.sh`; it loses commits in any crash | 961b8715 | [commit-path](../commit-path.md) |
| [standby-writes](standby-writes.patch), and on top of it [commit-path-runs](commit-path-runs.patch), run by its `whole.sh`, which loses commits too | fc083186 | [commit-path](../commit-path.md) |
| [prompt-votes](prompt-votes.patch) | 16509ec7 | [commit-path](../commit-path.md) |
| [no-outcome-rows](no-outcome-rows.patch) | e21a1ec | [commit](../commit.md) |
| [prepare-with-statements](prepare-with-statements.patch) | 949a3d8 | [commit](../commit.md) |
| [link-writes-each-frame](link-writes-each-frame.patch), [normal-scheduling](normal-scheduling.patch), [standard-sockets](standard-sockets.patch) | da2364b | [wake-ups](../wake-ups.md) |
| [cheaper-bookkeeping](cheaper-bookkeeping.patch), [backends-by-statement](backends-by-statement.patch), [reads-wait-for-company](reads-wait-for-company.patch) | 949a3d8 | [wake-ups](../wake-ups.md) |
| [reads-ride-together](reads-ride-together.patch), with `RIDES=3` | d4e8931 | [epochs](../epochs.md) |
| [read-cache](read-cache.patch), which loses updates | 6af32b8 | [epochs](../epochs.md), [the bug](../bugs/read-cache-loses-update.md) |
| [old-transactions-hurry](old-transactions-hurry.patch), with `PRESS=15ms` | 18064c6 | [epochs](../epochs.md) |
| [nests-for-gateways](nests-for-gateways.patch) | 949a3d8 | [cores](../cores.md) |
| [late-lock-trial](late-lock-trial.patch), which misses code's locks | 55ffa9f | [table-locks](../table-locks.md) |
| [contention](contention.patch) | bdc032d | [contention](../contention.md) |
| [borrowed-stacks](borrowed-stacks.patch) | 61fd3c8 | [keyed-path](../keyed-path.md) |
| [short-path-turns](short-path-turns.patch), with `XP=0,64,1024`; [fewer-maps](fewer-maps.patch) | 6306583a | [short-path](../short-path.md) |
| [huge-pages](huge-pages.patch) | 79f3dd17 | [huge-pages](../huge-pages.md) |
| [haste-turns](haste-turns.patch), run by its `turns.sh` | 44833943 | [patience](../patience.md#saving-the-widest-checkouts-time-not-settled) |
| [patience-turns](patience-turns.patch), run by its `turns.sh`, on top of huge-pages | 9cd6f660 | [patience](../patience.md) |
| [real-time-class](real-time-class.patch); [real-time-turns](real-time-turns.patch), run by its `both` | e8a1a035 | [real-time](../real-time.md) |
| [portions](portions.patch); [portions-turns](portions-turns.patch), run by its `both` | a9cda2f1 | [portions](../portions.md) |
| [real-shape-runs](real-shape-runs.patch), run by its `explain-stalls` | 9cd6f660 | [real-shape](../real-shape.md) |
| [real-shape-turns](real-shape-turns.patch), run by its `both` | 44833943 | [real-shape](../real-shape.md) |
| [node-turns](node-turns.patch) | 84de53f0 | [node-cost](../node-cost.md) |
| [keep-second-thread](keep-second-thread.patch) | f8b9027b | [ten-minutes](../ten-minutes.md) |
| [ten-minutes-turns](ten-minutes-turns.patch) | 86e2b0c0 | [ten-minutes](../ten-minutes.md) |
| [queues-first-turns](queues-first-turns.patch) | 2b1ecfd2 | [queues](../queues.md) |
| [queues-second-turns](queues-second-turns.patch) | c875b12f | [queues](../queues.md) |
| [beat-switches](beat-switches.patch) | e56e4ca3 | [cheaper-statements](../cheaper-statements.md) |
| [gateway-turns](gateway-turns.patch) | 44b7a1a | [seats](../seats.md), [keyed-path](../keyed-path.md) |
| [hot-rows](hot-rows.patch) | 3a171f4 | [hot-rows](../hot-rows.md) |
| [attempt-switches](attempt-switches.patch) | 020e8b5 | [attempt](../attempt.md) |
| [closed-loops-wait](closed-loops-wait.patch) | 63c0f84b | [overload](../overload.md) |
| [first-congested](first-congested.patch) | 62f2f39 | [overload](../overload.md) |
| [blind-retry](blind-retry.patch) | 04cac9c | [admission](../admission.md) |
| [dispatcher-and-rounds](dispatcher-and-rounds.patch) | 8e91720 | [tail](../tail.md) |
| [export-write-behind](export-write-behind.patch) | 536090c | [moving-rows](../moving-rows.md) |
| [one-profile-for-life](one-profile-for-life.patch), [literals-keep-plans](literals-keep-plans.patch), [literals-always-planned](literals-always-planned.patch) | d86e894 | [profiles](../profiles.md) |
| [copy-watches-tables](copy-watches-tables.patch) | 382a09b | [copy-mixes-snapshots](../bugs/copy-mixes-snapshots.md) |
| [bindings-in-the-planner](bindings-in-the-planner.patch) | 7a504bc | None; see [a view's bindings](../bugs/refresh-binds-others-function.md) |
| [added-columns-repaired](added-columns-repaired.patch), which wrongly refuses a new identity column | 10afeae | None; see [commands](../commands.md) |
| [cursor-on-one-shard](cursor-on-one-shard.patch) | 90aa9339 | None; see [cursor-function-stays-stale](../bugs/cursor-function-stays-stale.md) |
| [late-cursor-locks](late-cursor-locks.patch), which can return another schema's rows | 90aa9339 | None; see [cursor-in-code-locks-all-rows](../bugs/cursor-in-code-locks-all-rows.md) |
| [cursors-on-branches](cursors-on-branches.patch), which gives wrong answers | 72b35b9 | None; see [cursor-mixes-settings](../bugs/cursor-mixes-settings.md) |

[time-input.sql](time-input.sql) is a script and no patch. Its figures are in [conversions](../conversions.md).

## Method

This is how the patches for da2364b were run, and `no-outcome-rows` in the form that it has in that commit. The others' entries give their own.

Eight shards of one member and two gateways on 6 cores of an otherwise idle AMD EPYC virtual machine, with the client on 2 more. PostgreSQL 15, fsync on. Each of three rounds restarts the same cluster on every build in turn, the unpatched one twice, and runs for 3 s each:

```sh
sluice bench point --sessions 64
sluice bench transfer --span 2 --sessions 64
sluice bench pellbrook --sessions 128 --scale 0.005 --exports 0
```

Runs are short and follow a restart, so caches are cold and figures are higher than in a long run. The unpatched build itself varies by about 10% each way.

These features and gains in speed were built, and then set aside untested by others so that fixes could go first. [Their figures](../variant-figures.md) are of all three together, and of [online placement](../twins.md).

- [faster-nodes](faster-nodes.patch), for 308dbe81
- [bulk-and-far-calls](bulk-and-far-calls.patch), for fc77bbc5
- [restore-replays-once](restore-replays-once.patch), for f84e4cac; see [bulk-work](../bulk-work.md#two-smaller-cases)
- [syncfs](syncfs.patch), for d2a2e9f6; see [bulk-work](../bulk-work.md#what-is-left)
- [deferred-rows-in-turn](deferred-rows-in-turn.patch), for 9bd5a99e; see [deferred-turns](../deferred-turns.md#the-rows-of-one-statement)
