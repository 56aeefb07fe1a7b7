# A switch elects another member than the one named

Found by CI on a crowded machine. A model that had read the tests' history suspected it earlier, since the failover tests' `switchTo` had learned to try twice.

**How it showed.** `sluice switch` stopped the shard, and then failed with "was further ahead, and became the primary instead". Mostly that member was not ahead at all.

**Cause.** Only the chosen member knew that it was chosen. The others gave it a head start of 600 ms as the candidate, and a candidate preferred itself in a tie. So another won whenever the chosen one woke late. If the old primary took over 1.1 s to stop, the standbys deposed it before it had resigned, and nobody had a head start.

**Fix.** Every member remembers the successor, from the first message that names it. Any candidate waits up to 3 s for its report, unless its link is broken or it cannot report, and prefers it in a tie. A member that is still passed over asks again once it follows the winner, unless it had to mend its data. The tests' own retry is gone.

**Wrong guess.** The preference alone looked sufficient. The simulation's seed 8 showed otherwise: a primary that is deposed while it stops can leave the third member one record ahead, and that one must win. More patience with a resigning primary would also have slowed the replacement of one whose disk is failing.

**Cost.** If the chosen member freezes just as it is chosen, the shard waits 3.6 s in place of 0.6. One switch can stop the shard three times.

**Tests.** `TestASlowSwitchElectsTheChosenMember` in `internal/shard/election`, and `TestASwitchToAMemberThatIsPassedOver` in `test/failover`.
