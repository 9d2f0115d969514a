// @ts-check
// Uses ioredis with the option in docs/gateway.md, through a ReplyDroppingProxy, and prints the outcome of each write.
// Usage: node without-resends.js PORT KEY
import { once } from "node:events";
import { Redis } from "ioredis";

const [port, key] = process.argv.slice(2);
const client = new Redis(Number(port), "127.0.0.1", { retryStrategy: () => null });
client.on("error", () => {});

/** @param {string[]} args */
const printWriteOutcome = async (...args) =>
  console.log(await client.call("DB.PUT", ...args).then(() => "acknowledged", (error) => error.message));

await printWriteOutcome(key, "edited", "IFVERSION", "0");

await client.connect();
await client.multi({ pipeline: false });
await client.call("DB.PUT", `${key}:first`, "edited");
client.stream.destroy();
await once(client, "close");
await printWriteOutcome(`${key}:second`, "edited");
client.disconnect();
