import assert from "node:assert/strict";
import http from "node:http";
import { test } from "node:test";
import express from "express";
import { connectClient, saveNote, startProxy, startServer } from "./setup.js";

async function startShop(cache) {
  const readText = async (request) =>
    (await cache.getSession(request).getView("note").get(request.params.id))?.text ?? "absent";
  const app = express().set("env", "test").use(cache.ownEdits()).use(express.text());
  app.get("/:id", async (request, response) => response.send(await readText(request)));
  app.options("/discard", (request, response) => {
    cache.getSession(request).discardToken();
    response.end();
  });
  app.post("/:id", async (request, response) => {
    await saveNote(request.params.id, request.body);
    response.end();
  });
  app.put("/:id", async (request, response) => {
    await readText(request);
    await saveNote(request.params.id, request.body);
    response.send(await readText(request));
  });
  app.get("/:id/:text", async (request, response) => {
    await saveNote(request.params.id, request.params.text);
    cache.getSession(request).recordDatabaseCommit();
    response.end();
  });
  return `http://${await startServer(http.createServer(app))}`;
}

class Browser {
  cookies = new Map();

  async sendRequest(url, method = "GET", body = undefined) {
    const cookie = [...this.cookies].map((pair) => pair.join("=")).join("; ");
    const response = await fetch(url, { method, body, headers: { cookie } });
    for (const header of response.headers.getSetCookie()) {
      this.cookies.set(...header.split(";")[0].split("="));
    }
    return { status: response.status, headers: response.headers, text: await response.text() };
  }
}

const firstShop = await startShop(connectClient());
const secondShop = await startShop(connectClient());

test("sets no cookie for a reader", async () => {
  const browser = new Browser();
  const { text, headers } = await browser.sendRequest(`${firstShop}/none`);
  assert.deepEqual([text, browser.cookies.size, headers.get("cache-control")], ["absent", 0, null]);
});

test("shows an edit on another server", async () => {
  for (let index = 0; index < 40; index++) {
    const browser = new Browser();
    await (index % 2 === 0
      ? browser.sendRequest(`${firstShop}/own`, "POST", String(index))
      : browser.sendRequest(`${firstShop}/own/${index}`));
    assert.equal((await browser.sendRequest(`${secondShop}/own`)).text, String(index));
    assert.deepEqual([...browser.cookies.keys()], ["fencecache_writing", "fencecache_session"]);
  }
});

test("shows an edit inside its request", async () => {
  for (let index = 0; index < 20; index++) {
    assert.equal((await new Browser().sendRequest(`${firstShop}/inside`, "PUT", String(index))).text, String(index));
  }
});

test("replaces a forged token", async () => {
  const browser = new Browser();
  browser.cookies.set("fencecache_session", "forged");
  assert.equal((await browser.sendRequest(`${firstShop}/none`)).text, "absent");
  assert.ok(browser.cookies.get("fencecache_session").length > "forged".length);
});

test("continues a session whose token is discarded, as after a history change", async () => {
  const browser = new Browser();
  browser.cookies.set("fencecache_session", await connectClient().openSession().exportToken());
  await browser.sendRequest(`${firstShop}/discard`, "OPTIONS");
  assert.equal(browser.cookies.get("fencecache_session"), "");

  await browser.sendRequest(`${secondShop}/none`);
  assert.notEqual(browser.cookies.get("fencecache_session"), "");
});

test("writes and refuses reads without the cache", async () => {
  const shop = await startShop(connectClient(await startProxy(() => true)));
  const browser = new Browser();
  assert.equal((await browser.sendRequest(`${shop}/outage`, "POST", "edited")).status, 200);
  const { status, headers } = await browser.sendRequest(`${shop}/outage`);
  assert.deepEqual([status, headers.get("retry-after")], [503, "1"]);
  assert.equal((await browser.sendRequest(`${firstShop}/outage`)).text, "edited");
});
