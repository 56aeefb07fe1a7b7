# Goodput fell by a tenth over ten minutes

**Found by** a model, timing the main job on many machines. The cause comes from that run's recordings.

**How it showed.** With 150,000 statements a second offered, goodput went from 143,000 to 127,000, and with 4b03981b from 135,000 to 111,000. With additive balances it did not fall.

**Cause.** It was mostly the benchmark's client. A session that gives up on a hot seller drops its connection, and picks another gateway at random. If that was the killed one, it took the next in the list, which so got two shares.

| That gateway | Sessions | Statements served a second | Transactions refused a second |
| --- | --- | --- | --- |
| Before the kill | 1,709 | 11,691 | 221 |
| Three minutes later | 3,197 | 10,895 | 4,968 |
| At the end | 4,756 | 5,147 | 9,291 |
| At the end, with 4b03981b | 4,026 | 5,567 | 13,696 |

Those 9,291 are 16,600 statements, which is the size of the fall. The other ten gateways refused about as little as before. With additive balances hardly anybody gives up, and no gateway had over 1,910 sessions.

The product's part was that this gateway served under half of what it had. [Its collector](gateway-collects-all-the-time.md) is the likely cause: since that was mended, one with 4,500 sessions has served 16,100 statements a second. Members also became a tenth dearer, most of all where the hosts stole time, which is not explained.

**Fix.** After its own server, a client tries the others in a random order. The long run has not been repeated.

**Cost.** None.

**Test.** `TestADeadServersClientsSpreadOverAllOthers`.
