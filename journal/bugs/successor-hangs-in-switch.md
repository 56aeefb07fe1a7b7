# A successor whose disk hung blocked the election

Found by a model testing elections under disk faults.

**How it showed.** The successor's disk hung during `sluice switch`. The two sound members waited, and the shard had no primary for as long as it hung.

**Cause.** A chosen successor takes the term, and waited without limit for its own report so as to win a tie. Its messages kept the others patient.

**Fix.** It waits 3 s, and then appoints the best of those that have reported.

**Cost.** A successor that needs over 3 s to fence loses the switch to another member.

**Test.** `TestSuccessorWhoseDiskHangsIsPassedOver` in `internal/shard/election`. The simulation's random schedules now hang disks too.
