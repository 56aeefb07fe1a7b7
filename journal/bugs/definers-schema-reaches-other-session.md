# One session's call fixed another's types and collations

Found by a model following up a reading of the code.

**How it showed.** Two tenants' `SECURITY DEFINER` functions called a shared one, whose variable's type is found through `"$user"`. The second stored 10 for 9.99. The same happened to a variable's collation under two `SET search_path` clauses.

**Cause.** A backend compiles a function once. The catalog followed only clauses for the search path, and looked only at types.

**Fix.** It also follows changes of role, unless the callee fixes a path without `"$user"`. Any declared collation without a schema counts, but for `"C"`, `"POSIX"` and `"default"`.

**Cost.** A statement that may run such a function gives its backend up afterwards. That takes a type name in two schemas, or such a collation.

**Test.** `TestAnOwnersSchemaAndACollationReachNoOtherSession` in `test/calls`.
