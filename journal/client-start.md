# The start of a client

## Problem

`lost_deletes` in `gray_failures.json` restarts a quarter of the clients. It had 99.59% of reads on time and 0.04% errors, against 99.91% and none at 31cc311.

**Wrong guess:** that the removed class preloading caused this, and that the client's own queue refused the reads. The runner had changed. At 31cc311 it excluded a restarted client until its first probe, and gave it compiler flags. From 2283bea it scored the client while that still loaded classes and connected. And the refusals came from the primary, and remained with a longer queue. Reads that had waited for the connections started together, with a first floor that backlogged cache nodes and lagging replicas had not reached. One small run had 362 such misses, 174 refusals by the primary and 177 failed keys.

Users had a problem too: after the first probe, a JVM with one core still fell a second behind.

## Options

| Option | Assessment |
|---|---|
| Preload classes | Compiles nothing. Not built. |
| Read from a fake node in the process | Misses Netty and TLS, or opens a listener in the application. Not built. |
| Read a reserved key | Needs a key that every database serves, and delays every test and tool. Not built. |
| Read the cluster's hot keys | Chosen. They are cached, the reads also start the near cache's feed, and an idle cluster has none. |

## Measurements

A throwaway driver started four JVMs on four vCPUs of an AMD EPYC VM, with TLS to 24 cache nodes. From the return of `build()`, each read 4,000 keys/s and committed 250 times a second. The figures cover the first 7 s of all four, 91,000 requests: medians and ranges of three runs.

| `build()` waits for | Its duration, s | Over 10 ms | Over 50 ms | Errors | Database reads, with the warm-up's |
|---|---|---|---|---|---|
| Nothing | 0.15 | 33,745 (33,703-38,226) | 32,792 | 1,376 (460-6,964) | 2,456 |
| The first probe, as before | 0.9 | 19,658 (14,337-24,534) | 18,234 | 0 | 1,295 |
| + 1 s of warm-up | 1.9 | 3,263 (983-3,448) | 669 | 0 | 445 |
| + 2 s | 2.8 | 594 (406-633) | 1 | 0 | 286 |
| + 3 s, the default | 3.9 | 552 (270-895) | 0 | 0 | 141 |
| + 6 s | 6.8 | 279 (21-444) | 0 | 0 | 171 |

The warm-up itself made about 35 database reads per client, and stops at 100. Every row has the longer queue of a new client, half of the timeout instead of 250 ms, whose own gain was not measured. It came from the wrong guess above, and `ReadTest`'s saturation case had to skip a client's first 10 s to pass with it. It was therefore removed; 8ff3121 has it. These runs were not repeated without it.

The runner now gives a restarted client the default warm-up, and so excludes it for up to 3 s more. Without that, `lost_deletes` had 99.18% to 99.47% on time and 46 to 123 errors in three runs at `--scale 0.1 --cache-count 16 --client-count 8`. routing.md has the figures with it.

## Left

The warm-up [ended early in the slowest JVMs](cold-clients.md), and now continues in the background.

A client with `connectTimeout(ZERO)`, such as a gateway, has no warm-up by default. Commits are not warmed up. The hot set ends 8 s after the cluster's last subscriber, so a deploy that stops every process for longer finds no hot keys. A deploy with 80 nodes was not part of these runs.

## All clients at once

The 0.17% of failed reads in the deploy of `daily_events.json` did not recur on one 32-vCPU machine. Three runs used `--scale 0.1 --client-count 16`, a preload of 12 s, a warm-up of 5 s and a deploy phase of 18 s in which all clients were killed together. In each, 0.000% of that phase's 365,000 to 380,000 reads failed, and no answer was wrong. The cause of the failures with 100 clients and 80 nodes is still unknown.

## Starts on shared processors

One run had 6 cache nodes, 4 clients, 4,000 reads/s and 250 writes/s, confined with `taskset` to 8 vCPUs of a busy machine. No read failed when all clients restarted together, nor when all cache nodes did. 0.17% and 0.59% of those phases' writes took over 100 ms, against none before. All 277,689 answers were right, and no write was lost.

A gateway was started three times on one vCPU under about 4,800 reads/s. None of the 71,800 reads in the first 5 s after it opened its ports failed: it [listens only once it is ready](bugs/gateway-listened-before-it-was-ready.md).

The promises allow a slow commit and an explicit timeout, so these are limits of speed. The runs do not explain the failures at full size.
