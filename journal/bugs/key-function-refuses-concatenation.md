# A global key's function cannot concatenate

Found by a model that tried everyday indexes.

**How it showed.** A unique index without the shard key got 0A000 if a user's function in it had `||`, `concat` or a cast to `text`.

**Cause.** A key's value must be the same under all settings. Those three print their arguments, and a date or a float prints by settings. The check did not look at types.

**Fix.** They pass if no value in the function, or in those that it calls, can be other than a string, an integer, a `numeric`, a `boolean` or a `uuid` (`catalog/keytext.go`). Arguments, results and named types show that, together with a list of built-in functions and operators. `format` is not on it, since `%I` goes by `quote_all_identifiers`.

**Cost.** A look at each such function when the catalog is derived.

**Test.** `global_key_values.sql`, which also has the forms that stay refused.
