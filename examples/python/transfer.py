"""Moves money between two accounts exactly once, whatever fails.

    python3 transfer.py DSN FROM TO AMOUNT
"""

import random
import sys
import time
from collections.abc import Callable

import psycopg
from psycopg.rows import TupleRow

Connection = psycopg.Connection[TupleRow]

MAX_TRIES = 30


def pause(attempt: int) -> None:
    time.sleep(random.uniform(0, attempt * attempt * 0.005))


class Client:
    def __init__(self, dsn: str) -> None:
        self.dsn = dsn
        self.conn: Connection | None = None

    def connect(self) -> Connection:
        """Returns a live connection. With several hosts in the DSN, any gateway will do."""
        if self.conn is None or self.conn.closed:
            conn = psycopg.connect(self.dsn, autocommit=True)
            # The first answer brings the id. This one does so through a pooler too, whatever its greeting said.
            conn.execute("START TRANSACTION; ROLLBACK")
            self.conn = conn
        return self.conn

    def transact(self, work: Callable[[Connection], None]) -> str:
        """Runs work until it has committed once, and returns the transaction's id."""
        for attempt in range(MAX_TRIES):
            pause(attempt)
            try:
                conn = self.connect()
            except psycopg.OperationalError:
                continue
            # The id is known before anything is sent, so no failure can hide it.
            txid = str(conn.info.parameter_status("sluice.transaction_id"))
            try:
                with conn.transaction():
                    work(conn)
                return txid
            except psycopg.Error as error:
                if error.sqlstate in ("40001", "53300"):  # nothing was committed
                    continue
                if error.sqlstate != "08007" and not conn.closed:
                    raise
                if self.committed(txid):
                    return txid
            except BaseException:  # such as a deadline
                conn.close()  # the id may be unused, and must not pass to the next request
                raise
        raise RuntimeError(f"gave up after {MAX_TRIES} tries")

    def committed(self, txid: str) -> bool:
        """Asks what became of a transaction. Once the answer is no, it can never commit."""
        for attempt in range(MAX_TRIES):
            pause(attempt)
            try:
                row = self.connect().execute("SELECT sluice.transaction_outcome(%s)", [txid]).fetchone()
            except psycopg.OperationalError:
                continue
            if row == ("expired",):
                break
            return row == ("committed",)
        raise RuntimeError(f"the outcome of transaction {txid} is unknown")


def main() -> None:
    source, target, amount = map(int, sys.argv[2:])

    def transfer(conn: Connection) -> None:
        conn.execute("UPDATE accounts SET balance = balance - %s WHERE id = %s", [amount, source])
        conn.execute("UPDATE accounts SET balance = balance + %s WHERE id = %s", [amount, target])

    print("committed", Client(sys.argv[1]).transact(transfer))


if __name__ == "__main__":
    main()
