// Prints how many of 100 edits the next read, on another connection, does not show.
// With the argument "no-token", the read omits the edit's token.
import { Redis } from "ioredis";
import pg from "pg";

const PRODUCT_ID = 3;
const PAGE_KEY = `page:${PRODUCT_ID}`;
const EDIT_COUNT = 100;

const database = new pg.Pool({ connectionString: process.env.DATABASE_URL });
const writer = new Redis(process.env.CACHE_URL);
const reader = new Redis(process.env.CACHE_URL);
let missCount = 0;
for (let index = 0; index < EDIT_COUNT; index++) {
  await reader.call("DB.GET", PAGE_KEY);
  const title = `Node ${process.pid} ${index}`;
  await database.query("UPDATE product SET title = $1 WHERE id = $2", [title, PRODUCT_ID]);
  const token = await writer.call("DB.SYNC");
  const options = process.argv[2] === "no-token" ? [] : ["TOKEN", token];
  const [value] = await reader.call("DB.GET", PAGE_KEY, ...options);
  missCount += JSON.parse(value).title === title ? 0 : 1;
}
console.log(missCount);
await Promise.all([database.end(), writer.quit(), reader.quit()]);
