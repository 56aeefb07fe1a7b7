# A split's deletion slows a calm client

**This bug is open.** It came with the quicker deletion, and no release has it.

**How it shows.** With six members on one disk, a client with 100 writes and 100 reads a second had a p99 of 431 ms during the deletion of half a gigabyte. On 90aa9339 it had 57 ms, for 2.5 times as long. Each is [one run](../bulk-work.md).

**Cause.** The deletion fills the disk's time, and gives way only to 300 transactions a second or more.

**Fix.** None yet. It should give way to what clients wait, and not to how many they are.
