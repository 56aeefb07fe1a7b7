# Code on several shards lost its calls' writes

`SELECT f(k) FROM t` started on all shards at once, and each ran until its first call. That could be inside an exception block of `f`. The calls of the first shard then ran on those waiting backends, within their blocks. When a handler there caught an error, it rolled those writes back too, and the statement committed without them.

No handler was needed for a second form. A deferred trigger read its own row, called, and then wrote that row. Other shards' calls had changed it in between, so one session alone lost an update.

Row triggers were safe, since their cue stops a shard before any code. The tests had called functions with handlers from one shard only.

Now each function that may call begins with `sluice.await_turn`, and a cue never stops a shard in the middle of a user's function. Running the shards one after another would not do: a later one's scan would see what earlier calls wrote. `calling_turns.sql` has both forms.
