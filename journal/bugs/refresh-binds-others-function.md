# REFRESH bound another role's later overload

Found by a model testing rights.

## How it showed

After `CREATE FUNCTION concat(int)`, a view that used the built-in ran the new function as its owner.

## Cause

The printed definition was run as new text under the session's search path.

## Fix

It goes through `scope.KeepBindings`, as views and defaults do. What no qualifying can keep gets PostgreSQL's own REFRESH on shard 0, or is refused.

A [second fix](../variants/bindings-in-the-planner.patch) of this bug and its five siblings was written independently. It had the planner print the view's query, and judged by the catalog alone whether code could change the role. Its tests all passed on the fix that was kept, which also covers defaults, so it was dropped. Four of its tests stayed, in `test/schema/bindings_test.go`: they read through a view as a role without rights on its tables, and refresh a view that another gateway has replaced.

## Cost

Refused across shards: a view with an implied `=` that is overloaded, or with a polymorphic or variadic function that has a rival in its own schema.

## Test

`TestRefreshKeepsItsFunctions` in `test/schema`.
