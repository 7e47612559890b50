// test_stops.py runs this as `node FILE URL [CA_FILE]`. Stock ioredis clients raise balances by
// compare-and-set until the standard input ends. Each balance has one writer, so a failed comparison
// means that ioredis sent a write again which had landed.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";

import Redis from "ioredis";

const [url, caFile] = process.argv.slice(2);
const options = { retryStrategy: () => 20, maxRetriesPerRequest: null };
if (caFile) options.tls = { ca: readFileSync(caFile) };

const styles = {
  single: (client, words) => client.set(...words),
  async transaction(client, words) {
    const [[error, reply]] = await client.multi().set(...words).exec();
    if (error) throw error;
    return reply;
  },
};

let ending = false;
const tally = { writes: 0, wrong: [] };

// Null if it had no effect: it was refused, or ioredis gave up a transaction before its EXEC.
async function attempt(command) {
  try {
    return { reply: await command() };
  } catch (error) {
    assert.match(error.message, /BUSY|Command aborted due to connection close/);
    return null;
  }
}

async function insist(command) {
  return (await attempt(command)) ?? insist(command);
}

async function raise(client, key, style) {
  await insist(() => client.set(key, 0));
  for (let balance = 0; !ending; ++balance, ++tally.writes) {
    const { reply } = await insist(() => style(client, [key, balance + 1, "IFEQ", balance]));
    if (reply !== "OK") tally.wrong.push(key);
  }
}

// Some connections have one command in flight, and others so many that they are never idle.
async function run(index) {
  const client = new Redis(url, options).on("error", () => {});
  const style = index % 2 ? styles.transaction : styles.single;
  const keys = Array.from({ length: index < 4 ? 32 : 1 }, (_, n) => `${"az"[(index >> 1) % 2]}/${index}/${n}`);
  await Promise.all(keys.map((key) => raise(client, key, style)));
  client.disconnect();
}

// Each line of input asks for the tally.
createInterface({ input: process.stdin })
  .on("line", () => console.log(JSON.stringify(tally)))
  .on("close", () => (ending = true));
await Promise.all(Array.from({ length: 32 }, (_, index) => run(index)));
console.log(JSON.stringify(tally));
