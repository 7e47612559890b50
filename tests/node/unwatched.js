// Run as `node FILE URL KEY`. A default ioredis loses its connection between WATCH and MULTI, while
// another client empties the watched wallet. It goes on after errors, and prints them.

import { once } from "node:events";

import Redis from "ioredis";

const [url, wallet] = process.argv.slice(2);
const [client, other] = [1, 2].map(() => new Redis(url).on("error", () => {}));
const patiently = (send) =>
  send().catch(({ message }) =>
    /BUSY|EXECABORT/.test(message) ? patiently(send) : console.log(message),
  );

await patiently(() => client.watch(wallet));
await patiently(() => other.set(wallet, 0, "NX"));
client.disconnect(true);
await once(client, "ready");
await patiently(() => client.multi().set(wallet, 70).exec());
process.exit();
