# An upgrade by `uninstall` left other views' embeds wrongly paired

- **Found by:** a tester of the fixes to views and listings.
- **How it showed:** `uninstall --view` of an ambiguous view converted the schema, and other views still showed the rows of another parent. The example in the refusal also reversed a working embed when it was copied.
- **Cause:** only `install` paired the embeds of older formats. The example always followed the primary key.
- **Fix:** both commands pair the views that remain, and refuse an ambiguous one. The refusal prints the whole object for each order, and says which one the older formats used.
- **Test:** `ViewUpgradeIT.pairsEmbedsAgainOnceAmbiguousOneIsUninstalled`, `refusesUninstallThatWouldUpgradeAmbiguousEmbed`.
- **Cost:** several ambiguous views must be uninstalled or redefined in one command.
