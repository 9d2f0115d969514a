package dev.fencecache.spring;

import dev.fencecache.client.FenceCacheClient;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.springframework.http.HttpHeaders;
import org.springframework.http.ResponseCookie;
import org.springframework.web.util.WebUtils;

/**
 * Carries a {@link UserSession} through one request, in two cookies.
 *
 * <pre>
 * PREFIX_commit   a random id, replaced by each request that commits
 * PREFIX_session  ID.TOKEN, where TOKEN has observed the commits behind that ID
 * </pre>
 *
 * <p>With one cookie, a slow response could replace the token of an edit with an older one. Here it
 * only makes the two ids differ, and the next read then observes the commits again. Thread-safe.
 */
final class SessionCookies {
  private static final String NO_OBSERVED_ID = "none";
  private static final Pattern VALUE_SYNTAX = Pattern.compile("[\\w.-]{1,1024}");

  private final FenceCacheClient client;
  private final FenceCacheProperties.Cookie properties;
  private final boolean secure;
  private final String commitId;
  private String sessionValue;
  private @Nullable UserSession session;
  private boolean commitIdReplaced;

  SessionCookies(
      FenceCacheClient client, FenceCacheProperties.Cookie properties, HttpServletRequest request) {
    this.client = client;
    this.properties = properties;
    this.secure = request.isSecure();
    this.commitId = readCookie(request, properties.prefix() + "_commit");
    this.sessionValue = readCookie(request, properties.prefix() + "_session");
  }

  synchronized UserSession getSession() {
    if (session == null) {
      int separatorIndex = sessionValue.lastIndexOf('.');
      String observedId = sessionValue.substring(0, Math.max(0, separatorIndex));
      session =
          new UserSession(
              client, sessionValue.substring(separatorIndex + 1), !observedId.equals(commitId));
    }
    return session;
  }

  /** Sets the cookies that have changed since the request, or since the previous call. */
  synchronized void writeCookies(HttpServletResponse response) {
    if (session == null || response.isCommitted()) {
      return;
    }
    if (session.hasRecordedCommits() && !commitIdReplaced) {
      commitIdReplaced = true;
      writeCookie(response, "_commit", UUID.randomUUID().toString());
    }
    String observedId = session.hasObservedEarlierCommits() ? commitId : NO_OBSERVED_ID;
    String value = observedId + "." + session.exportToken();
    if (!value.equals(sessionValue)) {
      sessionValue = value;
      writeCookie(response, "_session", sessionValue);
    }
  }

  private static String readCookie(HttpServletRequest request, String name) {
    Cookie cookie = WebUtils.getCookie(request, name);
    return cookie != null && VALUE_SYNTAX.matcher(cookie.getValue()).matches()
        ? cookie.getValue()
        : "";
  }

  private void writeCookie(HttpServletResponse response, String suffix, String value) {
    ResponseCookie cookie =
        ResponseCookie.from(properties.prefix() + suffix, value)
            .domain(properties.domain())
            .path("/")
            .httpOnly(true)
            .secure(secure)
            .sameSite("Lax")
            .build();
    response.addHeader(HttpHeaders.SET_COOKIE, cookie.toString());
  }
}
