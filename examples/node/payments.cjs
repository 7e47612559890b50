// A payment that is credited exactly once, and a transfer that cannot overdraw, on ioredis.
// Any number of tasks may share the client, which keeps its default settings.

const { readFileSync } = require("node:fs");
const { setTimeout: sleep } = require("node:timers/promises");

const Redis = require("ioredis");

// A transaction stays within a group, so all of a rider's accounts are in one.
const key = (rider, field) => `wallets/{${rider}}${field}`;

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

// Returns whether the transfer has been made, now or before. It is not if funds are short.
// It uses no WATCH, which ioredis would lose unnoticed with its connection.
function transfer(client, rider, name, source, target, cents) {
  const [receipt, debited] = [key(rider, `transfer/${name}`), key(rider, source)];
  const commands = [
    ["SET", receipt, cents],
    ["DECRBY", debited, cents],
    ["INCRBY", key(rider, target), cents],
  ];
  return insist(async () => {
    for (;;) {
      const [made, balance] = await client.mget(receipt, debited);
      if (made !== null || Number(balance) < cents) return made !== null;
      const unchanged = balance === null ? ["NX", debited] : ["IFEQ", debited, balance];
      if (await transact(client, commands, ["NX", receipt, ...unchanged])) return true;
    }
  });
}

async function main(address = "127.0.0.1:7000", rider = "cy") {
  // A cluster with TLS and users needs these three variables.
  const { EXAMPLE_USER: username, EXAMPLE_PASSWORD: password, EXAMPLE_CA_FILE: ca } = process.env;
  const tls = ca ? { ca: readFileSync(ca) } : undefined;
  const client = new Redis(`redis://${address}`, { username, password, tls });
  for (let count = 0; count < 2; ++count) {
    console.log((await credit(client, rider, "p7", 1850)) ? "credited" : "already credited");
  }
  for (const name of ["t1", "t1", "t2"]) {
    const made = await transfer(client, rider, name, "cash", "tips", 1000);
    console.log(name, made ? "made" : "declined");
  }
  console.log("cash %s tips %s", ...(await client.mget(key(rider, "cash"), key(rider, "tips"))));
  client.disconnect();
}

module.exports = { credit, transfer };
if (require.main === module) main(...process.argv.slice(2));
