"""Pays before and after a change of the table, and prints the id that it noted for the second payment."""

import asyncio
import sys

import asyncpg


async def main() -> None:
    conn = await asyncpg.connect(sys.argv[1])
    pay = "INSERT INTO payments (k) VALUES ($1) RETURNING *"
    await conn.fetchrow(pay, 1)
    await conn.execute("ALTER TABLE payments ADD COLUMN by_asyncpg int")
    noted = getattr(conn.get_settings(), "sluice.transaction_id")
    await conn.fetchrow(pay, 7)
    print(noted)
    await conn.close()


asyncio.run(main())
