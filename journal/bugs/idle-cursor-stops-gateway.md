# One idle cursor had all other clients of its gateway refused

Found by two models, testing limits and reading the code for leads.

**How it showed.** A cursor `WITH HOLD` or `SCROLL` filled three quarters of the spill. Every other transaction then waited 10 s and got 53300, for as long as the cursor stayed open.

**Cause.** Admission takes a full spill for results that will soon be read. These rows stay as long as their client likes.

**Fix.** They go into a lasting queue, which gets 53400 where the spill would be half full. That alone would leave nothing for joins and for fetching ahead, which stop at the same level. So a queue's own bytes count half again, and one alone ends at a third of the disk. It also takes only a sixteenth of the memory, where it took three quarters and sent all other large results to disk. A queue of under 256 KiB may go on to five eighths. Portals that have run to their end under a row limit, and notifications, use the same kind.

**Cost.** With the defaults, one cursor can keep 10.7 GiB where it could keep 32, and goes to disk after 4 MiB. In single runs on a busy machine, holding and reading 50 MB took 132 ms against 119, and ten rows 1.5 ms against 1.3.

**Tests.** `TestIdleHoldersCostOthersNothing` in `test/session`, and `TestLastingQueuesLeaveRoomForOthers`.
