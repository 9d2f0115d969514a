import assert from "node:assert/strict";
import { test } from "node:test";
import { ConflictError, formatKey, InvalidTokenError, RejectedError, UnavailableError } from "fencecache";
import { connectClient, database, saveNote, startProxy } from "./setup.js";

const cache = connectClient();
const encodeNote = (text) => JSON.stringify({ text });

test("spells keys as the database does", () => {
  assert.equal(formatKey("slot", new Date("2026-03-01T10:30:00.250+01:00")), "slot:2026-03-01T09:30:00.25Z");
  assert.equal(formatKey("slot", new Date("2026-03-01T09:30:00Z")), "slot:2026-03-01T09:30:00Z");
  assert.equal(formatKey("slug", "a:b%"), "slug:a:b%");
  assert.equal(formatKey("rate", "a:b%", 2n ** 60n, true), "rate:a%3Ab%25:1152921504606846976:true");
  assert.throws(() => formatKey("page", 2 ** 60), TypeError);
  assert.throws(() => formatKey("page", undefined), TypeError);
});

test("commits and reads without rounding versions or ids", async () => {
  const version = await cache.put("note:a", '{"text": "é", "number": 9007199254740993}');
  assert.deepEqual(await cache.getView("note").get("a"), { id: "a", text: "é", number: 9007199254740993n });
  assert.equal((await cache.getRow("note:a", { primary: true })).version, version);

  const writes = [{ put: "note:b", value: encodeNote("b") }, { delete: "note:a", ifVersion: version + 1n }];
  await assert.rejects(cache.commit(writes), ConflictError);
  assert.equal(await cache.get("note:b"), null);

  await cache.delete("note:a", { ifVersion: version });
  assert.equal((await cache.getRow("note:a", { maxStalenessMs: 0 })).version, 0n);
});

test("sends concurrent reads together, and fails only the invalid one", async () => {
  await cache.put("note:batched", encodeNote("batched"));
  const requests = [];
  const client = connectClient(await startProxy((request) => requests.push(request) < 0));
  // A client sends each prefix on its own socket, so that a locked table delays no other.
  for (const [reader, expectedRequestCount] of [[client, 2], [client.openSession(), 1]]) {
    await Promise.allSettled([reader.get("note:batched"), reader.get("unknown:1")]);
    requests.length = 0;
    const results = await Promise.allSettled([
      reader.getJson("note:batched"),
      reader.get(`note:${"x".repeat(2000)}`),
      reader.getMany(["note:absent", "note:absent"]),
      reader.get("unknown:1"),
    ]);
    assert.equal(requests.length, expectedRequestCount);
    assert.equal(results[0].value.text, "batched");
    assert.ok(results[1].reason instanceof RejectedError);
    assert.deepEqual(results[2].value, [null, null]);
    assert.ok(results[3].reason instanceof RejectedError);
  }
});

test("raises typed errors", async () => {
  await assert.rejects(cache.openSession("forged").get("note:a"), InvalidTokenError);
  await assert.rejects(connectClient(undefined, { redis: { password: "wrong" } }).get("note:a"), RejectedError);
  const unreachable = connectClient(await startProxy(() => true), { commitTimeoutMs: 300 });
  await assert.rejects(unreachable.put("note:a", encodeNote("a")), UnavailableError);
});

test("names the address of a gateway that does not answer", async () => {
  const url = await startProxy(() => true);
  await assert.rejects(connectClient(url).get("note:a"), (error) => error.message.includes(`at ${new URL(url).host} `));
});

test("exports a token that covers a SQL commit", async () => {
  const reader = connectClient();
  let token;
  for (let index = 0; index < 30; index++) {
    await reader.get("note:sql");
    await saveNote("sql", String(index));
    const writer = cache.openSession(token);
    writer.recordDatabaseCommit();
    token = await writer.exportToken();
    assert.equal((await reader.openSession(token).getJson("note:sql")).text, String(index));
  }
});

test("resends a commit without reverting a later edit", async () => {
  let commitCount = 0;
  const url = await startProxy(async (request) => {
    if (!request.includes("DB.COMMIT")) {
      return false;
    }
    if (++commitCount === 2) {
      await saveNote("resent", "later");
    }
    return commitCount <= 3;
  });
  await connectClient(url, { commitTimeoutMs: 60_000 }).openSession().put("note:resent", encodeNote("first"));
  assert.equal(commitCount, 4);
  assert.deepEqual((await database.query("SELECT text FROM note WHERE id = 'resent'")).rows, [{ text: "later" }]);
});

test("continues a commit whose outcome is unknown", async () => {
  const writes = [{ put: "note:unknown", value: encodeNote("a"), ifVersion: 0n }];
  const client = connectClient(await startProxy((request) => request.includes("DB.COMMIT")), { commitTimeoutMs: 500 });
  const error = await client.commit(writes).catch((failure) => failure);
  assert.equal(error.name, "IndeterminateError");
  assert.deepEqual(await cache.commit(writes, { permit: error.permit }), [(await cache.getRow("note:unknown")).version]);
});
