# Setting `cookie.domain` turned own edits off for users who had cookies

- **Found by:** an independent test of the Java client and the Spring starter.
- **How it showed:** browsers sent two cookies of each name, and 15 to 19 of 20 reads missed the edit.
- **Cause:** the starter read the first cookie of a name and wrote the other.
- **Fix:** the commit id is made of all values. With two tokens, neither is used, the request observes all commits, and the host-only one is deleted. Choosing one could pick a token of a lost history that no response can replace, which would refuse that user for ever.
- **Test:** `StarterIT.showsEditDespiteCookiesOfEarlierDomain`.
- **Cost:** one probe per request while a user has two tokens.
