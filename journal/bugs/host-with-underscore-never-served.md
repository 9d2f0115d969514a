# init accepted a host name with an underscore, and the cluster never served

- **Found by:** a tester of the operator's tools.
- **How it showed:** every TLS connection failed with "Illegal given domain name".
- **Cause:** the configuration's syntax allows `_`, which the JDK refuses in a server name and in a URI.
- **Fix:** `init`, `member add` and `member replace --host` refuse a host that `URI` refuses. An existing file still loads, since nodes without TLS can be running with such a name.
- **Test:** `InitZonesTest.writesNothingForAHostNameThatTlsAndUrisRefuse`.
