# The tag of a `PUT` validates a body that PostgreSQL converted

- **Found by:** an independent test of the gateway.
- **Symptom:** A `PUT` of `9.999` stores `10.00` and returns the row's `ETag`. A client that caches its own body under that tag gets 304 for it. RFC 9110, section 9.3.4, forbids a validator in that response.
- **Not fixed:** Every fix breaks the documented API, in which a `PUT` returns the version in quotes, a `GET` returns the same, and a matching `If-None-Match` gets 304. Let one client hold its `PUT`'s body and another a `GET`'s body of version 7. Both send `If-None-Match: "7"`, and the first needs 200 where the second is promised 304. So one of the three statements must go:

  | Change | Breaks programs that |
  |---|---|
  | No `ETag`, as the RFC requires | pass it to `If-Match` or read the version from it |
  | Another spelling, such as `"07"` | compare it with a `GET`'s tag to recognize their own write |
  | A weak tag | do either; and `If-None-Match` compares weakly, so it fixes nothing |
  | No 304 for such rows | poll with `If-None-Match` to detect changes |

  A receipt proves equal bytes for no row that is served as JSON, so nearly every `PUT` on PostgreSQL would be affected. HTTP caches are not at risk, since they never store the body of a `PUT`.
- **Test:** `test_tag_of_put_validates_only_its_body`, as an expected failure.
