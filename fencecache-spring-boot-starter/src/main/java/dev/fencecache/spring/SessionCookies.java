package dev.fencecache.spring;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.Session;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.http.HttpHeaders;
import org.springframework.http.ResponseCookie;
import org.springframework.http.ResponseCookie.ResponseCookieBuilder;
import org.springframework.util.DigestUtils;
import org.springframework.util.function.SingletonSupplier;

/**
 * Carries a {@link UserSession} through one request. The Python and Node packages use the same
 * cookies.
 *
 * <pre>
 * PREFIX_commit   a random id, replaced by each request whose writes or reads no token covers
 * PREFIX_writing  present for a short time after such a request, which may still be running
 * PREFIX_session  ID.TOKEN, where TOKEN has observed the commits behind that ID
 * PREFIX_HASH     a marker: the hash of a recent token that no later one is known to cover
 * </pre>
 *
 * <p>A response sets them only if its request has used the cache, has written, or is streamed.
 *
 * <p>A slow response can replace a token with an older one. The two ids then differ, or the lost
 * token's marker remains, and the next read observes all commits. Thread-safe.
 */
final class SessionCookies {
  private static final String NO_OBSERVED_ID = "none";

  // Starts the commit id of a request that has not written.
  private static final String READ_ID_PREFIX = "read-";
  private static final Pattern COOKIE_SYNTAX = Pattern.compile("([^=]+)=\"?([\\w.-]{1,1024})\"?");
  private static final int MARKER_LENGTH = 12;
  private static final Pattern MARKER_SYNTAX = Pattern.compile("[0-9a-f]{" + MARKER_LENGTH + "}");
  private static final Set<String> SAFE_METHODS = Set.of("GET", "HEAD", "OPTIONS", "TRACE");
  private static final Duration WRITING_MAX_AGE = Duration.ofSeconds(30);

  // Bounds the size of the response's headers. The other markers expire.
  private static final int MAX_DELETED_MARKER_COUNT = 8;

  // Replaces new markers while there are too many: concurrent responses each add one, but delete
  // the same ones. It matches no token and is never deleted.
  private static final String OVERFLOW_MARKER = "0".repeat(MARKER_LENGTH);

  private record Cookie(String name, String value) {}

  private final String namePrefix;
  private final @Nullable String domain;
  private final String commitId;
  private final List<String> sessionValues;
  private final List<String> markers;
  private final boolean hasLostToken;
  private final boolean hasUnobservedWrite;
  private final @Nullable String failedToken;
  private final UserSession session;
  private final boolean tracksReads;
  private final SingletonSupplier<Boolean> mayAddMarker;

  private volatile boolean secure;
  private volatile boolean isStreamed;
  private boolean hasWriteId;
  private List<String> commitHeaders = List.of();
  private List<String> sessionHeaders = List.of();
  private String encodedSessionValue = "";
  private List<String> writtenPairs = List.of();

  SessionCookies(
      FenceCacheClient client,
      FenceCacheProperties.Cookie properties,
      MarkerLimiter limiter,
      FailedTokens failedTokens,
      HttpServletRequest request) {
    namePrefix = properties.prefix() + "_";
    domain = properties.domain();
    secure = request.isSecure();
    List<Cookie> cookies = parseCookies(request);
    // After a change of domain, a name has one value per scope, in an order that proves nothing.
    commitId = String.join("-", findValues(cookies, "commit"));
    sessionValues = findValues(cookies, "session");
    String sessionValue = sessionValues.size() == 1 ? sessionValues.get(0) : "";
    int separatorIndex = sessionValue.lastIndexOf('.');
    String observedId = sessionValue.substring(0, Math.max(0, separatorIndex));
    String token = sessionValue.substring(separatorIndex + 1);
    markers =
        cookies.stream()
            .map(cookie -> cookie.name().substring(namePrefix.length()))
            .filter(MARKER_SYNTAX.asMatchPredicate())
            .toList();
    hasLostToken =
        sessionValues.size() > 1
            || markers.stream().anyMatch(marker -> !marker.equals(computeMarker(token)));
    tracksReads =
        !cookies.isEmpty() || properties.mode() == FenceCacheProperties.CookieMode.ALL_READERS;
    // What a running request writes after this one began is concurrent with it, so one probe
    // suffices.
    boolean followsWritingRequest = !findValues(cookies, "writing").isEmpty();
    session =
        new UserSession(
            () -> client,
            token,
            hasLostToken || followsWritingRequest || !observedId.equals(commitId));
    hasUnobservedWrite =
        !(commitId.isEmpty() || commitId.equals(observedId) || commitId.startsWith(READ_ID_PREFIX));
    int senderHash = MarkerLimiter.hashSender(request);
    failedToken = !token.isEmpty() && failedTokens.containsToken(senderHash, token) ? token : null;
    session.setHistoryChangeListener(() -> failedTokens.recordToken(senderHash, token));
    int requestHash = MarkerLimiter.hashRequest(request);
    mayAddMarker = SingletonSupplier.of(() -> limiter.tryAcquire(requestHash));
    if (!SAFE_METHODS.contains(request.getMethod())) {
      session.markWriting();
    }
  }

  /** Undertow's {@code getCookies()} returns only one cookie of each name. */
  private List<Cookie> parseCookies(HttpServletRequest request) {
    return Collections.list(request.getHeaders(HttpHeaders.COOKIE)).stream()
        .flatMap(header -> Stream.of(header.split(";")))
        .map(pair -> COOKIE_SYNTAX.matcher(pair.strip()))
        .filter(Matcher::matches)
        .map(match -> new Cookie(match.group(1), match.group(2)))
        .filter(cookie -> cookie.name().startsWith(namePrefix))
        .toList();
  }

  /** A filter for forwarded headers can change {@code isSecure()} after the constructor. */
  void setSecure(boolean secure) {
    this.secure = secure;
  }

  /** No cookie can follow the headers, so these must assume that the rest of the body reads. */
  void markStreamed() {
    boolean isFirstCall = !isStreamed;
    isStreamed = true;
    // Only a token that covers the user's edit can reveal its loss after the body has shown it.
    if (isFirstCall && (hasUnobservedWrite || session.hasRecordedCommits())) {
      session.tryObserveCommits();
    }
  }

  UserSession getSession() {
    return session;
  }

  /** Sets the cookies that have changed since the request, in place of those of an earlier call. */
  synchronized void writeCookies(HttpServletResponse response) {
    if (response.isCommitted()) {
      return;
    }
    // No token covers a read of the database, just as none covers a write in SQL.
    boolean hasWritten = session.hasRecordedCommits();
    if (hasWritten
        ? !hasWriteId
        : (commitHeaders.isEmpty() && tracksReads && (isStreamed || session.hasReadDatabase()))) {
      hasWriteId = hasWritten;
      commitHeaders =
          formatHeaders(
              List.of(
                  createCookie("commit", (hasWritten ? "" : READ_ID_PREFIX) + UUID.randomUUID()),
                  createCookie("writing", "1").maxAge(WRITING_MAX_AGE)));
    }
    Session used = session.findUsedSession();
    if ((used != null || session.hasReadDatabase())
        && (tracksReads || !commitHeaders.isEmpty() || (used != null && used.hasStartedCommit()))) {
      // Read before the token, which must cover the observation.
      boolean hasObserved = used != null && !used.hasUnobservedCommits();
      String token = Objects.requireNonNullElse(session.findToken(), "");
      if (!token.equals(failedToken)) {
        updateSessionHeaders(token, hasObserved);
      }
    }
    if (failedToken != null && sessionHeaders.isEmpty()) {
      updateSessionHeaders("", /* hasObserved= */ false);
    }
    List<String> ownHeaders =
        Stream.of(commitHeaders, sessionHeaders).flatMap(List::stream).toList();
    // The application can have removed them, with reset() or setHeader().
    var headers = new ArrayList<>(response.getHeaders(HttpHeaders.SET_COOKIE));
    List<String> ownPairs = ownHeaders.stream().map(SessionCookies::stripAttributes).toList();
    if (headers.stream().map(SessionCookies::stripAttributes).toList().containsAll(ownPairs)) {
      return;
    }
    if (headers.removeIf(this::isOwnHeader)) {
      headers.addAll(ownHeaders);
      response.setHeader(HttpHeaders.SET_COOKIE, headers.remove(0));
      headers.forEach(header -> response.addHeader(HttpHeaders.SET_COOKIE, header));
    } else {
      ownHeaders.forEach(header -> response.addHeader(HttpHeaders.SET_COOKIE, header));
    }
    writtenPairs = ownPairs;
  }

  /** Returns whether {@link #writeCookies} set the cookie in a {@code Set-Cookie} header. */
  synchronized boolean isOwnHeader(String header) {
    return writtenPairs.contains(stripAttributes(header));
  }

  /** Returns NAME=VALUE. The application's filters can change the attributes. */
  private static String stripAttributes(String header) {
    return header.split(";", 2)[0];
  }

  private void updateSessionHeaders(String token, boolean hasObserved) {
    String value = (hasObserved ? commitId : NO_OBSERVED_ID) + "." + token;
    if (value.equals(encodedSessionValue) || (!hasLostToken && sessionValues.contains(value))) {
      return;
    }
    encodedSessionValue = value;
    String newMarker =
        markers.size() > MAX_DELETED_MARKER_COUNT || !mayAddMarker.obtain()
            ? OVERFLOW_MARKER
            : computeMarker(token);
    var cookies = new ArrayList<ResponseCookieBuilder>();
    if (domain != null) {
      // Deletes the host's token, which would stay beside the domain's.
      cookies.add(createCookie("session", "").domain(null).maxAge(0));
    }
    cookies.add(createCookie("session", value));
    cookies.add(createCookie(newMarker, "1").maxAge(UserSession.RECENT_COMMIT_AGE));
    markers.stream()
        .filter(
            marker -> hasObserved && !marker.equals(newMarker) && !marker.equals(OVERFLOW_MARKER))
        .limit(MAX_DELETED_MARKER_COUNT)
        .forEach(marker -> cookies.add(createCookie(marker, "").maxAge(0)));
    sessionHeaders = formatHeaders(cookies);
  }

  private static String computeMarker(String token) {
    return DigestUtils.md5DigestAsHex(token.getBytes(StandardCharsets.UTF_8))
        .substring(0, MARKER_LENGTH);
  }

  private List<String> findValues(List<Cookie> cookies, String nameSuffix) {
    return cookies.stream()
        .filter(cookie -> cookie.name().equals(namePrefix + nameSuffix))
        .map(Cookie::value)
        .toList();
  }

  private ResponseCookieBuilder createCookie(String nameSuffix, String value) {
    return ResponseCookie.from(namePrefix + nameSuffix, value)
        .domain(domain)
        .path("/")
        .httpOnly(true)
        .secure(secure)
        .sameSite("Lax");
  }

  private static List<String> formatHeaders(List<ResponseCookieBuilder> cookies) {
    return cookies.stream().map(cookie -> cookie.build().toString()).toList();
  }
}
