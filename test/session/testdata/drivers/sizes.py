"""Reads results of up to 100 kB: one row of each size in its share, and many rows of several sizes.

usage: sizes.py DSN SHARE SHARES
"""

import faulthandler
import sys

import psycopg

with psycopg.connect(sys.argv[1], autocommit=True) as conn:
    for size in range(1 + int(sys.argv[2]), 102_401, int(sys.argv[3])):
        faulthandler.dump_traceback_later(60, exit=True)  # a hang is in libpq, where no exception reaches
        assert conn.execute("SELECT repeat('x', %s)", [size]).fetchall() == [("x" * size,)]
    for width in (100, 1000, 3000):
        for rows in range(1, 100_000 // width):
            faulthandler.dump_traceback_later(60, exit=True)
            assert conn.execute("SELECT repeat('x', %s) FROM generate_series(1, %s)", [width, rows]).rowcount == rows
