import asyncio
import sys

import asyncpg


async def main() -> None:
    conn = await asyncpg.connect(sys.argv[1])
    insert = "insert into items (k, v) values ($1, $2)"
    await conn.executemany(insert, [(k, f"v{k}") for k in range(1, 700)])
    assert await conn.fetchval(insert + " returning k", 700, "v700") == 700
    await conn.copy_records_to_table("items", columns=["k", "v"], records=[(k, f"v{k}") for k in range(701, 1001)])
    assert await conn.fetchval("select k from items order by k desc") == 1000
    assert len(await conn.fetch("select * from items where k = any($1::bigint[])", [1, 2, 3, 5000])) == 3
    assert await conn.fetchval("show transaction_isolation") == "repeatable read"

    # The driver looks this type up unasked, which must leave the noted id to the update.
    noted = getattr(conn.get_settings(), "sluice.transaction_id")
    await conn.execute("update items set v = v where k = 1 and $1::int4multirange[] is null", None)
    assert await conn.fetchval("select sluice.transaction_outcome($1)", noted) == "committed"

    async with conn.transaction(isolation="read_committed"):
        assert [r["k"] async for r in conn.cursor("select k from items order by k", prefetch=77)] == list(range(1, 1001))
        cursor = await conn.cursor("select k from items order by k")
        await cursor.forward(10)
        assert (await cursor.fetchrow())["k"] == 11
        try:
            async with conn.transaction():
                await conn.execute(insert, 1, "again")
            raise AssertionError("no error for a duplicate key")
        except asyncpg.UniqueViolationError:
            pass

    try:
        await conn.execute("select pg_sleep(100)", timeout=0.2)  # sends a cancel request
        raise AssertionError("no timeout")
    except asyncio.TimeoutError:
        assert await conn.fetchval("select 1") == 1
    await conn.close()

    async with asyncpg.create_pool(sys.argv[1], min_size=1, max_size=1) as pool:  # which resets each session that it takes back
        await pool.execute("set work_mem = '9MB'")
        assert await pool.fetchval("show work_mem") != "9MB"


asyncio.run(main())
