# A half-closed connection lost commands

- **Found by:** an independent test of the gateway, and a review of earlier fixes.
- **Symptom:** A pipeline of over 256 commands ended early without an error. One rejected commit got all later ones refused. A Lettuce connection's first commit was discarded if its input ended within 200 ms.
- **Cause:** Netty's epoll channel throws if reading is enabled after the end of input. The retry after a refused predecessor counted as a resend for a caller that had gone. Nothing released the delayed commits.
- **Fix:** Reading is left alone after the end of input. That retry is allowed within 1 s of its attempt. The end of input releases the delayed commits, unless a block has just been interrupted.
- **Test:** `GatewaySocketTest.answersLongPipelineOfCallerThatHasEndedItsOutput`, `CommitTest.commitsSuccessorOfRefusedCommitAfterCallerHasHalfClosed`, `InterruptedBlockTest.answersFirstCommitWhenInputEnds`.
- **Cost:** None.
