// Run as `node FILE URL commands|replies GROUP`. A default ioredis sends a guarded posting as
// separate calls, and its first connection breaks after two of its commands or replies. It prints
// the calls that fail.

import { connect, createServer } from "node:net";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

import Redis from "ioredis";

const { hostname, port, username, password } = new URL(process.argv[2]);
const [halved, group] = process.argv.slice(3);
let hasCut = false;

// Until the cut, a transaction is passed on in one piece, so that no stall of this process parts it.
function forward(from, to, pattern) {
  let text = "";
  from.on("error", () => to.destroy()).on("end", () => to.end());
  from.on("data", (bytes) => {
    text += bytes.toString("latin1");
    if (!hasCut && text.includes("MULTI") && !text.includes("EXEC")) return;
    const half = hasCut ? null : pattern?.exec(text);
    hasCut ||= Boolean(half);
    if (half) to.end(half[0], "latin1");
    else if (to.writable) to.write(text, "latin1");
    text = "";
  });
}

const relay = createServer((near) => {
  const far = connect(port, hostname);
  forward(near, far, halved === "commands" ? /^.*(?=\*3\r\n\$6\r\nINCRBY)/s : null);
  forward(far, near, halved === "replies" ? /^.*?QUEUED\r\n/s : null);
}).listen(0, "127.0.0.1");
await once(relay, "listening");

const client = new Redis(relay.address().port, "127.0.0.1", { username, password });
client.on("error", () => {});
const [receipt, cash] = [`${group}receipt`, `${group}cash`];
const posting = ["MULTI", `SET ${receipt} 1`, `INCRBY ${cash} 1`, `EXEC NX ${receipt}`];
for (let isPosted = false; !isPosted; await sleep(20)) {
  const results = await Promise.allSettled(posting.map((line) => client.call(...line.split(" "))));
  const failed = posting.filter((_, index) => results[index].status === "rejected");
  for (const line of failed) console.log(line.split(" ")[0], "failed");
  isPosted = failed.length === 0;
}
process.exit(hasCut ? 0 : 1);
