# Sound statements got ordinary errors as calls

Found by a model testing stored code across shards.

**How it showed.** Two statements in one `EXECUTE` got 42601, and a variable of the type `isbn13` 42883. `WHEN OTHERS` took these for its own. A column that had the name of its trigger's function, or of a label, got 42702. A variable of the type `regclass` got 0A000 on all shards but 0.

**Cause.** The gateway planned one statement. `sluice.pack` learned the variables' types from their binary form, which some types lack. The binder took a label alone for a variable.

**Fix.** The statements run one after another, and the last answers. Without a binary form the types come from the errors for a record that does not fit. Labels are kept apart from variables.

**Test.** `test/sql/testdata/calling_types.sql`.

**Cost and what is left.** Packing a call's values takes a subtransaction. `RETURN QUERY EXECUTE` of several statements gets 0A000.
