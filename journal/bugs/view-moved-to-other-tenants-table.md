# `install` moved a view to another tenant's table

- **Found by:** a tester of connectors.
- **Symptom:** With a schema per tenant, the second tenant's `install` exited with 0, and the first then read the second's rows.
- **Cause:** A view replaced any installed view of its name, whichever schema `search_path` gave its tables.
- **Fix:** `RedefinitionCheck` refuses to exchange any table of a view for one of the same name in another schema, while the former exists.
- **Test:** `RedefinitionIT.movesViewToAnotherSchemaOnlyWithItsTable`.
- **Cost:** A deliberate move needs `uninstall` first, or a new name.
