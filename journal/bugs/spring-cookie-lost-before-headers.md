# An edit that committed before the headers got no cookie

- **Found by:** an independent test of the Java client and the Spring starter.
- **How it showed:** handlers that obtained the writer first, streamed, called `startAsync()` or reset the response. 11 to 20 of 20 next reads missed the edit.
- **Cause:** cookies were written when the stream was obtained, and only once.
- **Fix:** they are written before the handler and before every write, flush, close and `startAsync`, and are compared with the headers that the response really has.
- **Test:** `StarterIT.setsCookieBeforeFirstByteOfBody`, and `showsEachEditToItsUser` with a reset.
- **Cost:** one export of the token per write to the response, until its headers are sent.
