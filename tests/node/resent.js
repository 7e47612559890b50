// Run as `node FILE CASE URL KEY`. Each case makes one call that docs/clients.md describes, and
// prints its result or its error.

import Redis from "ioredis";
import { createClient } from "redis";

const [name, url, key] = process.argv.slice(2);
const receipt = `${key}receipt`;
const ioredis = (options) => new Redis(url, options).on("error", () => {});
const nodeRedis = () => createClient({ url }).on("error", () => {}).connect();

const cases = {
  "ioredis": () => ioredis().incr(key),
  "safe ioredis": () => ioredis({ autoResendUnfulfilledCommands: false }).incr(key),
  "node-redis": async () => (await nodeRedis()).incr(key),
  "ioredis exec": () => ioredis().multi().set(receipt, 1).incr(key).exec("NX", receipt),
  "node-redis exec": async () =>
    (await nodeRedis()).multi().set(receipt, "1").incr(key).exec("NX", receipt),
  "node-redis pipeline": async () =>
    (await nodeRedis())
      .multi()
      .addCommand(["MULTI"])
      .addCommand(["SET", receipt, "1"])
      .addCommand(["INCRBY", key, "1"])
      .addCommand(["EXEC", "NX", receipt])
      .execAsPipeline(),
};

console.log(JSON.stringify(await cases[name]().catch((error) => error.message)));
process.exit();
