package dev.fencecache.spring;

import dev.fencecache.client.FenceCacheClient;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.Optional;
import org.springframework.core.Ordered;
import org.springframework.web.context.request.RequestContextHolder;
import org.springframework.web.context.request.ServletRequestAttributes;
import org.springframework.web.filter.OncePerRequestFilter;

/** Gives each request its {@link SessionCookies}, and writes them before the headers are sent. */
final class SessionCookieFilter extends OncePerRequestFilter implements Ordered {
  private static final String ATTRIBUTE_NAME = SessionCookies.class.getName();

  /** Follows the filter that exposes the request to its thread, and precedes Spring Security. */
  private static final int ORDER = -104;

  private final FenceCacheClient client;
  private final FenceCacheProperties.Cookie properties;
  private final MarkerLimiter markerLimiter = new MarkerLimiter();
  private final FailedTokens failedTokens = new FailedTokens();

  SessionCookieFilter(FenceCacheClient client, FenceCacheProperties.Cookie properties) {
    this.client = client;
    this.properties = properties;
  }

  /** Returns the session of the request that the calling thread serves, if any. */
  static Optional<UserSession> findRequestSession() {
    try {
      return RequestContextHolder.getRequestAttributes()
              instanceof ServletRequestAttributes attributes
          ? findCookies(attributes.getRequest()).map(SessionCookies::getSession)
          : Optional.empty();
    } catch (RuntimeException e) {
      // A task can outlive its request. The container decides what a recycled request throws.
      return Optional.empty();
    }
  }

  static Optional<SessionCookies> findCookies(HttpServletRequest request) {
    return request.getAttribute(ATTRIBUTE_NAME) instanceof SessionCookies cookies
        ? Optional.of(cookies)
        : Optional.empty();
  }

  @Override
  public int getOrder() {
    return ORDER;
  }

  @Override
  protected boolean shouldNotFilterAsyncDispatch() {
    return false;
  }

  @Override
  protected boolean shouldNotFilterErrorDispatch() {
    return false;
  }

  @Override
  @SuppressWarnings("try")
  protected void doFilterInternal(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws ServletException, IOException {
    SessionCookies cookies = getOrCreateCookies(request);
    cookies.setSecure(request.isSecure());
    HttpServletResponse cookieTarget = EarlySessionFilter.removeResponseWrapper(request, response);
    Runnable cookieWriter = () -> cookies.writeCookies(cookieTarget);
    // Spring MVC writes a complete result only after the asynchronous processing has ended.
    Runnable outputListener =
        () -> {
          if (!cookieTarget.isCommitted() && request.isAsyncStarted()) {
            cookies.markStreamed();
          }
          cookieWriter.run();
        };
    cookieWriter.run();
    try (var binding = SessionLocator.bindSession(cookies.getSession())) {
      chain.doFilter(
          new CookieWritingRequest(request, cookieWriter, outputListener, cookies),
          new CookieWritingResponse(response, outputListener, cookies));
    } catch (ServletException | RuntimeException e) {
      cookies.getSession().acknowledgeHistoryChange(e);
      throw e;
    } finally {
      if (!request.isAsyncStarted()) {
        cookieWriter.run();
      }
    }
  }

  SessionCookies getOrCreateCookies(HttpServletRequest request) {
    SessionCookies cookies =
        findCookies(request)
            .orElseGet(
                () -> new SessionCookies(client, properties, markerLimiter, failedTokens, request));
    request.setAttribute(ATTRIBUTE_NAME, cookies);
    return cookies;
  }
}
