# One locked table failed a Node process's reads of all tables

- **Found by:** a tester of the client packages.
- **Symptom:** With 200 misses a second of a locked table, 289 of 300 hits of another table failed.
- **Cause:** All reads shared one socket, whose replies are ordered.
- **Fix:** A busy socket serves only pipelines with the same key prefixes, and the plain client batches by them. A socket that has timed out is closed, since the gateway may still be running its commands.
- **Test:** `session.test.js`, which withholds one table's commands.
- **Cost:** Each of a client's two pools can have 128 sockets, where the client had 17.
