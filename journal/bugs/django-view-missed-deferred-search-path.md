# A Django view missed a `search_path` that is set just before a query

- **Found by:** a tester of the connectors.
- **Symptom:** A view returned another tenant's row if a receiver of `connection_created` or an execute wrapper set the path.
- **Cause:** The observer was the outermost execute wrapper, and a closed connection was never checked.
- **Fix:** The cursor observes statements inside all wrappers, and from before the application's receivers. Once a process has seen a statement that can change the path, it checks each read on a connection whose next path is unknown.
- **Test:** `test_tenancy.py`.
- **Cost:** None in a process that runs no such statement. In another one, a view whose tables are in several schemas needs a connection for each read. Any other view needs one once after each distinct statement, so a receiver that sets a constant path keeps its hits independent of the database.
- **Still open:** A read before the process's first such statement is unchecked, because [checking it made hits depend on the database](django-view-ignored-unobserved-search-path.md). Likewise, a view whose tables were in one schema is not checked again until such a statement has run. `test_django_limits.py` shows the former.
