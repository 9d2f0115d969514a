# `import` stored a header whose key column had another name

- **Found by:** a review of the fixes of `import`.
- **How it showed:** in concatenated exports, `sku,name,price` below `id,name,price` became the row `sku`.
- **Cause:** only the key column's name marked a line as a header.
- **Fix:** a line of only text is refused too if it has half of the other columns' names, or if every row above has a number in one column.
- **Test:** `ImportCommandTest.refusesHeaderWithoutTheKeyColumnName` and `keepsRowThatResemblesHeaderInOneCell`.
- **Cost:** a valid file with such a line needs `--single-header`. An example is the first row of only text in a file that is sorted with its numeric keys first.

## What stays open

A header with only new names, below columns that all have text, cannot be recognized. `code,name`, `lamp,Lamp`, `desk,Desk`, `sku,title` is also a valid file of three rows, so any rule that refuses it refuses valid files of the same form. A list of usual column names would be a guess in one language. `test_second_header_without_name_of_key_column_is_no_row` is expected to fail.
