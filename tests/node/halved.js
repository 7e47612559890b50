// test_open_resends.py runs this as `node FILE ADDRESS`. A default ioredis sends a guarded posting
// as separate calls, and its first connection breaks after two replies. It prints the balance.

import { connect, createServer } from "node:net";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

import Redis from "ioredis";

const [host, port] = process.argv[2].split(":");
let hasCut = false;
const relay = createServer((near) => {
  const far = connect(port, host).on("error", () => near.destroy());
  far.pipe(near.on("error", () => far.destroy()));
  near.on("data", (bytes) => {
    const cut = hasCut ? -1 : bytes.indexOf("*3\r\n$6\r\nINCRBY");
    hasCut ||= cut >= 0;
    if (cut >= 0) far.end(bytes.subarray(0, cut));
    else if (far.writable) far.write(bytes);
  });
}).listen(0, "127.0.0.1");
await once(relay, "listening");

const client = new Redis(relay.address().port, "127.0.0.1").on("error", () => {});
const posting = ["MULTI", "SET {w}receipt 1", "INCRBY {w}cash 1", "EXEC NX {w}receipt"];
for (let isPosted = false; !isPosted; await sleep(20)) {
  const results = await Promise.allSettled(posting.map((line) => client.call(...line.split(" "))));
  isPosted = results.every(({ status }) => status === "fulfilled");
}
console.log(await client.get("{w}cash"));
process.exit();
