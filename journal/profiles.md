# Who may share a backend

Sessions take turns on a shard's backends. The first release cleaned a backend after any transaction that had run stored code, with seven statements. Probes then found one session's state in another's answers:

| What stayed behind | What the next session got |
| --- | --- |
| A plan with an `IMMUTABLE` function of a custom setting folded into it | Another tenant's rows, through row security |
| A PL/pgSQL function, compiled with one search path's types | 4 for 4.35 |
| The random seed | The same "random" numbers |
| `pg_trgm`'s threshold, set by a function that passed for a read | Other matches |
| The fact that a temporary table had been used | A refusal to set `temp_buffers` |

No statement clears the seed, compiled functions, the names of custom settings or the lock on `temp_buffers`, not even `DISCARD ALL`. So a longer list of cleaning statements was no answer. A backend now has a history (`shard/pool/history.go`), and a demand that the history does not allow gets another backend.

## Three designs

1. **Clean**, as before. Wrong.
2. **One profile for life**: a role, a schema version and all settings, with a few values that may change in place. Code that is not proved traceless makes the backend private. This is the simplest to trust ([patch](variants/one-profile-for-life.patch)).
3. **Bind only what has been compiled.** Private as in 2. Otherwise settings change in place, with `DISCARD PLANS` once stored code has run. That is chosen.

The figures are processor time of the shard node and its PostgreSQL, in µs a transaction. Four `pgbench` clients drew one of 200 tenants for each transaction, on one shard with 32 backends. There were two rounds of 1,000 transactions each, on a very busy machine, so only factors of two mean anything. The last column is from a later run, in which the first design took 120 to 540 for the reads and 680 to 1,540 for the others.

| Each transaction sets | and then runs | 1. Clean | 2. One profile | 3, first form | 3, final |
| --- | --- | --- | --- | --- | --- |
| `ROLE` | a read | 340, 260 | 11,960, 14,320 | 550, 440 | 260, 300 |
| `search_path` | a read | 370, 220 | 12,400, 9,850 | 440, 490 | 230, 340 |
| a custom setting | a read | 240, 220 | 680, 250 | 430, 510 | 260, 250 |
| nothing | a trigger | 1,550, 1,200 | 870, 1,000 | 640, 810 | 420, 620 |
| a custom setting | a trigger | 1,700, 1,140 | 1,210, 1,140 | 1,370, 1,840 | 640, 680 |
| `search_path` | a trigger | 1,420, 1,760 | 16,330, 13,010 | 14,750, 12,220 | 900, 1,370 |
| nothing | a function that calls `set_config` | 1,290, 1,030 | 2,070, 1,960 | 2,180, 1,840 | 1,750, 1,600 |

Design 2 starts a backend for most transactions as soon as there are more tenants than backends, which costs 40 times the work. A role or a schema for each tenant is too common for that.

The first form of design 3 let a backend change its settings until it had run stored code. We guessed that this would be enough. It is not: such applications have triggers too. So we asked what outlasts `DISCARD PLANS`. For traceless code it is only the declarations of PL/pgSQL functions, and these differ between paths only if they hold a name that several schemas have. `sluice.declared_schemas()` looks for one, once for each schema version. If there is none, backends move freely. If there is, they are bound to a path and role, at the price in the table.

That left a gap: if a declared type is unique but out of a session's reach, PostgreSQL fails the call, and a backend that had compiled the function ran it. So the same query lists the schemas that declarations need. The pool presumes that a new path and role reach them, asks once when it first lends such a backend, and remembers the answer. Asking before lending would have started a backend for each new tenant.

## What a history must also cover

- **A path that changes inside a transaction**, which by then has its backend. If others have compiled code there and the schema is not portable, the transaction restarts, and its session's next demand gets a backend without code. Refusing every such change was the alternative, but most are harmless.
- **DDL** asks for a backend without others' code, since `ALTER TABLE` and then a call would meet the old types. If the transaction has written before its DDL, it already has its backend. Restarting it would give migrations a 40001 that their tools do not retry. Instead it rewrites the PL/pgSQL functions' rows in `pg_proc` unchanged, since PostgreSQL compiles a function again when its row is new.
- **`currval`.** `DISCARD SEQUENCES` goes before the first statement that draws or recalls, when another session drew last. It rides in the same pipeline. That was not enough: a session that drew on one backend and then on another could get the older value from the first. So only the backend of its latest draw keeps its values.
- **A function that is declared `IMMUTABLE` and reads a table**, the clock or a random number. PostgreSQL folds its result into plans, where a new session found the value from before an `UPDATE`. A statement that may call one drops the backend's plans first. Making such backends private would cost a new backend for most calls.
- **A private backend is still reset** after each transaction that may have left something. That is not for other sessions. Without it an advisory lock would outlive its use, and an answer would depend on whether the pool had needed the room.
- **Changes inside a transaction are local**, so the backend is back at known settings however the transaction ends. That saved the reset that used to follow them.
- **The queue.** A freed backend goes to the first demand that it suits, not the head. Otherwise two roles in one full queue replace a backend at every turn. The head stops being passed after 30 ms. That was not enough once the core admitted no more demands than there are backends, since each then found one free backend, usually another role's. So a full pool waits 20 ms before it replaces one that was just used. With three login roles and 36 clients on eight backends, a shard started 740 to 1,040 backends in five seconds before, and 90 to 240 after. Transactions a second went from 500 and 580 to 1,100 and 5,400, against 3,300 to 5,100 with one role, on a busy machine.

## Roles

A session kept its role's name, so a new role of that name lent it its rights. The gateway now keeps OIDs, and reads the names from the catalog that it plans with. A shard refuses any other catalog version, and closes its backends when roles change.

`NOLOGIN` broke open sessions, since each new backend logs in. Logging in as the superuser and switching would let stored code switch back. Lifting the flag around each login needs three commits, and a crash between them would leave the role able to log in. So on the shards a role that ever had `LOGIN` keeps it, a table says that it is barred, and `pg_roles` is redefined to show that.

`REVOKE CONNECT ... FROM PUBLIC` succeeded and did nothing, since the grant was the superuser's. PUBLIC now has two grants: the default role's, which counts at login and can be revoked, and the superuser's, which lets backends start.

## Defaults

Each member had its own `--pg-setting timezone`, so two copies of one reference row could differ. We weighed refusing such settings, which breaks working clusters, and sending all of them with every request. Instead they stay out of PostgreSQL's configuration. A member lists them in one custom setting, a gateway reads one member's list, and its sessions start with those values, checked like any other.

`ALTER DATABASE ... SET` is kept out of PostgreSQL's catalog too, where the node's own connections would obey it. A plain `pg_dump` omits database settings, but not a schema's security label, so a label holds a copy.

A setting that names a dropped text search configuration cannot be given to a new backend at all. PostgreSQL fails only the statements that use it, so the backend gets a configuration whose parser raises that error. Listing those statements in the gateway would have missed functions and triggers.

## Plans for literals

The gateway turns literals into parameters, so that plans can be kept. After five runs with a common value, PostgreSQL then read a rare one with the common one's plan, 60 times slower.

The main job at 4,000 statements a second on four shards, three alternating rounds on a busy machine. The figure is the shards' processor time over the gateway's, which the choice does not affect and which moves with the machine's load:

| Statements with literals | Rounds | Mean |
| --- | --- | --- |
| always keep their plans ([patch](variants/literals-keep-plans.patch)) | 3.08, 3.26, 2.69 | 3.01 |
| are planned afresh after a slow run | 3.18, 3.22, 2.85 | 3.08 |
| are always planned afresh ([patch](variants/literals-always-planned.patch)) | 3.73, 3.52, 3.08 | 3.44 |

Always planning costs the shards 14%, though only one session in five sends literals. The middle way is within the noise. A run of over 2 ms buys one fresh plan for each 20 µs that it took, so time lost to bad plans stays a fraction of time spent planning. It counts the backend's processor time: on the clock, overload would make every statement look slow, and add planning just then.

A shard key can be as skewed as any column. The price of measuring is that a statement which has been quick so far can get one bad run.

That guard had four holes, three of them found by repeating other projects' reports.

| Hole | Now |
| --- | --- |
| It covered only constants that the gateway took out, and only a statement's first batch. An unnamed statement's rare value took 116 ms in place of 0.9, for good. | It covers every step of whatever the client has not prepared under a name. |
| A look-up by a unique key was exempt, though a plan made for a nearly empty table scans it until the next `ANALYZE`. | One run in 16 is timed, since timing is a system call. |
| A plan for all values locks every partition, so 19 of 30 reads of June waited for `CLUSTER` of January. No timing can help, as the first wait is the harm. | An unprepared statement that reaches a partitioned table is parsed and planned each time, as on PostgreSQL. A plain `INSERT` keeps its plan, which locks only the parent. Setting `plan_cache_mode` around it would save the parsing, but also changes the plans of the functions that it calls. |
| The cache was bounded by text, and 300 reports on 100 partitions left 458 MiB in a shard's backends. | See below. |

## The memory of kept plans

| Option | Judgement |
| --- | --- |
| Estimate from the number of partitions | Views, joins and policies multiply it in ways that only the planner knows. |
| Watch the process's resident size | It does not fall when plans are freed, so the limit either climbs or fires for ever. |
| Ask `pg_backend_memory_contexts` | Exact, but it walks every context. Chosen, after each eight new plans, and only if the process is larger than the limit. |

PostgreSQL makes a kept plan at a statement's first or sixth run, so the node knows when there may be new ones. Stored code's plans have the same names and survive `DEALLOCATE ALL`, so what is left after that is not counted. The check runs between transactions. Within one, the 512 statements are the only bound.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Shared backends

Sessions take turns on a shard's PostgreSQL backends. None sees what another has left, because a backend serves only sessions for which its past makes no difference:

| A backend that has run | serves |
| --- | --- |
| no stored code | any session of the same login role |
| functions or triggers | the same, until the schema changes. Its plans are dropped whenever the settings differ. |
| DDL, or code that may change a setting or keep other state | that session alone |

A function that is declared `IMMUTABLE` but reads a table or the clock makes each call drop its backend's plans. Declare it `STABLE`.

A backend also keeps the names of custom settings, so it serves only sessions that have set them all.

A PL/pgSQL function keeps the types that it declared at its first call. So if any function declares a variable by a name that several schemas have, as in `orders.total%TYPE` with a schema for each tenant, a backend that has run code serves only one `search_path` and role. The same holds for a path or role from which some declared type cannot be reached. A transaction that changes those after its first statement, and then runs code, may get 40001 once. To avoid both, declare a built-in type or name its schema, or give the function a `search_path` of its own.

Starting a backend takes about 10 ms. A shard does so for most transactions once it needs more kinds of backend than `--max-backends`, as with hundreds of login roles. Tenants that differ by `SET ROLE` or a setting share freely. `sluice_backends_started_total` shows the rate.

PostgreSQL plans a statement each time unless it is prepared under a name. Here such statements, as text or unnamed, share a plan while they stay quick. After a run that took over 2 ms of processor time, the next ones are planned for their own values. One that searches a partitioned table always is, and so locks only the partitions that it needs.

A backend keeps up to 512 statements, with 1 MiB of text and about 32 MiB of plans. Past any of those it drops them all.
