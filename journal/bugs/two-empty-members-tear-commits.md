# Two empty members let a shard go on from old data

**How it showed.** One standby was frozen for ten transfers, and the other two members then started on empty directories. The shard served the third's data. Twenty wallets held 1,990 in place of 2,000, every node was healthy, and no log warned.

**Cause.** An election took any three reports, and the newest won. That is right for one bad disk only. The manual even offered it as the way on: emptying a damaged directory counted as consent, and any scheduler that makes volumes anew gives that consent unasked.

**Fix.** Who must report, and whether the reports suffice, are now two questions. A quorum is two trusted members, or all that are not damaged. `election/loss.go` then judges its best report, in one place for empty, outdated and damaged disks. If it finds a sign of loss, the candidate keeps the term, appoints nobody, and tells `sluice status` why. `sluice accept-loss MEMBER` is an event for that candidate.

Two members are also empty after a restore, and one is for a while in a new shard. Those have acknowledged nothing. A member now notes that on its disk before its first incarnation, with the mark that a rejoining member already had.

| Considered | Why not |
| --- | --- |
| Keep the consent in the meta nodes' record | It would outlive the state that the operator saw, and needs a rule for its end. In the candidate it ends with the term. |
| `accept-loss SHARD` | The best member can change between the status and the command. |
| Tell a new member by its incarnation being 1 | It may restart during its first copy, and one lost disk would then stop the shard. |
| Go on if the third member reaches both others' floors | Sound, but only while neither machine has rebooted, and a lost disk mostly comes with a new machine. |

An outdated or emptied member now tells what it has shared too, as only a damaged one did. That catches an old disk beside an empty one.

**A sibling.** With all three meta directories emptied, a cluster that had been split came back without its new shard, whose members took themselves for spares. A member's directory has its last incarnation and its split's attempt, and the meta nodes had stored both first. So a directory that is ahead of them shows that they have lost their records, and the member waits. `sluice accept-loss meta` goes on, since a cluster without an archive would otherwise be lost with its data whole.

**A wrong guess.** The first run of the new simulation lost a write before any term had been published. The model's clients find a primary at once, and gateways only through its record, so the model now loses two disks only after that.

**Tests.** In `shard/election`, `sim_loss_test.go`: 40,000 schedules with any number of emptied and damaged disks had 38,730 consents, and lost no write without one. 40,000 with one bad disk never asked for the operator. Before, those needed one where a member had never had data. `loss_test.go` in `test/failover` has the commands.
