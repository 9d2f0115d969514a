package dev.fencecache.spring;

import static org.springframework.test.web.servlet.request.MockMvcRequestBuilders.asyncDispatch;
import static org.springframework.test.web.servlet.request.MockMvcRequestBuilders.request;

import jakarta.servlet.Filter;
import jakarta.servlet.http.Cookie;
import java.util.HashMap;
import java.util.Map;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.boot.web.servlet.ServletContextInitializerBeans;
import org.springframework.http.HttpMethod;
import org.springframework.mock.web.MockHttpServletResponse;
import org.springframework.test.web.servlet.MockMvc;
import org.springframework.test.web.servlet.MvcResult;
import org.springframework.test.web.servlet.setup.MockMvcBuilders;
import org.springframework.web.context.WebApplicationContext;

/** One user's requests and cookies. */
final class Browser {
  final Map<String, Cookie> cookies = new HashMap<>();

  /** Cookies of another domain scope, which are sent first and which no response replaces. */
  final Map<String, Cookie> otherScopeCookies = new HashMap<>();

  private final MockMvc mvc;

  Browser(WebApplicationContext context) {
    mvc = MockMvcBuilders.webAppContextSetup(context).addFilters(findFilters(context)).build();
  }

  /** Returns the filters that Spring Boot registers, in its order. */
  static Filter[] findFilters(WebApplicationContext context) {
    return new ServletContextInitializerBeans(context)
        .stream()
            .filter(FilterRegistrationBean.class::isInstance)
            .map(registration -> ((FilterRegistrationBean<?>) registration).getFilter())
            .toArray(Filter[]::new);
  }

  int readCount() throws Exception {
    return readNumber("/count");
  }

  int readNumber(String path) throws Exception {
    return Integer.parseInt(sendRequest(path).getContentAsString());
  }

  MockHttpServletResponse sendRequest(String path) throws Exception {
    return storeCookies(fetchResponse(HttpMethod.GET, path));
  }

  /** Returns a response that has not arrived until it is passed to {@link #storeCookies}. */
  MockHttpServletResponse fetchResponse(HttpMethod method, String path) throws Exception {
    var request = request(method, path);
    otherScopeCookies.values().forEach(request::cookie);
    cookies.values().forEach(request::cookie);
    MvcResult result = mvc.perform(request).andReturn();
    if (result.getRequest().isAsyncStarted()) {
      result = mvc.perform(asyncDispatch(result)).andReturn();
    }
    return result.getResponse();
  }

  MockHttpServletResponse storeCookies(MockHttpServletResponse response) {
    for (Cookie cookie : response.getCookies()) {
      cookies.put(cookie.getName(), cookie);
    }
    cookies.values().removeIf(cookie -> cookie.getMaxAge() == 0);
    return response;
  }
}
