// A payment that is credited exactly once, and a fare that cannot overdraw, on ioredis.
// Any number of tasks may share the client, which keeps its default settings.

const { readFileSync } = require("node:fs");
const { setTimeout: sleep } = require("node:timers/promises");

const Redis = require("ioredis");

const key = (owner, field) => `wallets/{${owner}}${field}`;

// Each attempt leaves a receipt and checks for it, so it is safe to repeat after any error.
async function insist(attempt) {
  for (let pauseMs = 10; ; pauseMs *= 2) {
    try {
      return await attempt();
    } catch (error) {
      const isFinal = error instanceof Redis.ReplyError && !/^(BUSY|UNKNOWN)/.test(error.message);
      if (isFinal || pauseMs > 20_000) throw error;
    }
    await sleep(pauseMs);
  }
}

// Returns whether the conditions held. multi() cannot give EXEC a condition. Separate call()s are
// not safe: after a lost connection, ioredis may send the later ones again without their MULTI.
async function transact(client, commands, conditions) {
  const all = [["MULTI"], ...commands, ["EXEC", ...conditions]];
  const replies = await client.pipeline(all.map((words) => ["call", ...words])).exec();
  for (const [error] of replies) if (error) throw error;
  return replies.at(-1)[1] !== null;
}

// Takes one round trip. Returns false if the payment had been credited already.
function credit(client, rider, payment, cents) {
  const receipt = key(rider, `payment/${payment}`);
  const commands = [
    ["SET", receipt, cents],
    ["INCRBY", key(rider, "cash"), cents],
  ];
  return insist(() => transact(client, commands, ["NX", receipt]));
}

// Returns whether the fare has been paid, now or before. It is not if funds are short.
async function settle(client, trip, rider, driver, fare) {
  const [receipt, fee] = [key(rider, `paid/${trip}`), Math.floor(fare / 5)];
  const commands = [
    ["SET", receipt, fare],
    ["ADDBY", key(rider, "cash"), -fare, "MIN", 0],
    ["ADDBY", key(driver, "cash"), fare - fee],
    ["ADDBY", key("platform", "fees"), fee], // The busiest account goes last.
  ];
  try {
    return await insist(() => transact(client, commands, ["NX", receipt, "WHY"]));
  } catch (error) {
    if (!error.message.startsWith("GUARD")) throw error;
    return error.message.startsWith("GUARD 1 NX");
  }
}

async function main(address = "127.0.0.1:7000", rider = "cy") {
  // A cluster with TLS and users needs these three variables.
  const { EXAMPLE_USER: username, EXAMPLE_PASSWORD: password, EXAMPLE_CA_FILE: ca } = process.env;
  const tls = ca ? { ca: readFileSync(ca) } : undefined;
  const client = new Redis(`redis://${address}`, { username, password, tls });
  for (let count = 0; count < 2; ++count) {
    console.log((await credit(client, rider, "p7", 1850)) ? "credited" : "already credited");
  }
  const driver = `driver-of-${rider}`;
  for (const trip of ["t1", "t1", "t2"]) {
    console.log(trip, (await settle(client, trip, rider, driver, 1000)) ? "paid" : "declined");
  }
  const balances = await client.mget(key(rider, "cash"), key(driver, "cash"));
  console.log("rider %s driver %s", ...balances);
  client.disconnect();
}

module.exports = { credit, settle };
if (require.main === module) main(...process.argv.slice(2));
