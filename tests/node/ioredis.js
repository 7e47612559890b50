import assert from "node:assert/strict";
import { once } from "node:events";

import Redis from "ioredis";

import * as given from "./common.js";

const { binaryKey, fare, largestValue, prefix, rowKeys, state, tripEnd } = given;

const cases = {
  async values(client) {
    assert.equal(await client.get(fare), null);
    assert.equal(await client.set(fare, "18.50 €", "NX"), "OK");
    assert.equal(await client.set(fare, "0", "NX"), null);
    assert.deepEqual(await client.mget(fare, state), ["18.50 €", null]);
    assert.equal(await client.set(binaryKey, largestValue), "OK");
    assert.deepEqual(await client.getBuffer(binaryKey), largestValue);
    assert.equal(await client.del(binaryKey), 1);

    await assert.rejects(client.set(fare, "0", "EX", 0), /ReplyError: ERR invalid expire time/);
    await assert.rejects(client.lpop(fare), /ERR unknown command/);
    await assert.rejects(client.del(fare, ...rowKeys), /CROSSSLOT/);
    assert.equal(await client.get(fare), "18.50 €");
  },

  async batches(client) {
    const written = await client.pipeline(rowKeys.map((key) => ["set", key, key])).exec();
    assert.deepEqual(written.find(([error]) => error), undefined);
    assert.deepEqual(await Promise.all(rowKeys.map((key) => client.get(key))), rowKeys);
    const pages = await client.scanStream({ match: `${prefix}*`, count: 300 }).toArray();
    assert.deepEqual(pages.flat(), rowKeys);

    const replies = await client.multi().set(fare, "1").get(state).exists(fare).exec();
    assert.deepEqual(replies, [[null, "OK"], [null, null], [null, 1]]);
    const across = await client.multi().incr(fare).del(rowKeys.slice(0, 3)).decr(fare).exec();
    assert.deepEqual(across, [[null, 2], [null, 3], [null, 1]]);
    await assert.rejects(client.multi().del(fare).lpop(state).exec(), /EXECABORT/);
    assert.equal(await client.get(fare), "1");
  },

  async ranges(client) {
    await client.mset({ [fare]: "1", [state]: "open" });
    const id = await client.call("SNAPSHOT", "OPEN", prefix, tripEnd, "TTL", 600);
    assert.equal(await client.set(state, "paid", "IFEQ", "open"), "OK");
    const range = (...options) => client.call("RANGE", prefix, tripEnd, ...options);
    assert.deepEqual(await range("REV", "LIMIT", 1), [state, "paid"]);
    assert.deepEqual(await range("AT", id), [fare, "1", state, "open"]);
    assert.equal(await client.call("SNAPSHOT", "CLOSE", id), "OK");
    await assert.rejects(range("AT", id), /EXPIRED/);
  },

  async restart(client) {
    for (const [password, refusal] of [["", /NOAUTH/], ["wrong", /WRONGPASS/]]) {
      const stranger = new Redis(given.withPassword(password));
      assert.match((await once(stranger, "error"))[0].message, refusal);
      stranger.disconnect();
    }
    await client.set(fare, "kept");
    await given.restartUnder(client);
    assert.equal(await client.get(fare), "kept");
  },
};

const client = new Redis(given.url);
await cases[given.caseName](client);
assert.equal(await client.quit(), "OK");
