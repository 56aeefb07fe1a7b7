# Refuse any crowd, and pace the refusals

## The problem

On 64 shards, one zone was cut off for 20 s under overload. The median went from 0.14 s to 15 s, and [stayed there](bugs/overload-builds-a-backlog.md).

A gate refused only while it took its clients for an open loop, and its only evidence was that sessions paused. Behind a backlog none does. Only refusals clear a backlog, so the verdict "closed" could never be left. [Overload](overload.md#an-open-loop-in-arrears) and [refusals](refusals.md#telling-the-loops-apart) have about fifteen rules that were tried for this guess. Each moved the wrong state somewhere else, because an open loop in arrears and a closed loop send the same bytes.

## The rule

Any crowd of over 400 that does not shrink, and that no stall explains, is refused. The guess went, with the sessions' rhythms, the watch for pauses and the rule for crowds at bad shards. That gate is [a variant](variants/guess-the-loop.patch). An operator who wants a large closed loop to wait says so, with `--admission-delay 10s`.

Three things had to change with it. The model showed the first two.

| What went wrong | Change |
| --- | --- |
| With the long delay, a closed loop too large even for that was refused 270,000 times in 30 s, where the old gate refused under 30,000. Refusals came on arrival. | Whatever the delay has beyond 100 ms is waited out before a refusal. |
| The queue that had built up was refused outside the ration at the start of every spell, so every 2 s. | Only the first spell does so. |
| Serving the newest first had been for open loops alone. It would now have starved some of any pool of over 100. | It begins only with a crowd that is about to be refused. |

A stall also no longer ends the overload that it interrupts. In the model, at 1.5 times capacity, the p99 is back under 250 ms within 15 s of an outage of 20 s.

## What pacing can and cannot do

A closed loop takes any number of refusals, and each costs processor time. Holding a refused session for a while, or backing off each session by itself, is only another way to set their rate: an open loop in arrears comes straight back too, and so does the top session of any pool that reuses the newest. To shed every load of up to *L* times what is served, the mean ration must exceed *L* − 1. A closed loop then gets that ration for ever. So the one number to choose is *L*.

Two shards and a gateway shared four cores of a crowded machine, with the data in memory. Each figure is one run of `pellbrook` with 1,667 sessions, from its 20th to its 28th second, as a share of what 200 sessions made just before.

| Lasting ration | Sheds up to | Goodput of the closed loop, % |
| --- | --- | --- |
| The old gate, which does not refuse it | | 110 |
| 6, as before | 7 times | 62; 68 |
| **3** | 4 times | 66; 91 |
| 1 | 2 times | 81; 105 |
| `--admission-delay 10s`, with no refusal | | 88 |

A ration of 1 keeps the goodput, but brings the permanent backlog back at three times capacity. That is the worse failure, and a closed loop has the flag. So it is 3, after a reserve of ten seconds at 6 for a fault's backlog, and only while the gateway is short of processors. **A closed loop that is refused on shared cores therefore still loses about a fifth.** Only cheaper refusals can mend that.

Alternating 12 s at 6 with 48 s at 1 would give the closed loop about 87%, and clear any backlog that the application bounds. It was weighed and not built: an open loop could be late for most of a minute, and it is a guess again.

## The price

With the long delay, sessions that gather at one bad shard are no longer freed for the sound ones until their turn takes 10 s.
