# Clients that read no large hits exhausted a cache node's memory

- **Found by:** `scripts/check-limits native_unread_hits`.
- **How it showed:** with 500 connections that requested 1 MiB values and read nothing, a node with 256 MiB of direct memory threw `OutOfMemoryError` and served no one.
- **Cause:** the buffer limit counts unsent bytes. A long hit was copied into one buffer, which grew to 2 MiB if another frame preceded it, and was written in slices. The whole buffer stayed allocated until the last slice was sent.
- **Fix:** each slice has its own buffer, which is freed once the kernel has taken it. A failed allocation closes only its connection.
- **Test:** `SendQueueTest`.
- **Cost:** none. On a busy machine, the sending thread used 0.32 to 0.35 µs of CPU for a hit of 1 KiB (before: 0.29 to 0.40), 31 to 37 µs for 200 KiB (33 to 39) and 256 to 311 µs for 1 MiB (305 to 347). These are three alternating runs of the transport alone over loopback, each the best of six loops.
