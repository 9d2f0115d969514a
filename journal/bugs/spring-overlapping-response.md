# An overlapping response undid an edit, or made a reader go backward

- **Found by:** an independent test of the Java client and the Spring starter.
- **How it showed:** of two parallel requests, the slower one's cookie replaced the token of the other. The next page missed a commit made with `execute`, or a version already shown, in 30 of 30 rounds.
- **Cause:** only SQL commits had a second cookie. All other floors were in one cookie, where the last response wins.
- **Fix:** each new token comes with a six-second marker cookie, named by its hash. A marker of any other token shows that one was overwritten, and the next read then observes all commits. A response deletes only markers that its token covers. Cookies with fixed names cannot do this, since the slower response overwrites them all. Naming the marker by position would fail when two responses read different keys of one transaction.
- **Test:** `StarterIT.keepsFloorOfResponseThatASlowOneOverwrites`.
- **Cost:** 27 bytes of request header per overlapping token, until the next response or for six seconds, and one probe after an overlap.
