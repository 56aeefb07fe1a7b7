# How a value stays the same between shards

## The problem

Gathers, calls, posts, transition tables, moved rows, changes of placement and the import all print a value and read it back. Sluice kept a list of the types known to lose something that way, and a tester had found each entry. So any other type failed silently: `seg` lost its seventh digit in [stored rows](bugs/placing-changes-stored-values.md), and PostGIS's [boxes](bugs/box-is-rounded-between-shards.md) their last.

## Options

| Option | Verdict |
| --- | --- |
| Add the next type to that list | It fails open again with the next extension. |
| The binary format | `seg` and `box2d` have none, and that of `xml` loses what its text does. Every receiver reads text, also inside rows and arrays. |
| The stored bytes | They hold OIDs that differ among shards. Stored code passes values with its user's rights, so a user could forge them. |
| Read every value back | Ordinary types would pay for it. |
| Compare the value with what is read back by `=` | Many types have no equality, or one that overlooks a difference. |
| Compare whole rows' bytes | It runs domains' checks, and a NaN's sign or a geometry's cached box would be false alarms. |
| **List the exact types, and read back the bytes of any other base type** | Chosen. |

## What was built

`Catalog.Exactly` walks a type through domains, arrays, rows, ranges and multiranges, and gives each base type one of three passages.

| Passage | Types | Work |
| --- | --- | --- |
| As printed | PostgreSQL's own but two, enums, and `catalog.ExactTypes` | None. The SQL is unchanged. |
| Respelled | `xml`, `tsquery`, `box2d`, `box3d`, `seg` | The sender writes another text, which the type's input function reads exactly. The last two do not always have one, so theirs is read back too. |
| Read back | Every other type of an extension | `sluice.read_back` compares the bytes, and raises 0A000 if they differ. |

The list goes by name, since only an extension can make a base type. `cube`, `ltxtquery` and `query_int` are on it although their bytes can change, since no function or operator shows that. A type with bytes that mean nothing would be refused wrongly, which is the safe side.

The import gets its changes from logical decoding, and so cannot respell. It looks for such values on the leading side, at its start and with each comparison, and lists their columns as obstacles that can be accepted. A value that is written between a switch's comparison and its fence is not looked at, since that would take a scan while writes are stopped.

## Wrong guesses

- Reading `box2d` back seemed enough. But most computed boxes would be refused, and its 65 bytes include fields that nothing sets.
- Refusing a `seg` of seven digits seemed enough too. But a table with one could then not even be joined with a distributed table.
- The old code passed over ranges. One of `tsquery` was regrouped.

## Cost

The SQL for an exact type is as it was. An `INSERT ... SELECT` that takes `seg` values to other shards was timed on four shards and three busy processors, as the median of three runs: 50,000 rows took 544 ms, against 158 ms before. One row took 6.3 ms against 4.4, which is within that machine's noise. An import scans each such column at its start and with each comparison.
