// It compiles only if the generated types accept the real value and reject the marked mistakes.
import assert from "node:assert/strict";
import { test } from "node:test";
import { connect } from "fencecache";
import { bindViews, type Values } from "./views.js";

test("reads a listing that has its generated type", async (context) => {
  const cache = connect(process.env.GATEWAY_URL as string, { credentialFile: process.env.CREDENTIAL_FILE });
  context.after(() => cache.close());
  const views = bindViews(cache);
  const page: Values["page"] = {
    id: 9007199254740993n,
    'a "title': "Lamp",
    status: "live",
    price: 9.5,
    tags: ["a", null],
    attributes: { a: 1 },
    stock: null,
    is_new: true,
    added_at: "2026-03-01T00:00:00+00:00",
    reviews: [{ score: 4 }, { score: 5 }],
    rating: { count: 2, avg_score: 4.5 },
  };
  const expected: Values["listing"] = { total_count: 1, items: [{ amount: 9.5, page }] };

  assert.deepEqual(await views.listing.get(7, 1), expected);

  // @ts-expect-error A listing's key has a page number.
  assert.equal(await views.listing.get(7), null);
  // @ts-expect-error The enum has no such label.
  assert.ok(page.status !== "sold");
});
