// test_shared_clients.py runs this as `node FILE URL`. Tasks that share default ioredis clients
// follow the example of payments until the standard input ends. Two work on each wallet.

import { createInterface } from "node:readline";

import Redis from "ioredis";

import { credit, settle } from "../../examples/node/payments.cjs";

let ending = false;
const counts = Array(8).fill(0);
const clients = [0, 1, 2].map(() => new Redis(process.argv[2]).on("error", () => {}));

async function pay(index) {
  const [client, rider] = [clients[index % clients.length], `node${index % 4}`];
  for (; !ending; ++counts[index]) {
    const name = `${index}-${counts[index]}`;
    await credit(client, rider, name, 100);
    await settle(client, name, rider, "kim", 130);
  }
}

// Each line of input asks how many payments each task has made.
createInterface({ input: process.stdin })
  .on("line", () => console.log(JSON.stringify(counts)))
  .on("close", () => (ending = true));
await Promise.all(counts.map((_, index) => pay(index)));
for (const client of clients) client.disconnect();
console.log(JSON.stringify(counts));
