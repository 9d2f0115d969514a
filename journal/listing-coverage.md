# Which queries of real shops fit a view

## Problem

The listing features were designed from a description of three shops, and nobody had declared a real shop's pages with them.

## Method

We ran Vendure 3.4.4 and EverShop 1.2.2 on PostgreSQL with their sample data, sent the GraphQL queries of their product, category and menu pages, and recorded the distinct `SELECT` statements. A model that had not written the features declared views, installed them and classified the statements. A statement fits if views return its rows, possibly as embeds or references, with no filtering, sorting or counting in the application. Both schemas needed indexes, which one run of `install` printed.

The items and counts of six keys, among them every paged listing that the shops' pages use, equalled the shops' own answers. The other views were only installed. django-oscar was not tried, because its package could not be installed here.

| | Vendure | EverShop | Both |
|---|---|---|---|
| Statements | 48 | 22 | 70 |
| Fit at first | 38 | 15 | 76% |
| With `distinct`: a product once per list, and a language fallback | 46 | 15 | 87% |
| With `or`, and a join of ancestors for subcategories | 46 | 19 | 93% |

No category listing of either shop fitted at first. These still do not:

- Facet values with their counts (one statement in each shop), and the unbounded list of ids from which EverShop computes them.
- A price range per search result, over only the variants in the collection.
- One row per group of invisible variants, with `HAVING`.

Vendure falls back to any other language. `distinct` takes the first by one column's order, so it matches only if the preferred language sorts first or last. A tree that is stored as paths, as in django-oscar, needs a table that links each product to all of its categories.

## Renaming a column

| Option | Result |
|---|---|
| A field lists several column names | Not built. It covers only `columns`, and the trigger holds the name too. |
| The origin rewrites the definitions by column number | Not built. Reads would wait for that, and the user's file would be outdated. |
| **`install --migration` runs the user's SQL in its own transaction** | Covers keys, joins, filters and dropped columns. The table stays locked while the script is planned. |
