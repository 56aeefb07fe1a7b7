# A range type's function left a setting for another session

Found by a model testing rights.

## How it showed

A `subtype_diff` function called `set_config` during an insert into a GiST index. A later session of the same role had the value.

## Cause

No plan counted that function, so the insert passed for one that leaves nothing on its backend.

## Fix

Listing the further places would miss the next: statistics and index predicates were seen too. All of them take only immutable functions. So while any immutable function may change a setting, no statement counts as leaving nothing.

## Cost

In such a database every statement is treated as one that runs code. The session does not take the value over.

## Test

`TestAnImmutableFunctionLeavesNoSettingToOthers` in `test/session`.
