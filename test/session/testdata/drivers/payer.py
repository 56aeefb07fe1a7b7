"""A payer for TestFiveDriversPayExactlyOnce, whose file describes the commands.

    python3 payer.py psycopg|asyncpg DSN greeted|ungreeted
"""

import asyncio
import logging
import signal
import sys
from types import FrameType

import asyncpg
import psycopg

DSN = sys.argv[2]
GREETED = sys.argv[3] == "greeted"
ID = "sluice.transaction_id"


def on_alarm(_signal: int, _frame: FrameType | None) -> None:
    raise TimeoutError


class Psycopg:
    def __init__(self) -> None:
        self.conn = psycopg.connect(DSN, autocommit=True)
        if not GREETED:
            self.conn.execute("SELECT 1")  # the first id comes with the first answer

    def noted(self) -> str:
        return str(self.conn.info.parameter_status(ID))

    def pay(self, key: int, block: bool, seconds: int) -> None:
        insert = "INSERT INTO payments (k) VALUES (%s::int) RETURNING *"
        signal.signal(signal.SIGALRM, on_alarm)
        signal.alarm(seconds)
        try:
            self.conn.autocommit = not block
            self.conn.execute(insert, [key])
            if block:
                self.conn.execute(insert, [-key])
                self.conn.commit()
        finally:
            signal.alarm(0)

    def ask(self, txid: str) -> str:
        self.conn.autocommit = True
        return str(self.conn.execute("SELECT sluice.transaction_outcome(%s)", [txid]).fetchall()[0][0])

    def close(self) -> None:
        self.conn.close()


class Asyncpg:
    loop = asyncio.new_event_loop()

    def __init__(self) -> None:
        self.conn = self.loop.run_until_complete(asyncpg.connect(DSN))
        if not GREETED:
            self.loop.run_until_complete(self.conn.execute("SELECT 1"))

    def noted(self) -> str:
        return str(getattr(self.conn.get_settings(), ID))

    async def insert(self, key: int, block: bool) -> None:
        insert = "INSERT INTO payments (k) VALUES ($1) RETURNING *"
        if block:
            await self.conn.execute("BEGIN")
        await self.conn.fetchrow(insert, key)
        if block:
            await self.conn.fetchrow(insert, -key)
            await self.conn.execute("COMMIT")

    def pay(self, key: int, block: bool, seconds: int) -> None:
        self.loop.run_until_complete(asyncio.wait_for(self.insert(key, block), seconds))

    def ask(self, txid: str) -> str:
        return str(self.loop.run_until_complete(self.conn.fetchval("SELECT sluice.transaction_outcome($1)", txid)))

    def close(self) -> None:
        self.conn.terminate()


def main() -> None:
    logging.disable()  # asyncio would report each connection that is given up
    payer: Psycopg | Asyncpg | None = None
    for line in sys.stdin:
        verb, *args = line.split()
        noted, answer = "-", "ok"
        try:
            payer = payer or (Psycopg() if sys.argv[1] == "psycopg" else Asyncpg())
            noted = payer.noted()
            if verb == "ask":
                answer = payer.ask(args[0])
            else:
                payer.pay(int(args[0]), verb == "block", int(args[1]))
        except (OSError, asyncio.TimeoutError, psycopg.Error, asyncpg.PostgresError, asyncpg.InterfaceError) as error:
            answer = "deadline" if isinstance(error, (TimeoutError, asyncio.TimeoutError)) else getattr(error, "sqlstate", None) or "lost"
            if payer:
                payer.close()
            payer = None
        print(noted, answer, flush=True)


main()
