// Run as `node FILE ADDRESS commands|replies`. A default ioredis sends a guarded posting as separate
// calls, and its first connection breaks after two of its commands or replies.

import { connect, createServer } from "node:net";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

import Redis from "ioredis";

const [host, port] = process.argv[2].split(":");
const halved = process.argv[3];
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
  const far = connect(port, host);
  forward(near, far, halved === "commands" ? /^.*(?=\*3\r\n\$6\r\nINCRBY)/s : null);
  forward(far, near, halved === "replies" ? /^.*?QUEUED\r\n/s : null);
}).listen(0, "127.0.0.1");
await once(relay, "listening");

const client = new Redis(relay.address().port, "127.0.0.1").on("error", () => {});
const [receipt, cash] = [`{${halved}}receipt`, `{${halved}}cash`];
const posting = ["MULTI", `SET ${receipt} 1`, `INCRBY ${cash} 1`, `EXEC NX ${receipt}`];
for (let isPosted = false; !isPosted; await sleep(20)) {
  const results = await Promise.allSettled(posting.map((line) => client.call(...line.split(" "))));
  isPosted = results.every(({ status }) => status === "fulfilled");
}
process.exit(hasCut ? 0 : 1);
