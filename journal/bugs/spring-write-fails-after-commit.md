# The starter threw from SQL writes that had committed

- **Found by:** an independent test of the Java client and the Spring starter.
- **How it showed:** a `TaskDecorator` copied the request's attributes to a task that outlived the request. Its first write committed and then threw, and the other nine did not run.
- **Cause:** to find the user's session, the recorder read an attribute of a request that the container had recycled.
- **Fix:** a request that cannot be read has no session. Recording also no longer needs the client bean, whose creation inside a write could fail under lazy initialization or at shutdown.
- **Test:** `StarterIT.commitsInTaskThatOutlivesItsRequest`.
- **Cost:** none.
