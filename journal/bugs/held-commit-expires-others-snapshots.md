# Held commit expires others snapshots

**This bug is open.** A model found it, testing the release 0.6.0.

**How it shows.** A shard commits over about 1,500 times a second, and a `READ COMMITTED` write of several steps holds one commit back for a second. Transactions that begin meanwhile get "snapshot has expired".

**Cause.** A snapshot must list every commit that overtook the late one, and PostgreSQL imports only so many.

**Fix.** None yet. The proposal: let the gate lapse, or hold the others too, before that many have passed.

**Test.** None yet, since it takes load or a race.
