// Shows a seller their own SQL edit, with node-postgres and ioredis connected to a gateway.

/**
 * With an ORM, send DB.SYNC after its commit.
 * @param {import("pg").Pool} database
 * @param {import("ioredis").Redis} cache
 * @param {number} productId
 * @param {string} title
 * @returns {Promise<string>} a token for the seller's cookie
 */
export async function renameProduct(database, cache, productId, title) {
  await database.query("UPDATE product SET title = $1 WHERE id = $2", [title, productId]);
  return cache.call("DB.SYNC");
}

/**
 * @param {import("ioredis").Redis} cache
 * @param {number} productId
 * @param {string} [token]
 * @returns {Promise<Record<string, unknown> | null>}
 */
export async function getPage(cache, productId, token) {
  const [value] = await cache.call("DB.GET", `page:${productId}`, ...(token ? ["TOKEN", token] : []));
  return JSON.parse(value);
}
