# Expanding references

A cached view holds the keys that it references, and the reader splices their values in. That happens on every read of a page, so no JSON is parsed: sizes are summed first, which enforces the 16 MiB limit before any allocation, and each byte is copied once.

## Dangling references

The rule is to read the older of a reference and its absent row again, with the newer one's `validFrom` as the floor. On PostgreSQL, `validFrom` is the head at the time of the read, so two database reads would overtake each other without end. An unchanged version is the same state, so a part keeps the lowest `validFrom` seen for it, and a really absent row is confirmed in two passes. A referrer that changes during each of twelve passes fails the read.

## Where the time goes

A listing of 24 pages and 15.6 kB, with every part in the near cache, took 27 µs on a busy machine. Its profile is flat:

| Step | Share of samples |
|---|---|
| Near-cache lookups and the freshness rule | 31% |
| Decoding templates, and finding their keys' parts | 20% |
| Allocating and copying the result | 15% |
| Checking the limits | 9% |

Keeping expanded values, and validating them by their parts' versions, would leave little but the lookups. It was not built: it needs a second memory budget, and in a short run on that machine (`bench views --parts reads --products 50000`) listings already cost 34 times less CPU than the SQL join.
