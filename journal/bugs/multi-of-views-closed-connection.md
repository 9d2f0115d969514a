# A MULTI of views closed a caller that read its replies

- **Found by:** a tester of the gateway's limits on parts.
- **Symptom:** One `MULTI` of 2,500 `GET`s of views with 500 references, a reply of 24 MB, was closed by `buffer_memory`. So were up to 17 of 32 callers with 200 such `GET`s each.
- **Cause:** Each element had its own guarantee in `ExpansionQueue`, so all started at once. Each then kept its parts' objects until the reply, at 300 bytes a part.
- **Fix:** The elements share one guarantee. A complete view keeps `PackedParts`: each part's key and `validThrough`, 10 bytes plus the key. The second check of the floors is the same as before.
- **Rejected:** Discarding an element's parts once its predecessors are prepared. Later elements would wait for that, one round trip at a time, and one expired element would make all later ones be read again.
- **Test:** `ViewMemoryTest`.
- **Cost:** Packed parts count towards `buffer_memory` but not towards the limit on one reply. At the defaults, a `MULTI` whose parts' keys exceed about 200 MB is still closed.
