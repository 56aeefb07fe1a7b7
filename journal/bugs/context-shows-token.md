# A function's context showed the node's token

Found by a model testing roles and rights.

**How it showed.** A role gave its own table statistics on an expression, whose function set `log_parameter_max_length_on_error` to -1. It then read another's view across shards, through a function that returned `PG_CONTEXT`. That listed the statement's parameters: gathered rows, and the token that opens every privileged function.

**Cause.** The gateway refused that setting wherever its proofs saw it. The planner also runs the constant calls in a table's statistics, indexes, partition key and checks, which no proof of a query sees.

**Options.**

- Mend the proofs. The next way to run unseen code would open the hole again.
- Set it back to 0 just before each Bind. PostgreSQL looks at the setting after it has read the parameters, and reading one runs its domain's check, which can plan a query on such a table.
- Give the token a type that prints as nothing. Gathered rows would still show.
- Let the last parameter set it back. Nothing runs between that and PostgreSQL's look at it. We chose this.

**Fix.** The node adds a NULL of the domain `sluice.hush`, whose check sets the setting to 0, to each Bind that has the token or gathered rows. So do its own statements that take the token and may run users' code. The outcome row runs none, and its errors lose their context. A shard has the domain once its catalog has been upgraded.

**Cost.** One call of a small function in such a Bind. Keyed statements and commits get no parameter. A `count(DISTINCT)` of ten rows took 958 µs before and 1,040 after, and a keyed read 387 and 384 (medians of 1,500). The machine was busy, and later runs differed far more than that, both ways.

**Test.** `TestCodeReadsNoParametersInItsContext` in `test/calls`.
