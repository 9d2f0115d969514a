package dev.fencecache.spring;

import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import org.jspecify.annotations.Nullable;
import org.springframework.core.Ordered;
import org.springframework.web.servlet.HandlerExceptionResolver;
import org.springframework.web.servlet.ModelAndView;

/**
 * Acknowledges a history change that has failed a handler, so that the error page's cookie lets the
 * user continue. It precedes the resolvers that write that page, and resolves nothing.
 */
final class HistoryChangeResolver implements HandlerExceptionResolver, Ordered {
  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }

  @Override
  public @Nullable ModelAndView resolveException(
      HttpServletRequest request,
      HttpServletResponse response,
      @Nullable Object handler,
      Exception error) {
    SessionCookieFilter.findCookies(request)
        .ifPresent(cookies -> cookies.getSession().acknowledgeHistoryChange(error));
    return null;
  }
}
