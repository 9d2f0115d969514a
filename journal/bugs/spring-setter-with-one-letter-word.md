# The column `x_coord` did not reach `setXCoord`

- **Found by:** following a lead from an independent test of the clients.
- **How it showed:** the property kept its default, without an error.
- **Cause:** Jackson derives the name `xcoord` from that setter.
- **Fix:** `x_coord` is an alias of such a setter.
- **Test:** `StarterIT.decodesSetterWhoseFirstWordIsOneLetter`.
- **Cost:** none.
