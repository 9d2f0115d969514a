package dev.fencecache.spring;

import jakarta.servlet.DispatcherType;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import org.springframework.boot.web.servlet.FilterRegistrationBean;

/**
 * Writes the cookies at the end of a forward, where a container can commit the response directly.
 */
final class ForwardCookieFilter extends HttpFilter {
  private static final long serialVersionUID = 1;

  static final class Registration extends FilterRegistrationBean<ForwardCookieFilter> {
    Registration() {
      super(new ForwardCookieFilter());
      setDispatcherTypes(DispatcherType.FORWARD);
      setOrder(HIGHEST_PRECEDENCE);
    }
  }

  @Override
  protected void doFilter(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    chain.doFilter(request, response);
    if (request.getDispatcherType() == DispatcherType.FORWARD && !request.isAsyncStarted()) {
      SessionCookieFilter.findCookies(request).ifPresent(cookies -> cookies.writeCookies(response));
    }
  }
}
