# `import` stored rows under wrong keys or with altered values

- **Found by:** an independent test of the operator's tools.
- **Symptom:** An optional JSON field changed the key or the shape of the value, `4.00638e+12` passed as a key, keys lost their spaces, and a quoted column name turned on the trimming of cells.
- **Cause:** Defaults were chosen per record, and three patterns were too narrow or too wide.
- **Fix:** Mixed shapes, rounded keys and CSV keys with outer spaces are refused. Padding is detected outside quotes only.
- **Test:** `ImportCommandTest.namesTheLineOfAnError`, `keepsSpacesBelowAQuotedNameWithADelimiter`.
- **Cost:** Such files need an option or an edit.
