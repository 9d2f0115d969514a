import assert from "node:assert/strict";
import http from "node:http";
import { test } from "node:test";
import express from "express";
import { connectClient, saveNote, startProxy, startServer } from "./setup.js";

async function startShop(cache, options) {
  const readText = async (request) =>
    (await cache.getSession(request).getView("note").get(request.params.id))?.text ?? "absent";
  const app = express().set("env", "test").use(cache.ownEdits(options)).use(express.text());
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
const writersOnlyShop = await startShop(connectClient(), { cookieMode: "writers-only" });

test("sets cookies for a reader", async () => {
  const browser = new Browser();
  const { headers } = await browser.sendRequest(`${firstShop}/none`);
  assert.deepEqual([browser.cookies.has("fencecache_session"), headers.get("cache-control")], [true, "private"]);
});

test("sets no cookie before the first write with writers-only", async () => {
  const browser = new Browser();
  const { text, headers } = await browser.sendRequest(`${writersOnlyShop}/none`);
  assert.deepEqual([text, browser.cookies.size, headers.get("cache-control")], ["absent", 0, null]);

  await browser.sendRequest(`${writersOnlyShop}/writer`, "POST", "a");
  browser.cookies.delete("fencecache_writing");
  await browser.sendRequest(`${writersOnlyShop}/none`);
  assert.ok(browser.cookies.has("fencecache_session"));
});

test("refuses an unknown cookie mode", () => {
  assert.throws(() => connectClient().ownEdits({ cookieMode: "writers" }), /cookieMode=writers/);
});

test("deletes the host's token after a change of domain", async () => {
  const shop = await startShop(connectClient(), { cookieDomain: "shop.example" });
  const response = await fetch(`${shop}/none`, { headers: { cookie: "fencecache_session=a" } });
  assert.equal(response.headers.getSetCookie()[0], "fencecache_session=; Max-Age=0; Path=/");
});

test("shows an edit on another server", async () => {
  for (let index = 0; index < 40; index++) {
    const browser = new Browser();
    await (index % 2 === 0
      ? browser.sendRequest(`${firstShop}/own`, "POST", String(index))
      : browser.sendRequest(`${firstShop}/own/${index}`));
    assert.equal((await browser.sendRequest(`${secondShop}/own`)).text, String(index));
    assert.match([...browser.cookies.keys()].join(" ").replaceAll("fencecache_", ""), /^commit writing session \w{12}$/);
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
  assert.equal(browser.cookies.get("fencecache_session"), "none.");

  await browser.sendRequest(`${secondShop}/none`);
  assert.match(browser.cookies.get("fencecache_session"), /^\..+/);
});

test("writes and refuses reads without the cache", async () => {
  const shop = await startShop(connectClient(await startProxy(() => true)));
  const browser = new Browser();
  assert.equal((await browser.sendRequest(`${shop}/outage`, "POST", "edited")).status, 200);
  const { status, headers } = await browser.sendRequest(`${shop}/outage`);
  assert.deepEqual([status, headers.get("retry-after")], [503, "1"]);
  assert.equal((await browser.sendRequest(`${firstShop}/outage`)).text, "edited");
});
