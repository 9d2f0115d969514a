# An upgrade step moved the files of running store members

- **Found by:** an independent test of the operator's tools.
- **How it showed:** on hosts with a replica and a member, the members failed at their next log segment.
- **Cause:** the changelog said to move the host's whole `nodes/` when one node stops.
- **Fix:** it names that node's directory, as the program's error does.
- **Test:** none in the project, since only the text changed. The corrected step passed on three hosts.
