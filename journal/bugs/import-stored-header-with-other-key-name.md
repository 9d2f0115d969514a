# `import` stores a header whose key column had another name

- **Found by:** a review of the fixes of `import`.
- **How it showed:** in concatenated exports, `sku,name,price` below `id,name,price` became the row `sku`.
- **Cause:** only the key column's name marked a line as a header.
- **Attempt, undone:** ed675f71 also refused a line of only text that had half of the other columns' names, or that followed a column of numbers. A tester of `import` then showed that it refused five of five ordinary files, such as settings with `10`, `30` and `EUR`, or the sizes `42`, `43` and `XL`.

## Why it stays open

A header without the key column's name cannot be told from data. `code,name`, `lamp,Lamp`, `desk,Desk`, `sku,title` is also a valid file of three rows, so any rule that refuses it refuses valid files of the same form. A list of usual column names would be a guess in one language. `test_second_header_without_name_of_key_column_is_no_row` is expected to fail.
