"""Reads results of up to 100 kB, in rows of several sizes."""

import faulthandler
import sys

import psycopg

with psycopg.connect(sys.argv[1], autocommit=True) as conn:
    for width in (100, 1000, 3000):
        for rows in range(1, 100_000 // width):
            faulthandler.dump_traceback_later(60, exit=True)  # a hang is in libpq, where no exception reaches
            assert conn.execute("SELECT repeat('x', %s) FROM generate_series(1, %s)", [width, rows]).rowcount == rows
