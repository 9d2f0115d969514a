# A Django view's name denotes one definition

A view's key prefix came from its class name. During a deploy, the running release therefore read the next release's definition: after a change of `key`, `get(pk=1)` returned product 8. Before `install`, a new `where` was ignored.

| Option | Why not, or why |
|---|---|
| `install` refuses to redefine a name | New code that runs before `install` still reads the old definition, and every added field needs a new name. |
| A digest in each value | An absent answer has no value, and two releases could not both be served. |
| The first definition keeps the plain name | Each process would have to ask the database which name has its definition. |
| **A digest in the name** | A release reads its own definition or fails. Old views remain until `prune`. |

The digest covers the entry of the views file, which names the referenced views with their digests. The constants of `in` are sorted, because a set's order differs between processes.

## `uncached_prefixes`

`product_page:` must keep covering the view, whenever the operator adds it.

| Option | Why not, or why |
|---|---|
| `product_page:DIGEST:` | It overlaps the installed `product_page:`, so the first deploy could not run beside the previous release. `product_page:42` would also stop matching. |
| `install` refuses if a prefix covers only the plain name | It misses a prefix that is added later, in an emergency. |
| **Clients match `NAME@DIGEST:REST` as `NAME:REST` too** | It is the same single comparison unless the first difference is an `@`. |

Earlier releases allow no `@` in a view's name, so no existing view changes its meaning, and an old `fencecache` refuses the new views. An old gateway would cache them, so gateways are upgraded first.

## Other readers

Programs in other languages need a stable prefix. Leaving the digest out of a view with an explicit `name` would have kept the bug for those views. Such a view is installed twice instead, and Django reads the copy with the digest. Installing every view twice would double the cost of writes for all users.

`prune` removes only other definitions of the project's own names, since several projects can share a database.
