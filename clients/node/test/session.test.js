// The age of answers, lost commits and slow tables. A proxy alters the gateway's replies.
import assert from "node:assert/strict";
import { test } from "node:test";
import { HistoryChangedError, IndeterminateError, RefusedError, UnavailableError } from "fencecache";
import { connectClient, database, startProxy } from "./setup.js";

const cache = connectClient();
const encodeNote = (text) => JSON.stringify({ text });
const READERS = { client: (client) => client, session: (client) => client.openSession() };

/** Makes `performance.now()` advance only by the delays that the test adds. */
function patchClock(context) {
  const clock = { nowMs: 0 };
  context.mock.method(performance, "now", () => clock.nowMs);
  return clock;
}

/** Returns a client for which each `DB.TOKEN` after a commit fails with the next of `errorCodes`, while there is one. */
async function failTokens(errorCodes) {
  const url = await startProxy(
    () => false,
    (reply, request) =>
      request.includes("DB.COMMIT") && errorCodes.length > 0
        ? reply.replace(/(?<=:\d+\r\n|^)\$\d+\r\n.*\r\n$/, () => `-${errorCodes.shift()} injected\r\n`)
        : reply,
  );
  return connectClient(url, { commitTimeoutMs: 60_000 });
}

for (const [name, openReader] of Object.entries(READERS)) {
  test(`a ${name} reads again after a delayed reply`, async (context) => {
    await cache.put("note:aged", encodeNote("old"));
    const clock = patchClock(context);
    const url = await startProxy(
      () => false,
      async (reply) => {
        if (reply.includes('"old"')) {
          await cache.put("note:aged", encodeNote("new"));
          clock.nowMs += 5000;
        }
        return reply;
      },
    );
    const reader = openReader(connectClient(url));
    const [note] = await Promise.all([reader.getJson("note:aged"), reader.get("note:absent")]);
    assert.equal(note.text, "new");
  });

  test(`a ${name} refuses a read whose replies always expire`, async (context) => {
    const clock = patchClock(context);
    const url = await startProxy(() => (clock.nowMs += 5000) < 0);
    await assert.rejects(openReader(connectClient(url)).getMany(["note:aged", "note:absent"]), UnavailableError);
  });

  for (const probes of name === "session" ? [false, true] : [false]) {
    test(`a ${name} with probes=${probes} reads a table while reads of another wait`, async () => {
      await cache.put("note:unlocked", encodeNote("a"));
      const client = connectClient(await startProxy((request) => request.includes("page:") && new Promise(() => {})));
      const readKey = (key) => {
        const reader = openReader(client);
        if (probes) {
          reader.recordDatabaseCommit();
        }
        return reader.getJson(key);
      };
      for (let index = 0; index < 40; index++) {
        readKey(`page:${index}`).catch(() => {});
      }
      assert.equal((await readKey("note:unlocked")).text, "a");
    });
  }
}

for (const errorCode of ["HISTORYCHANGED", "UNAVAILABLE"]) {
  test(`repeats a commit whose token fails with ${errorCode}`, async () => {
    const session = (await failTokens([errorCode])).openSession();
    const version = await session.put(`note:${errorCode}`, encodeNote("a"), { ifVersion: 0n });
    assert.notEqual(session.latestToken, undefined);
    assert.equal((await session.getRow(`note:${errorCode}`)).version, version);
  });
}

test("confirms no commit without its token", async (context) => {
  const session = (await failTokens(Array(10).fill("UNAVAILABLE"))).openSession();
  let nowMs = 0;
  context.mock.method(performance, "now", () => (nowMs += 60_000));
  await assert.rejects(session.put("note:unconfirmed", encodeNote("a")), IndeterminateError);
});

test("invites no retry of a commit that ends with lost commits", async () => {
  const session = (await failTokens(Array(10).fill("HISTORYCHANGED"))).openSession();
  const error = await session.put("note:lost", encodeNote("a")).catch((failure) => failure);
  assert.ok(error instanceof HistoryChangedError && !(error instanceof RefusedError));
  assert.deepEqual([error.status, error.headers, typeof error.permit], [500, {}, "string"]);
});

test("keeps the last value of a repeated JSON member", async () => {
  await database.query(`INSERT INTO payload VALUES (1, '{"a": 1, "a": null, "b": 1, "b": 2}')`);
  const session = cache.openSession();
  session.recordDatabaseCommit();
  assert.deepEqual((await session.getJson("payload:1")).body, { a: null, b: 2 });
});
