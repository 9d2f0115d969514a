# Without gateway.lock, an upgrade split the host's session

- **Found by:** a tester of the contracts with outside libraries.
- **How it showed:** after the lock file was deleted, a second gateway served beside the first, and a worker missed another's edits. The first one's stop then deleted the second one's sockets.
- **Cause:** the new gateway locked a new file of the same name, and a stopping gateway deleted its sockets by path.
- **Fix:** under the lock, a gateway sends `PING` to the existing socket, and refuses to start unless that connection is refused or reset. A mere connection would not do, since a killed process's socket can outlast its lock. A gateway deletes a socket only if it is the file that it bound.
- **What remains:** with the lock file deleted, a gateway that starts during its predecessor's last replies cannot see it. Java cannot lock the directory itself.
- **Test:** `test_successor_does_not_serve_beside_predecessor_whose_lock_file_was_deleted` and `test_stopping_gateway_deletes_only_its_own_sockets`.
