# A test of the gate depended on the order of goroutines

`TestShardsThatShareProcessorsShareTheWait` failed on an overloaded machine, although it runs on a simulated clock. Its 300 sessions began at one instant, and the machine chose their order. The ratio that it bounds at 3 was nearly always 2.2 to 2.5. With the sessions in random order it was 3.2 once in 2,400 runs, so the gate can settle a little less fairly.

Staggering the starts was not enough, since the gate admits several sessions at once. Each session now has a lag of its own, of under 0.1 ms, before it starts and after each admission. Then 3,600 runs on crowded cores all gave 2.28. Without the gate's weights the ratio is 34.

I first gave those lags to every closed loop in the package, and `TestAClosedLoopTooLargeToWaitIsRefusedSlowly` failed: with 50 ms of service, nobody was refused, and the p95 was 3.1 s. That points to a gap in the gate, which this change did not close.
