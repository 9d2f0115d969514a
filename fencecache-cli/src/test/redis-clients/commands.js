// @ts-check
// Sends commands through ioredis for ProgramClient in tests/resends/clients.py. Usage: node commands.js PORT
import { createInterface } from "node:readline";
import { Redis } from "ioredis";

/** @type {Redis | undefined} */
let client;
for await (const line of createInterface({ input: process.stdin })) {
  if (client === undefined) {
    client = new Redis(Number(process.argv[2]), "127.0.0.1", { password: line });
    client.on("error", () => {});
    continue;
  }
  const [id, name, ...args] = line.split(" ");
  client.call(name, ...args).then(
    (reply) => console.log(id, "ok", [reply].flat().join(" ")),
    (error) => console.log(id, "error", error.message),
  );
}
client?.disconnect();
