// @ts-check
// Runs the scenario of GatewayClientsIT. Usage: node scenario.js ioredis|node-redis PORT KEY
import { Redis } from "ioredis";
import { createClient } from "redis";

const OVERLOAD_READ_COUNT = 250;

/**
 * @typedef {object} Client
 * @property {(name: string, ...args: string[]) => Promise<unknown>} sendCommand
 * @property {(keys: string[]) => Promise<(string | null)[]>} getValues
 * @property {() => Promise<unknown>} close
 */

/**
 * @param {string} library
 * @param {number} port
 * @returns {Promise<Client>}
 */
async function connectClient(library, port) {
  if (library === "ioredis") {
    const client = new Redis(port, "127.0.0.1");
    return {
      sendCommand: (name, ...args) => client.call(name, ...args),
      getValues: (keys) => client.mget(keys),
      close: () => client.quit(),
    };
  }
  const client = createClient({ url: `redis://127.0.0.1:${port}` });
  client.on("error", (error) => console.error(error.message));
  await client.connect();
  return {
    sendCommand: (name, ...args) => client.sendCommand([name, ...args]),
    getValues: (keys) => client.mGet(keys),
    close: () => client.close(),
  };
}

const [library, port, key] = process.argv.slice(2);
const client = await connectClient(library, Number(port));
const permit = String(await client.sendCommand("DB.PERMIT"));
const commitValue = () => client.sendCommand("DB.PUT", key, "edited", "PERMIT", permit);
const version = await commitValue().catch(commitValue);
const values = await client.getValues([key, "absent"]);
const reads = await Promise.allSettled(
  Array.from({ length: OVERLOAD_READ_COUNT }, (_, index) => client.sendCommand("DB.GET", `${index}`, "PRIMARY")),
);
const refusal = reads.find((read) => read.status === "rejected")?.reason.message.split(" ")[0];
console.log(`${version} ${values[0]} ${values[1]} ${refusal} ${await client.sendCommand("ECHO", "open")}`);
await client.close();
