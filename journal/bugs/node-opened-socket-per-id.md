# Node opened a socket for each id at the start of a key

- **Found by:** a reviewer of the client packages.
- **Symptom:** 200 concurrent reads of `tenantN:profile` opened 128 sockets, which never closed. No release had this bug.
- **Cause:** The text before the first colon counted as a table, and each table got a socket.
- **Fix:** Beyond eight busy prefixes, a pipeline shares a socket whose oldest pending one is under 100 ms old. Idle sockets close after 10 s.
- **Test:** `socket-pool.test.js`.
- **Rejected:** One shared socket, with delayed reads repeated on others. It doubles the load on a slow gateway, and a discarded reply can be the only report of lost commits.
