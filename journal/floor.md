# How does a restarted member prove that its disk is whole?

## The problem

A member that restarted did not count until it had caught up with a primary, since its disk might be an old one. With one member down there is no primary to catch up with, so one more restart stopped the shard until the third was back ([the bug](bugs/restart-needs-all-three.md)). That is the ordinary course of a bad day: a zone is lost, and then a process is killed for memory, or upgraded.

With the messages that existed there was no fix. The primary and one standby acknowledge a write, the primary dies, and the standby returns on an old disk. The two standbys then look exactly as if the write had never been. Some memory other than that disk must know of it.

## Options

| Where that memory is | Verdict |
| --- | --- |
| The other standby's node, told of every flush | It covers a reboot too. But each commit waits for the farther standby, a silent one stops commits until etcd has struck it from a list, and the list has two rules of its own without which a model loses a write. It also keeps the second round trip that [the relay](relay.md) removes. |
| The same, told of what is *offered*, beside the WAL | Safe in a model of 9 million states, with no second trip. Commits still wait for the farther node, and a sound member that dies with WAL on its way looks old. |
| etcd | A consensus write for each flush. |
| A second file on the member's disk | It goes back together with the disk. |
| **A page of the machine's memory** | Chosen. It costs no message and no system call. It does not outlast a reboot, and a reboot is when disks are put back. |

## The design

A member's **floor** is the position that its disk must reach. It was already there in two halves: the election kept the last fence's position, and the supervisor of PostgreSQL kept what had been acknowledged since, and raised a doubt. Both are now `shard/floor`, and one page in `/dev/shm` holds a copy: incarnation, trust, system, timeline and LSN.

| Rule | What is lost without it |
| --- | --- |
| A standby raises the floor before its report leaves, and a primary before it counts one | A write that was acknowledged in the gap. |
| The record says whether the member was trusted | A machine reboots on an old disk and notes a low floor. Its process restarts, reaches that floor and counts. |
| Only the very next incarnation inherits | The member runs elsewhere, and returns to its first machine, with the record and the disk that it left there. |
| Timelines are compared first | A deposed primary's old disk is longer than the floor, with other contents. |
| A fence sets the floor to its position, and never to zero | The disk is put back while the member waits for an election. |
| The process locks the file | A paused node wakes and acknowledges more, after its replacement has read the record. |
| An heir counts only after its first fence | Until then the others would take it for a holder of the log, and might discard their own. |

A flush can end at a page within a record, which replay cannot reach. The fence reads that part, and lowers the floor if only half a record is missing.

The page has two slots and a number that selects one, so a kill between two stores leaves the earlier record, under which nothing more was acknowledged. The seal is a checksum that begins with the kernel's boot id. It needs no key, since the file must belong to the node's user alone.

We mapped the page and did not write it with `pwrite`, for two reasons. A write is a system call on every flush. And it can fail, after which the old record would have to be removed, which can fail too.

Two guesses of the old code went. A standby was doubted if PostgreSQL had *received* more than it replayed, or if its log went on behind a bad record. Both date from before the node knew exactly what it had acknowledged.

## Checks

The election's simulation runs the real `Floor`. Its standbys report through their nodes, machines reboot, files cannot be opened, and a new fault cuts a log exactly to its floor while another member dies. Ten planted bugs concern the floor. Chance finds five of them quickly. Two took 10,000 schedules or more, and one was not found in 100,000, so the other five have directed schedules.

One planted bug could not be made to lose anything: a report that passes a closed gate late, before the election. It raises the floor, and every new term fences again. Only a standby that goes on acknowledging after its *last* fence does harm, and that is planted.

`sluice verify` has `restart-beside-down`, and four faults that bring an old disk back beside a standby that lags: with the floor kept, on a standby or a primary, lost, or put back too.

## What is left

- **A reboot**, or a container that starts with a new `/dev/shm`, still needs a primary or all three members.
- **Meta nodes.** The same record would need a call between etcd's write of an entry and its acknowledgement, and embedded etcd has none. Noting the log's end a moment later is the first bug of the table. A record written at a clean stop would be right. But members never [restart in place](meta-restarts.md), so two nodes would have to found a cluster while the third may still be running in the old one. That was not built.
