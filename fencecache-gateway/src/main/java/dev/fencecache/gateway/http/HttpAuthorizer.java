package dev.fencecache.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.runtime.Permission;
import dev.fencecache.gateway.command.Arguments;
import dev.fencecache.transport.AccessPolicy;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.security.MessageDigest;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides who may use the HTTP listener: holders of a bearer credential, and no web page. Browsers
 * attach no bearer credential by themselves, but a page can reach an anonymous loopback listener,
 * directly or by pointing its own host name at it (DNS rebinding). Each connection has its own.
 */
public final class HttpAuthorizer {
  private static final String BEARER_PREFIX = "Bearer ";
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile(
          "(localhost|127(\\.[0-9]{1,3}){3}|\\[::1])(:[0-9]{1,5})?", Pattern.CASE_INSENSITIVE);

  private final AccessPolicy policy;
  private final boolean checksHost;
  private byte @Nullable [] lastCredential;
  private Set<Permission> lastPermissions = Set.of();

  /** {@code checksHost} is false for a Unix socket, which no web page can reach. */
  public HttpAuthorizer(AccessPolicy policy, boolean checksHost) {
    this.policy = policy;
    this.checksHost = checksHost;
  }

  /** Throws {@link HttpError} unless the sender of {@code request} may use its method. */
  void authorizeRequest(HttpRequest request) {
    HttpHeaders headers = request.headers();
    // A browser sends "none" for an address that its user typed.
    if (headers.contains(HttpHeaderNames.ORIGIN)
        || !headers.get("sec-fetch-site", "none").equals("none")) {
      throw forbid("requests from web pages are refused (Origin or Sec-Fetch-Site is set)");
    }
    String credential = findCredential(headers);
    Set<Permission> permissions = findPermissions(credential);
    if (!permissions.contains(Permission.READ)) {
      throw new HttpError(
          HttpResponseStatus.UNAUTHORIZED,
          "NOAUTH",
          "Authorization must be 'Bearer' and a read or commit credential",
          Map.of("WWW-Authenticate", "Bearer"));
    }
    if (checksHost && credential.equals(AccessPolicy.ANONYMOUS)) {
      checkHost(String.join(",", headers.getAll(HttpHeaderNames.HOST)));
    }
    if (!permissions.contains(Permission.COMMIT) && needsCommitPermission(request)) {
      throw forbid("a write or a draw of permits needs the commit credential");
    }
  }

  /**
   * A proxy sends several callers' requests on one connection, so the comparison takes constant
   * time.
   */
  private Set<Permission> findPermissions(String credential) {
    byte[] presented = credential.getBytes(UTF_8);
    if (!MessageDigest.isEqual(presented, lastCredential)) {
      lastPermissions = policy.findPermissions(credential);
      lastCredential = presented;
    }
    return lastPermissions;
  }

  private static void checkHost(String host) {
    if (!LOOPBACK_HOST.matcher(host).matches()) {
      throw forbid(
          "Host=" + Arguments.quoteText(host) + " is not loopback, so a credential is required");
    }
  }

  private static boolean needsCommitPermission(HttpRequest request) {
    return request.method().equals(HttpMethod.PUT)
        || request.method().equals(HttpMethod.DELETE)
        || (request.method().equals(HttpMethod.POST)
            && (HttpRouter.hasPath(request, CommitRoutes.COMMIT_PATH)
                || HttpRouter.hasPath(request, CommitRoutes.PERMITS_PATH)));
  }

  private static String findCredential(HttpHeaders headers) {
    String authorization = headers.get(HttpHeaderNames.AUTHORIZATION, "");
    return authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
        ? authorization.substring(BEARER_PREFIX.length()).strip()
        : AccessPolicy.ANONYMOUS;
  }

  private static HttpError forbid(String message) {
    return new HttpError(HttpResponseStatus.FORBIDDEN, "NOPERM", message);
  }
}
