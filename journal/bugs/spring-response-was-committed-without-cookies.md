# A Spring `GET` that wrote could lose its cookies

- **Found by:** a tester of the Spring starter, and a tester of connectors.
- **Symptom:** The user missed their edit after `sendRedirect(location, status)` of Servlet 6.1, after a late `Content-Length`, and after a forward on Tomcat 11.
- **Cause:** The container committed the response in a call that the wrapper did not intercept.
- **Fix:** The wrapper has those methods, and a filter writes the cookies at the end of a forward. Undertow ignores headers during an include, and nothing shows that beforehand, so that handler must call `markRequestWriting()`.
- **Test:** `CookieWritingResponseTest` and `StarterIT.setsCookieBeforeForwardEnds`.
