import sys

import psycopg

INSERT = "insert into items (k, v) values (%s, %s)"

with psycopg.connect(sys.argv[1]) as conn:
    conn.cursor().executemany(INSERT, [(k, f"v{k}") for k in range(1, 401)])
    with conn.pipeline():
        for k in range(401, 601):
            conn.execute(INSERT, (k, f"v{k}"))
    with conn.cursor().copy("copy items (k, v) from stdin") as copy:
        for k in range(601, 1001):
            copy.write_row((k, f"v{k}"))
    try:
        with conn.transaction():  # a savepoint
            conn.execute(INSERT, (2000, "undone"))
            conn.execute(INSERT, (1, "again"))
        raise AssertionError("no error for a duplicate key")
    except psycopg.errors.UniqueViolation as error:
        assert error.diag.constraint_name == "items_pkey"
    conn.commit()

    for k in range(1, 20):  # past the point where psycopg prepares it
        assert conn.execute("select v from items where k = %s", [k], binary=k % 2 == 0).fetchone() == (f"v{k}",)
    for hold in (False, True):
        with conn.cursor("named", withhold=hold) as cursor:
            cursor.execute("select k from items where k > %s order by k", [0])
            if hold:
                conn.commit()
            assert [k for (k,) in cursor] == list(range(1, 1001))
    with conn.cursor().copy("copy items (k) to stdout") as copy:
        assert sorted(int(row[0]) for row in copy.rows()) == list(range(1, 1001))
    conn.rollback()
