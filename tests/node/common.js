// test_redis_clients.py runs each client's file as `node FILE CASE URL`.

import { randomBytes, randomUUID } from "node:crypto";

export const [caseName, url] = process.argv.slice(2);

// A run that met BUSY is repeated, so each has keys of its own.
export const prefix = `node/${randomUUID()}/`;
export const [fare, state] = ["fare", "state"].map((field) => `${prefix}{trip:42}${field}`);
export const tripEnd = `${prefix}{trip:42}~`;
export const rowKeys = Array.from({ length: 2000 }, (_, index) => `${prefix}row/${1000 + index}`);
export const binaryKey = Buffer.concat([Buffer.from(prefix), Buffer.from([0, 13, 10, 255])]);
export const largestValue = randomBytes(1 << 20);

export function withPassword(password) {
  return Object.assign(new URL(url), { password }).href;
}

// Asks the test to restart the server. The client must find its own way back.
export function restartUnder(client) {
  client.on("error", () => {});
  console.log("connected");
  return new Promise((resolve) => client.once("ready", resolve));
}
