// Prints how many of 100 edits the next read, on another connection, does not show.
// With the argument "no-token", the read omits the edit's token.
import { Redis } from "ioredis";
import pg from "pg";
import { getPage, renameProduct } from "../../../../../examples/recipes/own-edits.mjs";

const PRODUCT_ID = 3;
const EDIT_COUNT = 100;

const database = new pg.Pool({ connectionString: process.env.DATABASE_URL });
const writer = new Redis(process.env.CACHE_URL);
const reader = new Redis(process.env.CACHE_URL);
let missCount = 0;
for (let index = 0; index < EDIT_COUNT; index++) {
  await getPage(reader, PRODUCT_ID);
  const title = `Node ${process.pid} ${index}`;
  const token = await renameProduct(database, writer, PRODUCT_ID, title);
  const page = await getPage(reader, PRODUCT_ID, process.argv[2] === "no-token" ? undefined : token);
  missCount += page.title === title ? 0 : 1;
}
console.log(missCount);
await Promise.all([database.end(), writer.quit(), reader.quit()]);
