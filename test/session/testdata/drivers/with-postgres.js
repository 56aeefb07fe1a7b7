// @ts-check
import assert from "node:assert/strict";
import postgres from "postgres";

/** @type {{k: number, v: string}[]} */
const items = Array.from({ length: 1000 }, (_, i) => ({ k: i + 1, v: `v${i + 1}` }));
const sql = postgres(process.argv[2], { max: 2 });

await sql`insert into items ${sql(items.slice(0, 500))}`;
await sql.begin((tx) => items.slice(500, 900).map(({ k, v }) => tx`insert into items (k, v) values (${k}, ${v})`));
await Promise.all(items.slice(900).map(({ k, v }) => sql`insert into items (k, v) values (${k}, ${v})`));
await sql.begin(async (tx) => {
  await assert.rejects(tx.savepoint((inner) => inner`insert into items (k) values (1)`), { code: "23505" });
});
/** @type {{k: number, v: string}[]} */
const seen = [];
for await (const rows of sql`select k::int, v from items order by k`.cursor(128)) {
  seen.push(...rows.map(({ k, v }) => ({ k, v })));
}
assert.deepEqual(seen, items);
await sql.end();
