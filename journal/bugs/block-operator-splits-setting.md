# A block's passing operator changed a setting on one shard

Found by a model testing what the journal admits.

## How it showed

A `DO` block made an operator whose function set a tenant, used it in a check, and dropped both. The next query saw two tenants.

## Cause

Code that a block makes and drops is in no catalog, so it is followed by its text. That followed only calls by name.

## Fix

The functions of the block's operators, casts, aggregates and domains count as called, and so does a new body of a function that those already use. `row.name` counts as a call of `name`. Such a block gets 0A000. It would have been refused too if it had kept the operator.

## Cost

None for blocks that worked.

## Test

Four cases in `TestABlockLeavesNoSettingByAFunctionThatIsGone`, in `test/schema`. At first they passed without the fix: the test asked for the setting inside an aggregate, which one shard computed for all rows. It now groups by it.
