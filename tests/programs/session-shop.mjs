// The Express application of test_user_sessions.py. Takes a gateway's URL, a credential file, and two ports.
import { setImmediate } from "node:timers/promises";
import express from "express";
import { connect } from "fencecache";
import pg from "pg";

const [gatewayUrl, credentialFile, databasePort, port] = process.argv.slice(2);
const cache = connect(gatewayUrl, { credentialFile });
const database = new pg.Pool({ host: "127.0.0.1", port: Number(databasePort), user: "postgres" });
database.on("error", console.error);

const readCount = async (session) => (await session.getJson("product:1")).edit_count;
const incrementCount = () => database.query("SELECT increment_count()").then(() => "saved");

const ACTIONS = new Map([
  ["read", readCount],
  ["read-or-placeholder", (session) => readCount(session).catch(() => "placeholder")],
  ["edit", (session, method) => incrementCount().finally(() => method === "GET" && session.recordDatabaseCommit())],
  ["edit-undetected", incrementCount],
  ["edit-and-export", (session) => readCount(session).then(incrementCount).then(() => session.exportToken())],
  ["nothing", () => "nothing"],
]);

const app = express().use(cache.ownEdits());
app.all("/:style/:name", async (request, response) => {
  const { style, name } = request.params;
  if (style === "streamed") {
    response.flushHeaders();
  } else if (style === "async") {
    await setImmediate();
  }
  const result = await ACTIONS.get(name)(cache.getSession(request), request.method);
  if (style === "redirected") {
    response.redirect(303, "/plain/read");
  } else {
    response.end(String(result));
  }
});
app.listen(Number(port), "127.0.0.1");
