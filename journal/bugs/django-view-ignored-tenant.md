# A Django view showed one tenant another's rows

- **Found by:** a second tester of the connectors.
- **How it showed:** a view returned the installed schema's row after a middleware had set `search_path`, and a row that the default manager hides from the request's tenant. A model that a router sends elsewhere read as absent. A second deployment's `install` moved the first one's view to its own schema.
- **Cause:** the manager was inspected once, when no tenant is set. Nothing looked at routers or the path, and a view's name did not depend on it.
- **Fix:** each read checks the routers, and the fields by which the manager filters at that moment. After a statement that sets `search_path`, it compares the tables that the path selects with the installed ones. A path in the connection's options is part of the digest.
- **Test:** `test_tenancy.py`, `test_deployments_of_two_schemas_keep_their_own_views`.
- **Cost:** each read builds the query of a manager that overrides `get_queryset`. `where` or `key` must name each of its fields, where any `where` sufficed. A backend that overrides `_cursor` costs a query per read.
- **Sibling:** a manager's query class could add a filter in `get_compiler`. The check reads the compiler's query, as `test_django_limits.py` shows.
- **Not covered:** [a path that is set past Django's cursors](django-view-ignored-unobserved-search-path.md).

Without the network, a view's read of one row took 13 to 21 µs in the previous release, and takes 25 to 32 µs with all checks of its context, key and session. With a filtering manager it takes 81 to 98 µs. These are three alternating runs on a busy machine, on which a hit through a gateway took about 150 µs.
