# One gateway's narrow link holds up all large rows

Found by a model that tested the core over shaped links. The bound on [large rows](../large-rows.md) had brought it in.

**How it showed.** One gateway fetched a row of 32 MB at 8 Mbit/s. Another gateway's row of 2 MB waited for all 32 s of that, with its backend and locks.

**Cause.** A row kept its share of the node's room until the kernel had all of it.

**Fix.** Each link has a room too, which a row takes first. While it is being sent it keeps that one, and gives up the node's after a second. Only letting the share lapse would have let a slow link gather a further 32 MiB each second.

**Cost.** A node holds 32 MiB more, or one row, for each link that is that slow.

**Test.** `TestASlowLinkKeepsOnlyItsOwnLargeMessagesWaiting`.
