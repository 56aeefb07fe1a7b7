# Cancel requests were lost behind haproxy

Found by a model testing drivers behind the manual's haproxy file.

## How it showed

A gateway was restarted, and its clients moved to the other. Once it was back, their cancel requests went to it, and nothing happened.

## Cause

A gateway dropped a request whose pid it did not know. The manual counted on `balance source`, which holds only while the set of gateways stays the same.

## Fix

A pid outside the gateway's own range is passed to all gateways with its secret, on the way that `pg_cancel_backend` takes. Anybody can send such a request, so only four are under way at once, and each is given up after 5 s.

## Cost

A question to all gateways for each such request. It needs shard 0.

## Test

`TestACancelRequestReachesAnotherGatewaysSession` in `test/session`.
