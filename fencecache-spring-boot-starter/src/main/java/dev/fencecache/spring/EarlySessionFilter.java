package dev.fencecache.spring;

import jakarta.servlet.DispatcherType;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.core.PriorityOrdered;
import org.springframework.web.filter.OncePerRequestFilter;

/**
 * Binds the user's session for the filters that precede {@link SessionCookieFilter}, and writes the
 * cookies if one of them responds without calling it.
 */
final class EarlySessionFilter extends OncePerRequestFilter {
  private static final String ATTRIBUTE_NAME = EarlyResponse.class.getName();

  private final SessionCookieFilter cookieFilter;

  /** {@link PriorityOrdered} also precedes the application's {@code HIGHEST_PRECEDENCE}. */
  static final class Registration extends FilterRegistrationBean<EarlySessionFilter>
      implements PriorityOrdered {
    Registration(SessionCookieFilter cookieFilter) {
      super(new EarlySessionFilter(cookieFilter));
      setOrder(HIGHEST_PRECEDENCE);
    }
  }

  private EarlySessionFilter(SessionCookieFilter cookieFilter) {
    this.cookieFilter = cookieFilter;
  }

  /**
   * Leaves the cookies to the caller, except in an include, which cannot set headers.
   *
   * @return the response on which to set cookies. During an include, Tomcat ignores headers that
   *     are set through any wrapper.
   */
  static HttpServletResponse removeResponseWrapper(
      HttpServletRequest request, HttpServletResponse response) {
    if (request.getAttribute(ATTRIBUTE_NAME) instanceof EarlyResponse wrapper
        && request.getDispatcherType() != DispatcherType.INCLUDE) {
      wrapper.stopWritingCookies();
    }
    return response instanceof EarlyResponse wrapper ? wrapper.target : response;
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
    SessionCookies cookies = cookieFilter.getOrCreateCookies(request);
    var wrapper = new EarlyResponse(response, cookies);
    request.setAttribute(ATTRIBUTE_NAME, wrapper);
    try (var binding = SessionLocator.bindSession(cookies.getSession())) {
      chain.doFilter(request, wrapper);
    } catch (ServletException | RuntimeException e) {
      cookies.getSession().acknowledgeHistoryChange(e);
      throw e;
    } finally {
      if (wrapper.writesCookies && !request.isAsyncStarted()) {
        cookies.writeCookies(response);
      }
    }
  }

  private static final class EarlyResponse extends HttpServletResponseWrapper {
    private final HttpServletResponse target;
    private volatile boolean writesCookies = true;

    EarlyResponse(HttpServletResponse target, SessionCookies cookies) {
      super(new CookieWritingResponse(target, () -> cookies.writeCookies(target), cookies));
      this.target = target;
    }

    void stopWritingCookies() {
      // During a forward or an include, the container's wrapper can be inside the removed one.
      if (writesCookies && getResponse() instanceof CookieWritingResponse removed) {
        setResponse(removed.getResponse());
      }
      writesCookies = false;
    }
  }
}
