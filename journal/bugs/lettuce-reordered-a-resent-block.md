# Lettuce resent a `MULTI` block in another order

- **Found by:** an independent test of the clients, in 8 of about 5,500 resets.
- **Symptom:** One write of eight committed alone, or a block committed as several transactions.
- **Cause:** After a reset, Lettuce can resend a write after its block's `EXEC`.
- **Fix (partial):** The writes that arrive together with a refused `EXEC` are refused too, up to the next `MULTI`.
- **What cannot be told apart:** `MULTI a EXEC b` is both a reordered block and an ordinary pipeline of a block and a write. The gateway must also commit `a` before it can know whether `b` follows. The same holds for `a MULTI b EXEC`, which Lettuce 6.6.0 also sent.
- **Prevention:** The documented options rule the case out in the library (`GatewayClientsIT.lettuceWithoutReconnectsSendsNoWriteOnAnotherConnection`). With them, about 12,700 connections that were reset under load split no block.
- **Test:** `InterruptedBlockTest.commitsNoWriteThatLettuceResendsAfterExecOfItsBlock`.
- **Cost:** A separate write that is pipelined behind an interrupted block gets `INDETERMINATE`.
