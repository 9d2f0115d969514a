# A slow caller's interrupted block committed its remainder

- **Found by:** a test of the first fix for interrupted `MULTI` blocks.
- **Symptom:** Lettuce reconnected within a block, and `EXEC` came over 200 ms after the next write, which committed by itself.
- **Cause:** Lettuce does not repeat `MULTI`.
- **Fix (partial):** If a gateway sees a Lettuce connection end within a block, those that open in the next 5 s have their first commits delayed for up to 30 s. Without that evidence, as at another or a restarted gateway, the remainder has the same bytes as a first write whose caller waits for the reply. Any finite delay then commits some remainder, and a long one stalls every such caller.
- **Test:** `InterruptedBlockTest.commitsNoSlowRemainderOfBlockThatThisGatewaySawInterrupted`.
- **Cost:** Another Lettuce connection that opens in those 5 s and sends only commits waits 30 s once.
