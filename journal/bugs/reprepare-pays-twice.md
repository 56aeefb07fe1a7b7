# The retry loop paid twice after a column was added

Found by a model following the manual as a new team would.

## How it showed

JDBC and asyncpg met "cached plan must not change result type", and silently prepared and sent the `INSERT` again. The gateway died after the commit. The noted id read `aborted`, and the application paid again.

## Cause

The refused try used up the id, and the resent statement committed under the next.

## Fix

Three rules were weighed.

| Rule | Fault |
| --- | --- |
| The refusal uses up no id. | A pipeline's next transaction, predicted as N+1, commits as N. |
| The resent statement goes back to N. | pgx reports the error. Its application notes N+1, and sends the very same messages. |
| The resent statement commits under both (chosen). | N reads `committed` for an application that saw the error and then repeated the request itself. That request has committed. |

A statement counts as resent if it is outside a block, in the next transaction that uses an id, and [that whole transaction](other-payment-commits-refused-id.md) has the same texts and values. The home then writes an outcome row for N too, with a number that no attempt has. A lookup that has fenced N stops the commit.

## Cost

One more outcome row for such a statement, and a flag in the Request.

## Test

`TestTheNotedIDCoversAResentStatement` in `test/session`, and `TestDriversThatResendKeepTheirID` with JDBC and asyncpg. `TestFiveDriversPayExactlyOnce` runs the whole loop with five drivers over TLS, while columns are added, deadlines pass and gateways are killed. With the second outcome row switched off, it shows JDBC and asyncpg paying twice.
