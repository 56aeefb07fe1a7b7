// @ts-check
// A payer for TestFiveDriversPayExactlyOnce, whose file describes the commands.
import { createInterface } from "node:readline";
import pg from "pg";

/** @type {pg.Client | undefined} */
let client;
let announced = "-";

/** @returns {Promise<pg.Client>} */
async function connect() {
  const fresh = new pg.Client({ connectionString: process.argv[2] });
  fresh.on("error", () => {}); // the query fails too
  fresh.connection.on("parameterStatus", (/** @type {{parameterName: string, parameterValue: string}} */ status) => {
    if (status.parameterName === "sluice.transaction_id") announced = status.parameterValue;
  });
  await fresh.connect();
  if (process.argv[3] !== "greeted") await fresh.query("SELECT 1"); // the first id comes with the first answer
  return fresh;
}

/** @type {(conn: pg.Client, key: number, block: boolean) => Promise<string>} */
async function pay(conn, key, block) {
  const insert = "INSERT INTO payments (k) VALUES ($1) RETURNING *";
  if (block) await conn.query("BEGIN");
  await conn.query(insert, [key]);
  if (block) {
    await conn.query(insert, [-key]);
    await conn.query("COMMIT");
  }
  return "ok";
}

/** @type {(seconds: number) => Promise<never>} */
const deadline = (seconds) => new Promise((_, reject) => setTimeout(reject, 1000 * seconds, { code: "deadline" }).unref());

for await (const line of createInterface({ input: process.stdin })) {
  const [verb, subject, seconds] = line.split(" ");
  let noted = "-";
  let answer;
  try {
    client ??= await connect();
    noted = announced;
    answer = verb === "ask"
      ? (await client.query("SELECT sluice.transaction_outcome($1) AS outcome", [subject])).rows[0].outcome
      : await Promise.race([pay(client, Number(subject), verb === "block"), deadline(Number(seconds))]);
  } catch (/** @type {any} */ error) {
    answer = error instanceof pg.DatabaseError || error.code === "deadline" ? error.code : "lost";
    client?.connection.stream.destroy();
    client = undefined;
  }
  console.log(noted, answer);
}
process.exit();
