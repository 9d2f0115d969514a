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
  void writesCookiesBeforeEachRedirectOfServlet61() throws IOException {
    CookieWritingResponse response = createResponse();

    response.sendRedirect("/a", 303);
    response.sendRedirect("/b", false);
    response.sendRedirect("/c", 307, false);

    assertThat(events)
        .containsExactly(
            "cookies", "/a 303 true", "cookies", "/b 302 false", "cookies", "/c 307 false");
  }

  @Test
  void writesCookiesBeforeEachDeclarationOfLength() {
    CookieWritingResponse response = createResponse();

    response.setContentLength(2);
    response.setContentLengthLong(2);
    response.setHeader("Content-Length", "2");
    response.addHeader("content-length", "2");
    response.setIntHeader("Content-Length", 2);
    response.addIntHeader("Content-Length", 2);
    response.setHeader("Content-Type", "text/plain");

    assertThat(events).hasSize(6);
  }

  /** No request uses the client. */
  @SuppressWarnings("NullAway")
  private CookieWritingResponse createResponse() {
    var properties =
        new FenceCacheProperties.Cookie(
            "fencecache", null, FenceCacheProperties.CookieMode.ALL_READERS);
    var cookies =
        new SessionCookies(
            null,
            properties,
            new MarkerLimiter(),
            new FailedTokens(),
            new MockHttpServletRequest());
    return new CookieWritingResponse(new ContainerResponse(), () -> events.add("cookies"), cookies);
  }
}
