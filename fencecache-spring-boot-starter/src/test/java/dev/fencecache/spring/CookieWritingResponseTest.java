package dev.fencecache.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.springframework.mock.web.MockHttpServletRequest;
import org.springframework.mock.web.MockHttpServletResponse;

class CookieWritingResponseTest {
  private final List<String> events = new ArrayList<>();

  /** Has the method of Servlet 6.1 to which its other redirects delegate. */
  public final class ContainerResponse extends MockHttpServletResponse {
    @Override
    public void sendRedirect(String location, int statusCode, boolean clearBuffer) {
      events.add(location + " " + statusCode + " " + clearBuffer);
    }
  }

  @Test
  @SuppressWarnings("NullAway")
  void writesCookiesBeforeEachRedirectOfServlet61() throws IOException {
    var properties =
        new FenceCacheProperties.Cookie(
            "fencecache", null, FenceCacheProperties.CookieMode.ALL_READERS);
    // No request uses the client.
    var cookies =
        new SessionCookies(null, properties, new MarkerLimiter(), new MockHttpServletRequest());
    var response =
        new CookieWritingResponse(new ContainerResponse(), () -> events.add("cookies"), cookies);

    response.sendRedirect("/a", 303);
    response.sendRedirect("/b", false);
    response.sendRedirect("/c", 307, false);

    assertThat(events)
        .containsExactly(
            "cookies", "/a 303 true", "cookies", "/b 302 false", "cookies", "/c 307 false");
  }
}
