# A Django release read another release's view

- **Found by:** a tester who followed the manual as a newcomer.
- **How it showed:** during a deploy, `get(pk=1)` of the running code returned product 8. A new `where` was ignored until `install`, and `check` passed.
- **Cause:** the key prefix depended only on the class name.
- **Fix:** the installed name has a [digest of the definition](../django-view-names.md). `check` verifies that it is installed, and `prune` uninstalls older ones.
- **Test:** `test_django_releases.py::test_two_releases_read_their_own_views`, `ReadPolicyTest`, `ReadTest.appliesUncachedPrefixToEveryDefinitionOfItsView`.
- **Cost:** keys are 13 bytes longer, and a changed view starts with an empty cache. Other readers need an explicit `name`, which installs a second copy.
