# Breadcrumbs repeated a root that is its own parent

- **Found by:** a tester who built an application.
- **Symptom:** The path was `[1, 1, 1, 1, 1, 1, 1, 1, 1, 2]`, while a join with `ancestors` has each row once.
- **Cause:** The recursion had only the depth limit.
- **Fix:** It ends before a primary key that it has seen, including the row's own.
- **Test:** `ViewEvaluationIT.endsAncestorsBeforeRepeatedRow`. `ViewShapeIT` expected a row among its own ancestors, and now expects the whole value without it.
- **Cost:** None.
