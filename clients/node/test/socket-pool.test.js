import assert from "node:assert/strict";
import { test } from "node:test";
import { SocketPool } from "../node_modules/fencecache/dist/socket-pool.js";

const createGroup = (id, waitsForPrimary = false) => ({ name: `tenant${id}:`, waitsForPrimary, maxSocketCount: 1 });
const GROUPS = Array.from({ length: 200 }, (_, id) => createGroup(id));

function createPool(context) {
  const state = { nowMs: 0, openCount: 0, timerCallbacks: [] };
  const timer = { unref: () => timer, refresh: () => timer };
  context.mock.method(performance, "now", () => state.nowMs);
  context.mock.method(globalThis, "setTimeout", (callback) => state.timerCallbacks.push(callback) && timer);
  const pool = new SocketPool(() => {
    state.openCount++;
    return { disconnect: () => state.openCount-- };
  });
  return { pool, state };
}

test("shares sockets among many prefixes, and closes all idle ones but the first", (context) => {
  const { pool, state } = createPool(context);
  const sockets = GROUPS.map((group) => pool.acquireSocket(group));
  state.timerCallbacks.forEach((callback) => callback());
  assert.equal(state.openCount, 8);

  sockets.forEach((socket, index) => pool.releaseSocket(socket, GROUPS[index]));
  state.timerCallbacks.forEach((callback) => callback());
  assert.equal(state.openCount, 1);
});

test("shares no stalled socket, and none between reads and commits", (context) => {
  const { pool, state } = createPool(context);
  const sockets = GROUPS.map((group) => pool.acquireSocket(group));
  assert.ok(!sockets.includes(pool.acquireSocket(createGroup("commit", true))));

  state.nowMs = 100;
  assert.ok(!sockets.includes(pool.acquireSocket(createGroup("read"))));
});

test("keeps only the group of the oldest pipeline on a stalled socket", (context) => {
  const { pool, state } = createPool(context);
  const sockets = GROUPS.slice(0, 9).map((group) => pool.acquireSocket(group));
  assert.equal(sockets[8], sockets[0]);
  assert.equal(pool.acquireSocket(GROUPS[8]), sockets[0]);

  state.nowMs = 100;
  assert.equal(pool.acquireSocket(GROUPS[0]), sockets[0]);
  const replacement = pool.acquireSocket(GROUPS[8]);
  assert.ok(!sockets.includes(replacement));

  state.nowMs = 200;
  assert.equal(pool.acquireSocket(GROUPS[8]), replacement);
});
