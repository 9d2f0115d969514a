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

With the reader changed to repeat each key's first answer, a 7 s run reported 1,302 violations of P2, 4,519 of P3 and 5,962 of P4. The check's first real run found that the Java client returned unexpanded templates.

## First results

`./fencecache run workloads/catalog_sale.json --database postgres --cache-count 16`, on a 32-vCPU machine that other work shared. No run had a violation, in 192 million checked parts.

| Commit | Other work during `sale` | On time: `sale`, `backlog`, `all_failures` | Failed in `all_failures` |
|---|---|---|---|
| 44ac23a | 14 CPUs | 44%, 29%, 44% | 29% |
| 5757b91 | 12 CPUs | 55%, 51%, 38% | 28% |
| 5757b91 | 3 CPUs | 51%, 63%, 58% | 21% |

**Wrong guess:** that the other work explained the first two rows. The third is no better in `sale`, and postgres-late-reads.md has the causes. At scale 0.02 with two clients, `sale` had 99.5%. The clients' compilers still took 59 of their 217 µs per request. In one profile under contention, the check of the JSON had 18% of the event loop's samples. Reads that follow `observeDatabaseCommits()` took at least 25 ms at the median, even in the warm-up.
