# A write's first copy arrived after its resend, and reverted a later write

- **Found by:** an independent test of the clients, with redis-py 7.4 and 3.6 s of packet loss.
- **Symptom:** redis-py timed out, closed its socket and resent a write without an id. The caller's next write was acknowledged too. The row then returned to the first value, in 5 of 5 rounds.
- **Cause:** TCP keeps retransmitting the data of a closed socket. `ResendDetector` checked only newer connections against older ones, and the gateway started the commit before it read the FIN behind it.
- **Fix (partial):** A commit without an id from redis-py starts only after the current I/O event, and is refused if its input has ended, since that library never half-closes. That suffices only if the FIN arrives with the data. In addition, the gateway keeps the fingerprints of the last 16,384 writes that began a connection of Lettuce, ioredis or redis-py. The same write on an older connection that has been idle since waits 100 ms for a FIN, and is refused if one arrives.
- **Defect of the first fix:** Only the gateway that got the resend waited. TCP retransmits the FIN after the data, so with a resend to another gateway a second test still lost 7 of 10 later writes. Each gateway now reports a connection's first write without an id to the others.
- **What cannot be told apart:** For HTTP or a library without a name, a write and a FIN are also what netcat sends before it reads the reply. Lettuce and ioredis send them when a program writes and closes without waiting, and that write must commit, so a gateway that has not learned of the resend commits it. A FIN that is lost for over 100 ms leaves the same input as a pooled connection's new write.
- **Test:** `ResentWriteTest.refusesFirstCopyThatArrivesAfterItsResendOnlyIfItsLibraryHasClosed`, `refusesFirstCopyOfResendToAnotherGatewayOnlyIfItsLibraryCloses`, `refusesWriteWithoutIdThatArrivesWithCloseOfSynchronousLibrary`. For the remainder, `test_delayed_first_copy_of_unnamed_library_keeps_later_write`, as an expected failure.
- **Cost:** One event loop task per commit without an id from redis-py. One message to each other gateway per connection that begins with such a write. 100 ms for a pooled connection that repeats a newer connection's first write. If redis-py closes during a pipeline, its unsent writes without ids no longer commit.
