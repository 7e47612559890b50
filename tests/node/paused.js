// Sends a SET NX, stands still until its standard input ends, sends more, and prints the result.

import fs from "node:fs";

import Redis from "ioredis";

async function main() {
  const client = new Redis(process.argv[2], { autoResendUnfulfilledCommands: false });
  client.on("error", () => {});
  await client.ping();
  const result = client.set("lock", "mine", "NX").catch((error) => error.message);
  fs.writeSync(1, "sent\n");
  fs.readFileSync(0);
  const more = Promise.allSettled(Array.from({ length: 10 }, () => client.ping()));
  console.log(await result);
  await more;
  client.disconnect();
}

await main();
