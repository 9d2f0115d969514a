# Every node's host held the admin credential

- **Found by:** a review of the documented limits.
- **Symptom:** Whoever could read one cache node's secrets could change the member list and the uncached prefixes.
- **Cause:** Nodes compared credentials with their values.
- **Fix:** They compare SHA-256 digests, and a host's `admin.credential` holds only the digest. The read, commit and monitoring credentials stay, because a node's own credential already reads and commits every row, and `status` and `restore` run on hosts.
- **Test:** `HostCredentialTest`.
- **Cost:** One digest per authentication. Commands that publish no longer work from a host's directory.
