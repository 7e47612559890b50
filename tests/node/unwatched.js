// Run as `node FILE ADDRESS`. A default ioredis loses its connection between WATCH and MULTI, while
// another client empties the watched wallet.

import Redis from "ioredis";

const [host, port] = process.argv[2].split(":");
const [client, other] = [1, 2].map(() => new Redis(port, host).on("error", () => {}));
const patiently = (send) => send().catch(() => patiently(send));

await patiently(() => client.watch("wallet"));
await patiently(() => other.set("wallet", 0));
await other.client("KILL", "ID", await client.client("ID"));
await client.ping();
await patiently(() => client.multi().set("wallet", 70).exec());
process.exit();
