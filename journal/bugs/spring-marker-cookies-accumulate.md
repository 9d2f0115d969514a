# Marker cookies accumulated until Tomcat answered 400

- **Found by:** an independent test of the Spring starter's fixes. No release has the bug.
- **How it showed:** with waves of 32 concurrent requests and one cookie jar, the jar reached 219 cookies, and 608 of 960 requests failed.
- **Cause:** each response added a marker, while concurrent responses all deleted the same eight.
- **Fix:** a request with more than eight markers sets one fixed marker instead of a new one. That marker matches no token and only expires. A server also sets it once eight requests with the same cookies have added a marker within 6 s.
- **Test:** `StarterIT.boundsMarkersOfConcurrentResponsesAndKeepsTheirFloors`.
- **Cost:** for 6 s, each of that user's requests probes the primary once. One wave still adds up to eight markers per server, so one that is spread over about 25 servers can reach Tomcat's limit.
