# Journal

One entry for each design decision: the problem, what was tried, and the figures. An entry whose design has since changed says so in its first line. The manual is in [docs](../docs).

| Area | Entry | Question |
| --- | --- | --- |
| Shards | [storage](storage.md) | Why unmodified PostgreSQL, behind a node of our own? |
| | [snapshots](snapshots.md) | How do separate servers show one snapshot? |
| | [commit](commit.md) | Who decides a commit, and what does its record cost? |
| | [deferred-turns](deferred-turns.md) | How do the shards' deferred triggers and checks keep one order? |
| | [attempt](attempt.md) | When does a snapshot move, a pipeline fuse with its commit, and a retry queue? |
| | [shard-core](shard-core.md) | What does a statement see, whose locks does it follow, and where is that decided? |
| | [epochs](epochs.md) | What do epochs, a cache of reads and a cheaper outcome row save? |
| | [lanes](lanes.md) | How do quick reads share a backend? |
| | [profiles](profiles.md) | Which sessions may share a backend, and its plans? |
| | [clock-steps](clock-steps.md) | How can a checker step the wall clock of one node? |
| | [trace](trace.md) | Where did a late transaction's time go, and how is that known cheaply? |
| | [wake-ups](wake-ups.md) | What do threads and system calls cost a statement? |
| | [node-cost](node-cost.md) | What does a statement cost a primary, and how much of that can go? |
| | [machine-windows](machine-windows.md) | Why does each machine have a window of its own, and how narrow may it be? |
| | [fixed-costs](fixed-costs.md) | What does a shard cost apart from its load, and which of nests, seats, thrift and lanes pay? |
| | [crowded-machines](crowded-machines.md) | Why did a statement cost so much more on 64 shards of one machine? |
| | [stalls](stalls.md) | How does a node explain its own stall, at no cost while there is none? |
| | [keyed-path](keyed-path.md) | Where does a gateway's time go for a keyed statement, and what can a session save? |
| | [last-shares](last-shares.md) | Is any large share of the main job's processor time still ours to remove? |
| | [short-path](short-path.md) | Does a short path for keyed statements pay, or do reads that leave together? |
| | [gateway-stalls](gateway-stalls.md) | Why did a collection of garbage hold up every message, and why are huge pages gone? |
| | [cores](cores.md) | Why does a node keep to as few cores as it can? |
| | [seats](seats.md) | Why did a busy gateway wait for processors, and get slower with each thread? |
| | [ten-minutes](ten-minutes.md) | Why did ten minutes with two kills miss the p99, with cores idle? |
| | [long-runs](long-runs.md) | What makes the stalls of a run of ten minutes? |
| | [queues](queues.md) | Who should go first when a checkout waits in dozens of queues, and a browse in two? |
| | [patience](patience.md) | Whose time can be spent on larger batches, and whose must be saved? |
| | [huge-pages](huge-pages.md) | Can the shared buffers have huge pages that nobody has reserved? |
| | [cheaper-statements](cheaper-statements.md) | Is there a sure gain left in any process? |
| | [failover](failover.md) | How is a primary replaced in a second, with one disk in doubt? |
| | [floor](floor.md) | How does a restarted member prove that its disk is whole? |
| | [rolling-upgrades](rolling-upgrades.md) | How do two releases run in one cluster? |
| | [proof-of-a-term](proof-of-a-term.md) | What must a confirming round cover? |
| | [beat](beat.md) | Can one question prove every shard's term? |
| | [one-beat](one-beat.md) | Must each statement of a transaction wait for a beat? |
| | [replication](replication.md) | Who sends the WAL, and when? |
| | [relay](relay.md) | How does a standby's node learn of a flush without a second trip? |
| | [commit-path](commit-path.md) | How near can a multi-shard commit get to its floor? |
| | [lag](lag.md) | Why did a failover, a restart and another writer's commit grow with the data? |
| | [upgrades-and-damage](upgrades-and-damage.md) | How does a member cope with other programs, other libraries and lost files? |
| | [written-pages](written-pages.md) | How does a member know what a page that it has never read must hold? |
| | [mending](mending.md) | How does a cluster become whole after an accepted loss? |
| | [page-bounds](page-bounds.md) | What may a page be compared with as it is read, with no false alarm? |
| | [page-guard](page-guard.md) | How is a page checked before PostgreSQL uses it, and what does that cost? |
| | [guard-threads](guard-threads.md) | What is the least that a checked read can cost, and can most reads go unchecked? |
| | [guard-turns](guard-turns.md) | Why must every read be stopped, and what else held back reads beyond the buffers? |
| | [writeback](writeback.md) | Why did commits stall when the data was far larger than the buffers? |
| | [rejoining](rejoining.md) | Why did rewinds fail, and what of a rejoining still grows with the data? |
| | [missing-files](missing-files.md) | How does a lost file stop an answer, when stored code can catch its error? |
| | [recovery-time](recovery-time.md) | Where does the time go when a primary changes? |
| | [warm-failover](warm-failover.md) | Why did a stall at the peak feed itself, and a killed primary take a second to be missed? |
| | [placement](placement.md) | Who moves primaries, and what keeps them from flapping? |
| | [bulk-work](bulk-work.md) | How fast can a large shard be split, copied and restored, and how does that give way to clients? |
| | [split](split.md) | How does a shard become two, with one decision and no wrong scan? |
| Meta nodes | [oracle](oracle.md) | Do ticks come from a leased leader or a leaderless register? |
| | [meta-restarts](meta-restarts.md) | How does etcd restart on a disk that may be old? |
| Transactions | [boundary](boundary.md) | What keeps a replay from following a result? |
| | [table-locks](table-locks.md) | What stands in for the lock that a read does not keep? |
| | [serializable](serializable.md) | How are transactions made serializable across shards? |
| | [conflicts](conflicts.md) | Which transactions really conflict? |
| | [lock-scenarios](lock-scenarios.md) | How is the lock rule checked for pairs that nobody thought of? |
| | [contention](contention.md) | How do transactions queue for contested rows? |
| | [hot-rows](hot-rows.md) | What bounds transactions on a few hot rows, and who waits? |
| | [backlogs](backlogs.md) | Why did a row's queue lengthen its own holds? |
| | [additive](additive.md) | How is an addition answered without its lock, and what must come after the lock? |
| | [admission](admission.md) | Where does new work wait under overload, and when is it refused? |
| | [bulkhead](bulkhead.md) | What keeps the transactions that wait for one bad shard from stopping the rest? |
| | [overload](overload.md) | How are closed loops told from open ones, and what keeps one saturated row from slowing the others? |
| | [kills](kills.md) | What makes transactions late when a gateway or a primary dies at the peak? |
| | [real-time](real-time.md) | Should short work run in Linux's real-time class? |
| | [portions](portions.md) | Do exports delay checkouts by how long their backends run at a stretch? |
| | [real-shape](real-shape.md) | What makes transactions late with all the data, four exports and both kills? |
| | [chores](chores.md) | How can work that no client waits for give way? |
| | [any-crowd](any-crowd.md) | Why does admission no longer guess the kind of load, and how fast may it refuse? |
| | [listed-keys](listed-keys.md) | How do statements that lock the same rows on several shards stop deadlocking? |
| | [prepared-shares](prepared-shares.md) | How many prepared transactions may one home leave on a shard? |
| | [refusals](refusals.md) | When do refusals begin, and why did 10,000 sessions cost so much? |
| | [large-rows](large-rows.md) | How do rows of many megabytes pass a shard node within a bound? |
| | [memory](memory.md) | How do 20,000 result buffers fit one budget? |
| SQL | [planner](planner.md) | How is nearly any statement run without a second SQL engine? |
| | [typed-plans](typed-plans.md) | How does the planner tell the executor what to do? |
| | [merging-and-final-steps](merging-and-final-steps.md) | Which last steps does the gateway do, and which does PostgreSQL? |
| | [locked-joins](locked-joins.md) | How are the rows of a join locked when they lie on several shards? |
| | [everyday-sql](everyday-sql.md) | How are ids widened under a key across shards, and `lastval` answered? What do job queues still lack? |
| | [key-values](key-values.md) | Which types, functions and partitions can a global key have? |
| | [extensions](extensions.md) | How is an untrusted extension installed, and where may its code run? |
| | [recursion](recursion.md) | How does a recursive query get only the rows that it reaches? |
| | [joins](joins.md) | How do rows of any number reach the shards that need them? |
| | [moving-rows](moving-rows.md) | What bounds exports, COPY and logins? |
| | [statements-of-several-steps](statements-of-several-steps.md) | How do a statement's steps agree on snapshot and locks? |
| | [superuser-leaves](superuser-leaves.md) | How is a user's code kept from the superuser's rights, and from other roles'? |
| | [refresh-as-owner](refresh-as-owner.md) | With whose rights is a materialized view refreshed? |
| | [stored-code](stored-code.md) | How do functions get one time, and stay on one shard? |
| | [classes](classes.md) | How does the analysis of SQL and stored code fail closed? |
| | [exact-rewrites](exact-rewrites.md) | How does a rewritten statement keep its rights, side effects and locks? |
| | [shard-key-hash](shard-key-hash.md) | How do all spellings of a key reach one shard? |
| Schema | [catalog](catalog.md) | How does a gateway keep a whole, current copy of the schema? |
| | [change-feed](change-feed.md) | Where does the change feed come from? |
| | [waking-readers](waking-readers.md) | How soon can a listener or the feed hear of a commit, and what does a session's lock cost? |
| | [ordered-locks](ordered-locks.md) | How can rows be locked in order without a trip for each? |
| | [queue-claims](queue-claims.md) | Why did a queue's claim take thirty times as long as in PostgreSQL? |
| | [new-texts](new-texts.md) | What does a statement cost whose text is new? |
| | [moving-in](moving-in.md) | How are another server's changes replayed across shards? |
| | [relocation](relocation.md) | How does a row with triggers and children change shards? |
| | [twins](twins.md) | How does a table change its placement while it is in use? |
| | [index-copies](index-copies.md) | How does a move get the same indexes, keys and rows as the table has? |
| | [global-keys](global-keys.md) | How is a unique key enforced without the shard key, and what comes next? |
| | [one-write](one-write.md) | How do writes in `WITH` share tables across shards? |
| | [posts](posts.md) | What does an audit trigger cost for many rows? |
| | [statement-triggers](statement-triggers.md) | How does a statement's trigger act once? |
| | [what-a-write-sets-off](what-a-write-sets-off.md) | Who knows what follows a write, and how few round trips does that take? |
| | [calling-back](calling-back.md) | How do triggers and functions use other shards? |
| | [crossing-keys](crossing-keys.md) | How is a foreign key enforced when its rows are on other shards? |
| | [ddl-costs](ddl-costs.md) | How does a DDL statement come to cost only what it touches? |
| | [slow-paths](slow-paths.md) | Where did the time of DDL, of distributing a table and of `pgbench -i` go? |
| | [sequences](sequences.md) | How do serial values stay in order across shards, in triggers too? |
| | [upgrades](upgrades.md) | How does a new release change the catalog under prepared transactions? |
| | [ddl-locks](ddl-locks.md) | How does DDL wait for a table without aborting its users? |
| | [commands](commands.md) | How does the gateway know what a migration did to a table's rows? |
| | [backups](backups.md) | How does placement get into `pg_dump`'s output? |
| | [archive](archive.md) | How are separate logs cut at one moment, and restored? |
| | [restore](restore.md) | How do many machines come from an archive, and how does that keep up with many shards? |
| Clients | [sessions](sessions.md) | How are pipelines queued, and idle sessions kept small? |
| | [transaction-ids](transaction-ids.md) | Which transactions use up an id, and how does an id stay secret and stopped? |
| | [outcome-packs](outcome-packs.md) | How does a day of outcomes fit, and expire? |
| | [applications](applications.md) | What did other people's ORMs and job queues need? |
| Measuring | [benchmark](benchmark.md) | How was the ticket sale made measurable? |
| | [roofline](roofline.md) | How far is the main job from its floor, and what did each change gain? |
| | [main-job-figures](main-job-figures.md) | What rate holds the p99 for minutes, against 55ffa9f? |
| | [beside-citus](beside-citus.md) | How does 0496809a compare with Citus 13.6 and with earlier builds, run by run? |
| | [earlier-figures](earlier-figures.md) | How fast were 0.2.0 and the builds up to 93b3aaab, beside Citus and each other? |
| | [variant-figures](variant-figures.md) | How fast was a build with the speed work that is kept as patches? |
| | [tail](tail.md) | What makes the main job's p99, and which ways of scheduling lost? |
| | [background-work](background-work.md) | Which background work delays the peak, and why do low weights not help? |
| | [first-core-figures](first-core-figures.md) | How did 0.1.0 compare with Citus? |
| | [baseline](baseline.md) | What did the first working version do? |
| | [contention-388c4e5](contention-388c4e5.md) | What did the first release do under contention and overload? |
| | [gaps](gaps.md) | Which SQL outside the main job was slow, and which still is? |
| | [many-machines](many-machines.md) | What showed only on separate machines? |
| | [full-size](full-size.md) | What bounds Pellbrook's run on separate machines? |
| | [where-the-time-goes](where-the-time-goes.md) | Where does the time go at full size, and how far is the limit? |
| | [time-at-full-size](time-at-full-size.md) | Where does it go today, beside 4b03981b on the same machines? |
| | [far-machines](far-machines.md) | What does each lever gain at full size, and why do processors idle there? |
| | [limits](limits.md) | Does the whole cluster stay usable under overload, faults and migrations? |
| | [growth](growth.md) | What grows as gateways × shards, or as shards × shards? |
| | [observing](observing.md) | How is every statement timed at almost no cost? |
| | [compared-copies](compared-copies.md) | What keeps a reference table's copies equal when the planner is wrong? |
| | [exact-values](exact-values.md) | How does a value stay the same between shards? |
| | [cost-of-level-9](cost-of-level-9.md) | What did the fixes of level 9 cost the main job? |
| Checking | [checker](checker.md) | How is a recorded history judged? |
| | [promises](promises.md) | What did clients that share no code with Sluice find? |
| | [restored-tests](restored-tests.md) | Which tests and promises had been weakened, and which are back? |
| | [audited-claims](audited-claims.md) | How is the planner held to what it claims of a statement? |
| | [last-check](last-check.md) | Do the promises hold on the last commit? |
| | [regression-tests](regression-tests.md) | What do PostgreSQL's own tests find? |
| | [excuses](excuses.md) | How were lost locks and the queries inside functions made right, without slowing keyed statements? |
| | [simulation](simulation.md) | What does a simulation of the real state machines find? |
| | [second-look](second-look.md) | What did a fresh check of the SQL layer find? |
| | [million](million.md) | What did a million statements with rights, triggers and waits find? |
| | [conversions](conversions.md) | How do `now` and object ids stay right where no statement shows their type? |
| | [correctness](correctness.md) | What did new testers find in caab299, and what did the fixes cost? |
| | [ci](ci.md) | How does CI fit 15 minutes on two cores? |
| | [manual](manual.md) | What belongs in the manual, and how are its examples checked? |

Each bug that a tester found has a file in [bugs](bugs). Designs that were built and lost are kept as [patches](variants/README.md). The [leaderless oracle](oracle) is a program of its own, and so is the [comparison of other SQL](gaps) with Citus and PostgreSQL.
