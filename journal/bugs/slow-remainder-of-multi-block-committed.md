# A slow caller's interrupted block committed its remainder

- **Found by:** a test of the first fix for interrupted `MULTI` blocks.
- **Symptom:** Lettuce reconnected within a block, and `EXEC` came over 200 ms after the next write, which committed by itself.
- **Cause:** Lettuce does not repeat `MULTI`.
- **Fix (partial):** If a gateway sees a Lettuce connection end within a block, those that open in the next 5 s have their first commits delayed for up to 30 s. Without that evidence, as at another or a restarted gateway, the remainder has the same bytes as a first write whose caller waits for the reply. Any finite delay then commits some remainder, and a long one stalls every such caller.
- **What cannot be told apart:** In two runs, a gateway crashes within a Lettuce block, and a new connection sends `HELLO`, `CLIENT SETINFO` and `DB.PUT b 130`, and then nothing for a time T. In the first it is the block's caller, which sends `EXEC` after T. In the second it is another program, which waits for the reply. The inputs are identical until T, even for a gateway with a durable record of open blocks, and the application chooses T. So a gateway that ever answers the second run's write commits half a block in the first. More knowledge could only select which ordinary callers wait longer.
- **Prevention:** The documented options rule the case out in the library (`GatewayClientsIT.lettuceWithoutReconnectsSendsNoWriteOnAnotherConnection`).
- **Test:** `InterruptedBlockTest.commitsNoSlowRemainderOfBlockThatThisGatewaySawInterrupted`.
- **Cost:** Another Lettuce connection that opens in those 5 s and sends only commits waits 30 s once.
