# haproxy cut a stopping gateway's transactions

Found by a model testing drivers behind the manual's haproxy file.

## How it showed

Open transactions broke 3 s after SIGTERM, whatever `--drain-timeout` was.

## Cause

A draining gateway's `/readyz` failed like a frozen one's, and the file has haproxy close the sessions of a server that is down.

## Fix

It answers 404, which haproxy with `disable-on-404` takes as "no new clients". To any other checker that is a failure, as before.

## Cost

One more line in haproxy's file. The script that showed the bug has its own copy of that file, and needs the line too.

## Test

`TestHAProxyLetsAGatewayDrain` in `test/bench`.
