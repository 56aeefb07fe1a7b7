# How to allow extensions that PostgreSQL does not trust?

## The problem

No client is a superuser, so pgvector and PostGIS could not be created. Marking them as trusted did not help: each compiled function had to be in the table of classes, and an unknown one behind an operator kept every table from being distributed.

## Installing

| Option | Outcome |
| --- | --- |
| A copy of the control file with `trusted = true` | It would cover `DO` blocks too, but `extension_control_path` is new in PostgreSQL 18, and Sluice changes no installation. |
| Make the client's role a superuser for the statement | Anything else on that backend would have the right too. |
| **A privileged function that builds the command from its parts** | Built. It ends as a trusted extension does: the objects are the superuser's, and the extension is the caller's, who can drop it. |

The list of allowed names is a setting in the configuration file, and is read from `pg_file_settings`, since any session can `SET` a custom name. Each shard checks its own list, so the error names a shard that was forgotten.

A member that lacks an allowed extension refuses to start. With only a warning it could be elected, and would then fail every query on those tables. The check asks `initdb --show` for the directory, since not every package has `pg_config`.

## Where compiled code may run

| The function declares | Class | Why |
| --- | --- | --- |
| `IMMUTABLE` | Anywhere | PostgreSQL itself stores such results in indexes. |
| `STABLE` | Refused beside distributed tables | It may read any table through SPI. `ST_EstimatedExtent` is one, and would answer for one shard. |
| `VOLATILE` | The same | Running it on shard 0 would give `pgstattuple` or `pg_stat_statements` of one shard, which is a wrong answer. |

My first guess was that this would refuse little. In pgvector 0.8.1 it refuses nothing that SQL can call. But PostGIS 3.3 and 3.6 leave most functions that take `internal` volatile, by not saying otherwise: index support, estimators, and the steps of `ST_Collect` and `ST_MakeLine`. Estimators are attached to operators, so the old rule refused the whole extension. Such functions can only be called by PostgreSQL, and now count only as steps of an aggregate. Ten of PostGIS's are listed by name. The list now goes by extension and name, since a stranger's function could have the name of a listed one.

**Immutable is not quite true of `ST_Transform`,** which reads `spatial_ref_sys` wherever it runs. As a plain table that would be emptied on a new shard, and a row added later would reach only shard 0. So a table that the script has filled becomes a reference table.

`geometry_columns` has rules that do nothing. They were an obstacle to distributing any table, and no longer count on an extension's view.

## What was run

`TestVectorsAndMapsThroughAFailoverASplitAndARestore` compares 14 queries with PostgreSQL 18, and checks that nearest neighbours use their `hnsw` and GiST indexes. It takes 400 MB from conda-forge, and is in the deep tier. The gate has `TestAllowedExtensions`, with modules that every PostgreSQL has.

## Open

`sluice import` refuses a database with an extension's table, and so one with PostGIS. Each shard runs the script by itself, so one that stores random values or the time [is refused](bugs/extension-splits-reference-copies.md).
