// @ts-check
import assert from "node:assert/strict";
import pg from "pg";

/** @type {number[]} */
const keys = Array.from({ length: 1000 }, (_, i) => i + 1);
const pool = new pg.Pool({ connectionString: process.argv[2], max: 4 });
const insert = "insert into items (k, v) values ($1, $2)";

await Promise.all(keys.slice(0, 100).map((k) => pool.query({ name: "insert", text: insert, values: [k, `v${k}`] })));
const client = await pool.connect();
await client.query("begin");
await client.query("insert into items (k, v) select k, 'v' || k from unnest($1::bigint[]) k", [keys.slice(100)]);
await client.query("commit");
await assert.rejects(client.query(insert, [1, "again"]), { code: "23505" });
const { rows } = await client.query({ text: "select k::int from items order by k", rowMode: "array", rows: 300 });
assert.deepEqual(rows.flat(), keys);
client.release();
await pool.end();
