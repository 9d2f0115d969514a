# `import` took a product named "Key" for a header

- **Found by:** an independent test of the PostgreSQL fixes.
- **How it showed:** the row `spare,Key,7` below `key,title,stock` was refused.
- **Cause:** any cell with the name of the key column made a row with a text key doubtful.
- **Fix:** a line with a number in another cell is a row, unless its key is that name.
- **Test:** `ImportCommandTest.keepsRowWithKeyNameAndNumber`.
- **Cost:** a second header is read as a row if it moves the key column, shares no other name, and has a number as a name.
