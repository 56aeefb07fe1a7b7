# `sluice up --proxies` started no gateway

**Found by** a model testing rights.

**How it showed.** Each gateway got `--proxies=[127.0.0.2/32]` and exited. The value was remembered, so a plain `up` failed too.

**Cause.** `up` passes its flags on as they print, and a list of networks prints in brackets.

**Fix.** It takes the brackets off. Giving the flag once more replaces a remembered value.

**Test.** `TestUpPassesOnAListOfNetworks` in `test/cli`.
