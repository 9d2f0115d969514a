package dev.fencecache.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import dev.fencecache.core.runtime.CredentialDigest;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides whether a request may use a route. Thread-safe. */
public final class AdminAuthorizer {
  private static final Pattern LOOPBACK_HOST_HEADER =
      Pattern.compile("(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?", Pattern.CASE_INSENSITIVE);

  private final boolean authentication;
  private final List<CredentialDigest> monitoringDigests;
  private final List<CredentialDigest> adminDigests;

  public AdminAuthorizer(
      boolean authentication,
      List<CredentialDigest> monitoringDigests,
      List<CredentialDigest> adminDigests) {
    this.authentication = authentication;
    this.monitoringDigests = monitoringDigests;
    this.adminDigests = adminDigests;
  }

  boolean isAllowed(Route.Access access, Headers headers) {
    CredentialDigest presented =
        CredentialDigest.computeDigest(extractCredential(headers.getFirst("Authorization")));
    boolean admin = adminDigests.stream().anyMatch(presented::matchesDigest);
    return switch (access) {
      case PUBLIC -> true;
      case ADMIN -> admin;
      case MONITORING ->
          admin
              || monitoringDigests.stream().anyMatch(presented::matchesDigest)
              || (!authentication && hasLoopbackHost(headers));
    };
  }

  // A web page can make its own domain resolve to 127.0.0.1, but its requests still name that
  // domain.
  private static boolean hasLoopbackHost(Headers headers) {
    String host = headers.getFirst("Host");
    return host == null || LOOPBACK_HOST_HEADER.matcher(host).matches();
  }

  /** Returns the bearer token or the password of basic authentication, or an empty string. */
  private static String extractCredential(@Nullable String authorization) {
    String[] parts = Objects.requireNonNullElse(authorization, "").split(" +", 2);
    if (parts.length < 2) {
      return "";
    }
    return switch (parts[0].toLowerCase(Locale.ROOT)) {
      case "bearer" -> parts[1];
      case "basic" -> decodePassword(parts[1]);
      default -> "";
    };
  }

  private static String decodePassword(String encoded) {
    try {
      String userAndPassword = new String(Base64.getDecoder().decode(encoded), UTF_8);
      return userAndPassword.substring(userAndPassword.indexOf(':') + 1);
    } catch (IllegalArgumentException e) {
      return "";
    }
  }
}
