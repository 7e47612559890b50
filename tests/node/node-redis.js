import assert from "node:assert/strict";

import { createClient, RESP_TYPES } from "redis";

import * as given from "./common.js";

const { binaryKey, fare, largestValue, prefix, rowKeys, state, tripEnd } = given;

const cases = {
  async values(client) {
    assert.equal(await client.get(fare), null);
    assert.equal(await client.set(fare, "18.50 €", { condition: "NX" }), "OK");
    assert.equal(await client.set(fare, "0", { condition: "NX" }), null);
    assert.deepEqual(await client.mGet([fare, state]), ["18.50 €", null]);
    assert.equal(await client.set(binaryKey, largestValue), "OK");
    const binary = client.withTypeMapping({ [RESP_TYPES.BLOB_STRING]: Buffer });
    assert.deepEqual(await binary.get(binaryKey), largestValue);
    assert.equal(await client.del(binaryKey), 1);

    const expiration = { type: "EX", value: -1 };
    await assert.rejects(client.set(fare, "0", { expiration }), /ERR invalid expire time/);
    await assert.rejects(client.lPop(fare), /ERR unknown command/);
    await assert.rejects(client.del([fare, ...rowKeys]), /CROSSSLOT/);
    assert.equal(await client.get(fare), "18.50 €");
  },

  async batches(client) {
    await rowKeys.reduce((batch, key) => batch.set(key, key), client.multi()).execAsPipeline();
    assert.deepEqual(await Promise.all(rowKeys.map((key) => client.get(key))), rowKeys);
    const found = [];
    for await (const page of client.scanIterator({ MATCH: `${prefix}*`, COUNT: 300 })) {
      found.push(...page);
    }
    assert.deepEqual(found, rowKeys);

    const replies = await client.multi().set(fare, "1").get(state).exists(fare).exec();
    assert.deepEqual(replies, ["OK", null, 1]);
    const across = await client.multi().incr(fare).del(rowKeys.slice(0, 3)).decr(fare).exec();
    assert.deepEqual(across, [2, 3, 1]);
    await assert.rejects(client.multi().del(fare).lPop(state).exec(), /ERR unknown command/);
    assert.equal(await client.get(fare), "1");
  },

  async ranges(client) {
    await client.mSet({ [fare]: "1", [state]: "open" });
    const id = await client.sendCommand(["SNAPSHOT", "OPEN", prefix, tripEnd, "TTL", "600"]);
    assert.equal(await client.set(state, "paid", { condition: "IFEQ", matchValue: "open" }), "OK");
    const range = (...options) => client.sendCommand(["RANGE", prefix, tripEnd, ...options]);
    assert.deepEqual(await range("REV", "LIMIT", "1"), [state, "paid"]);
    assert.deepEqual(await range("AT", id), [fare, "1", state, "open"]);
    assert.equal(await client.sendCommand(["SNAPSHOT", "CLOSE", id]), "OK");
    await assert.rejects(range("AT", id), /EXPIRED/);
  },

  async restart(client) {
    for (const [password, refusal] of [["", /NOAUTH/], ["wrong", /WRONGPASS/]]) {
      await assert.rejects(createClient({ url: given.withPassword(password) }).connect(), refusal);
    }
    await client.set(fare, "kept");
    await given.restartUnder(client);
    assert.equal(await client.get(fare), "kept");
  },
};

const client = await createClient({ url: given.url }).connect();
await cases[given.caseName](client);
await client.close();
