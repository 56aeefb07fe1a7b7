# A call misread three kinds of variable

Found by a model testing the fixes to stored code.

**How it showed.** `bucketSize` in a select list and `bucketsize` in `GROUP BY` gave 42803. A trigger that logged `OLD.qty` got 23514 from a domain's `NOT VALID` check. A variable named `key` beside `jsonb_each_text` gave rows of NULLs, where PostgreSQL gives 42702.

**Cause.** Variables were numbered by their text. A parameter was declared with its domain, whose input checks it. The columns of built-in functions were not known.

**Fix.** All spellings of a variable are one parameter, be it by case, position or label. A domain whose check may reject a stored value travels as its base type. The binder knows the columns of the functions that take JSON apart.

**Test.** `test/sql/testdata/calling_types.sql`.

**Cost and what is left.** An alias is still a parameter of its own. Beside another built-in function with named columns, the variable still wins.
