# A credential left loopback unencrypted

- **Found by:** independent tests of the Java client and of the operator's tools.
- **Symptom:** A client with a loopback seed sent its credential to a remote primary without TLS. `member add --host` extended a loopback cluster without TLS.
- **Cause:** The client checked only its seeds. The command took the generated `"tls": false` for a choice.
- **Fix:** The client checks each connection before it opens a socket. The command refuses.
- **Test:** `FenceCacheClientTest.sendsNoUnencryptedCredentialToALaterMemberBeyondLoopback`, `InitCommandTest.refusesToExtendLoopbackClusterWithoutTls`.
- **Cost:** One pattern match per connection.
