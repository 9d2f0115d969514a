package dev.fencecache.spring;

import dev.fencecache.client.FenceCacheClient;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Optional;
import java.util.function.Supplier;
import org.springframework.boot.web.servlet.filter.OrderedFilter;
import org.springframework.web.context.request.RequestContextHolder;
import org.springframework.web.context.request.ServletRequestAttributes;
import org.springframework.web.filter.OncePerRequestFilter;

/** Gives each request its {@link SessionCookies}, and writes them before the headers are sent. */
final class SessionCookieFilter extends OncePerRequestFilter implements OrderedFilter {
  private static final String ATTRIBUTE_NAME = SessionCookies.class.getName();

  /** Follows the filter that exposes the request to its thread, and precedes Spring Security. */
  private static final int ORDER = REQUEST_WRAPPER_FILTER_MAX_ORDER - 104;

  private final FenceCacheClient client;
  private final FenceCacheProperties.Cookie properties;

  SessionCookieFilter(FenceCacheClient client, FenceCacheProperties.Cookie properties) {
    this.client = client;
    this.properties = properties;
  }

  /** Returns the session of the request that the calling thread serves, if any. */
  static Optional<Supplier<UserSession>> findRequestSession() {
    return RequestContextHolder.getRequestAttributes()
                instanceof ServletRequestAttributes attributes
            && attributes.getRequest().getAttribute(ATTRIBUTE_NAME)
                instanceof SessionCookies cookies
        ? Optional.of(cookies::getSession)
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
  protected void doFilterInternal(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws ServletException, IOException {
    SessionCookies cookies =
        request.getAttribute(ATTRIBUTE_NAME) instanceof SessionCookies existing
            ? existing
            : new SessionCookies(client, properties, request);
    request.setAttribute(ATTRIBUTE_NAME, cookies);
    try {
      chain.doFilter(
          request, new CookieWritingResponse(response, () -> cookies.writeCookies(response)));
    } finally {
      if (!request.isAsyncStarted()) {
        cookies.writeCookies(response);
      }
    }
  }

  /** Runs {@code cookieWriter} before each call after which the headers may be sent. */
  private static final class CookieWritingResponse extends HttpServletResponseWrapper {
    private final Runnable cookieWriter;

    CookieWritingResponse(HttpServletResponse response, Runnable cookieWriter) {
      super(response);
      this.cookieWriter = cookieWriter;
    }

    @Override
    public ServletOutputStream getOutputStream() throws IOException {
      cookieWriter.run();
      return super.getOutputStream();
    }

    @Override
    public PrintWriter getWriter() throws IOException {
      cookieWriter.run();
      return super.getWriter();
    }

    @Override
    public void flushBuffer() throws IOException {
      cookieWriter.run();
      super.flushBuffer();
    }

    @Override
    public void sendRedirect(String location) throws IOException {
      cookieWriter.run();
      super.sendRedirect(location);
    }

    @Override
    public void sendError(int statusCode) throws IOException {
      cookieWriter.run();
      super.sendError(statusCode);
    }

    @Override
    public void sendError(int statusCode, String message) throws IOException {
      cookieWriter.run();
      super.sendError(statusCode, message);
    }
  }
}
