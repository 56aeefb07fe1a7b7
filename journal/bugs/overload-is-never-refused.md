# An overload was never refused

**Found by** a run on 160 cores, and shown on one machine by a model that measured round trips.

**How it showed.** An open loop at 1.4 times capacity through 1,667 sessions had a median of 10 s. It abandoned 29% of its transactions, and none was refused.

**Cause.** The gateway had to judge a loop open in the moment before all its sessions were in arrears, and forgot that after two seconds. Past that moment the loop looked closed, and a closed loop could have 2,048 waiting.

**Fix.** [Each session's earlier pauses are remembered](../overload.md#an-open-loop-in-arrears), and refusals come at once until the backlog has gone.

**What stays.** Sessions that connect with work already in arrears are a closed loop to any observer.

**Tests.** `internal/gateway/admit/pool_test.go`.
