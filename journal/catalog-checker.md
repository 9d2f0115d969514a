# Checking views

A view's value comes from several rows, and its version from the cache, so the checker for single rows could not judge it.

| Option | Result |
|---|---|
| Compare with a SQL query after each read | Races with the writers, and trusts the query that is being tested. Not built. |
| Make each transaction rewrite a whole page from one tag | Fits the existing checker, but every write then touches the root row, which hides a missing invalidation by an embedded row. Not built. |
| Split each answer into the parts that a transaction can change alone | Chosen. |

Each part has self-describing text and a revision from a sequence that the writers advance under a lock. The existing checker then judges a part as it does a row, with no second implementation of the promises. Parts that an answer lacks are logged as absent, so a listing that misses a product is a stale or wrong read of that product's entry.

- A product's category appears in its page and in two listings. It has three ids, because monotonic reads hold per key.
- An edit writes the product and its first variant in one transaction, and the reader requires both to agree. That checks that embedded rows are one snapshot.
- A listing has at most 32 candidates and a limit of 32, so absence is decidable from one product's history. The cut at a limit is therefore not checked here.
