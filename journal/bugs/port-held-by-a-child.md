# A closed listener's port stayed taken

**How it showed.** A test closed a member and opened it again in the same process. Once, that failed with `address already in use`.

**The cause,** by reading: other tests of that process start PostgreSQL all the time. Between its `fork` and its `exec` a child holds a copy of every descriptor, and on a busy machine it can wait long for a core. The port is the test's alone, so nothing else could have taken it.

**The fix.** `socket.CloseListener` shuts the socket down first, which ends the listening for all copies. `TestAnAddressIsFreeWhileACopyOfItsListenerIsOpen` holds such a copy.
