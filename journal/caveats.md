# Trying the manual's caveats

A note in the manual does not fix a wrong answer. A model that had written none of the product therefore read each caveat,
warning and safety option at `b4d96b85`, except those of PostgreSQL, views and Spring, and tried them on a local cluster.

## Faults

| Caveat | What happened | Fix and test |
|---|---|---|
| The store's files are not encrypted. | They had mode 0644 in directories of 0755, so any local user could read the rows. | The member's directory has mode 0700 (`DataDirectoryTest`). |
| After two lost disks, stop the third member first. | If it kept running and the two returned with old disks, it continued the history, which still included the lost write's position. | A member starts a history if both others have restarted since the last start entry (`TwoLostDisksIT`). |
| After two lost disks, the third member refills the others. | It never did if it was running or had a snapshot, and nothing was logged. Ratis ignores a vote from an empty log once the candidate knows of a commit. | Such votes count, because the start-up gate makes a stricter check (`TwoLostDisksIT`). |
| A busy store keeps a generated request id for as little as 35 s. | By reading, a later repeat committed again, as the exception advises, and could undo another write. At 25,000 commits a second the retention computes to 145 s. | The id carries its time, and the store refuses a repeat that it may have forgotten (`GroupMemberTest`, `CommitTest`). |
| The client's default transport is plaintext. | By reading, `credential()` alone sent the secret unencrypted to a cluster with TLS, before the connection failed. | `build()` refuses that beyond loopback (`FenceCacheClientTest`). |
| Commands rewrite the configuration without its comments. | `config publish` deleted them. | The previous file is kept (`ConfigFileTest`). |
| Two of the three disks must be intact. | `init --hosts A,B` accepted two hosts without a word, so one of them held two disks. | It refuses, unless `--primary-hosts` asks for it (`InitCommandTest`). |

The first guess about two lost disks was that empty ones would let the caches keep a lost value. That experiment hung instead, which
exposed the ignored votes. Only old disks reached the expected fault, and only if the survivor had the longest log.

### Options for generated request ids

| Option | Verdict |
|---|---|
| Keep all for 10 minutes | Not built. That is 1.3 GB per member at 25,000 commits a second. |
| The client refuses a repeat after 30 s | Not built. An outage of a minute would leave each pending commit unknown, although an idle store still has its id. |
| The id carries a log position | Not built. It needs no clock, but the id exists before the client's first probe, and snapshots would need a new field. |
| **The id carries its second** | Chosen. No format changes. A client whose clock is over 4 s ahead reopens the gap by the excess. |

## Caveats that remain

| Caveat | Outcome | Why it stays |
|---|---|---|
| A Redis library resends a write that has no `ID`. | The resend reverted another writer's edit. With an `ID` it did not. | The gateway receives the same bytes as for a deliberate second write. Only refusing every write without an id would prevent it. |
| A chosen request id is kept for 10 minutes. | The independent check repeats ids for up to 500 s, and each commits once. | Such an id has no time, and memory is finite. |
| Never run two gateways with the same id and address. | The second cannot bind and exits. With another `bind_host` it ran, and 18 of 20 reads missed the other's write. | It needs that setting, or separate network namespaces. A random id for each process would make every restart wait for an eviction. |
| Disks and clocks are both set back. | Three restores of one copy with the clocks an hour behind: each gave `HISTORYCHANGED` and refused a lost version. None of 600 versions repeated. | Nothing that survives identifies the lost versions. A new history starts at one of at least 2^24 positions. |
| Idle clients can fill a connection limit. | With 10,000 idle connections, a gateway served an open one and gave a new one `OVERLOADED`. `scripts/check-limits` fills the cluster port. | The refusal is explicit, and beyond loopback only holders of a credential can cause it. A Java client that was closed would reconnect. |
| A flood of valid requests delays other callers. | See below. | No answer is wrong. |
| A loopback cluster on the built-in store needs no credential. | A local process reads and commits. Reserved keys, `Origin` and a foreign `Host` are refused, and so is a `bind_host` beyond loopback. | It is the documented way to try the product with `redis-cli`. |
| Every node's host has all five credentials. | Each has mode 0600. A gateway's host gets neither `signing.secret` nor `ca.key`. | The node credential can already read and write every row. |

A reply that waits in the caller's socket, and a cache in front of the client, add to the age of an answer. These were not tried.

### The 4.5 s of `native_unread_rows`

In that scenario of `scripts/check-limits`, 200 peers each ask a replica for 16 MiB at once. Admission counts rows, so the origin copies, signs and
encodes 3.2 GiB in one pass over its connections. All 12 stack samples were in those three steps. The well-behaved connection got three replies,
after 2, 4,371 and 2,349 ms, so the median was one pass and not a steady delay; the script now prints the reply count. A budget of bytes or of
event-loop time would turn the wait into refusals. It was not built.

## Guards that held

| Subject | Tried | Result |
|---|---|---|
| HTTP options | Misspelled and repeated query parameters; `If-Match` with `*`, a weak tag or a list; `Content-Range`; `Content-Encoding`; a query on a write | 400, and nothing changed |
| HTTP keys and values | `+`, `%2F`, `/../`, `;` and a final `/`; a value with HTML | Keys are unchanged. Values are `application/octet-stream` with `nosniff`. |
| RESP | `SET`, `DEL`, `WATCH`, `SELECT 1`, `FLUSHALL`, `CLIENT TRACKING`, an expiry, a quoted inline argument, `MAXSTALE 5001` | An error |
| `MULTI` | One key twice; commits mixed with reads; a bad token on the second command | Nothing committed |
| Tokens | A forged position or history with a valid checksum | Only that request failed. |
| `import` | A rounded, repeated or reserved key; a `Total` row; a short row | Exit code 2 with the line, and no row committed |
| `backup`, `restore` | An existing file; running members; a flipped bit; a truncated file | Refused, and nothing changed. A backup has mode 0600. |
| Members | `restart` and `member replace` while another member is down; `member remove` of one; `init` over a cluster | Refused |
| Configuration | Publishing an outdated file; `PUT /faults` by default | Refused |
| `uncached_prefixes` | Edited before and after a publication, with `down` and `up`; a `restore` | All 200 reads reached the primary each time. |
| TLS | Another cluster's authority; a replaced credential | Refused |

The [independent check](independent-check.md) tries the remaining ones under load: single old or empty disks, files copied back, member
changes, clock steps, size limits and each credential's permissions.
