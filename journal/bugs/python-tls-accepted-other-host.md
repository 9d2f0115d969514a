# The Python package accepted a certificate for any host

- **Found by:** a tester of the connectors.
- **Symptom:** With redis-py 5, a server with a public certificate for another host received the credential.
- **Cause:** redis-py checks the host name by default only since version 6, and it always trusts the system's authorities.
- **Fix:** `Client.from_url` enables the check for `rediss://`, unless the caller has disabled verification.
- **Sibling:** The Node package uses Node's `tls.connect`, which checks the host name by default.
- **Test:** `test_tls.py`, which also runs on the oldest supported redis-py.
