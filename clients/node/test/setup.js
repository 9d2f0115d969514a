// These tests need the database and the cluster that tests/test_client_packages.py of the project starts.
import { once } from "node:events";
import net from "node:net";
import { after } from "node:test";
import { connect } from "fencecache";
import pg from "pg";

export const database = new pg.Pool({ host: "127.0.0.1", user: "postgres", allowExitOnIdle: true });

const clients = [];
after(() => clients.forEach((client) => client.close()));

export function connectClient(url = process.env.GATEWAY_URL, options = {}) {
  clients.push(connect(url, { credentialFile: process.env.CREDENTIAL_FILE, ...options }));
  return clients.at(-1);
}

export async function saveNote(id, text) {
  await database.query("INSERT INTO note VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET text = $2", [id, text]);
}

export async function startServer(server) {
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `127.0.0.1:${server.address().port}`;
}

/**
 * Returns a proxy's URL. If `shouldCut(request)`, it closes the connection instead of returning the reply. Otherwise it
 * returns `filterReply(reply, latestRequest)`.
 */
export async function startProxy(shouldCut, filterReply = (reply) => reply) {
  const gateway = new URL(process.env.GATEWAY_URL);
  const server = net.createServer((caller) => {
    const upstream = net.connect(gateway.port, gateway.hostname);
    let isCut = false;
    let latestRequest = "";
    let previousReply = Promise.resolve();
    caller.on("data", async (request) => {
      latestRequest = request.toString();
      isCut ||= await shouldCut(latestRequest);
      upstream.write(request);
    });
    upstream.on("data", (reply) => {
      previousReply = previousReply.then(async () =>
        isCut ? caller.destroy() : caller.write(await filterReply(reply.toString("latin1"), latestRequest), "latin1"),
      );
    });
    caller.on("error", () => {}).on("close", () => upstream.destroy());
  });
  return `redis://${await startServer(server)}`;
}
