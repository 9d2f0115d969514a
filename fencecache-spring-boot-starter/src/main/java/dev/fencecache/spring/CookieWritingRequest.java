package dev.fencecache.spring;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Extends the session and the cookies of a request to its {@link AsyncContext}. */
final class CookieWritingRequest extends HttpServletRequestWrapper {
  private final SessionCookies cookies;
  private final Runnable cookieWriter;
  private final Runnable outputListener;
  private @Nullable CookieWritingContext lastContext;

  CookieWritingRequest(
      HttpServletRequest request,
      Runnable cookieWriter,
      Runnable outputListener,
      SessionCookies cookies) {
    super(request);
    this.cookies = cookies;
    this.cookieWriter = cookieWriter;
    this.outputListener = outputListener;
  }

  @Override
  public AsyncContext startAsync() {
    cookieWriter.run();
    return wrapContext(super.startAsync());
  }

  @Override
  public AsyncContext startAsync(ServletRequest request, ServletResponse response) {
    cookieWriter.run();
    return wrapContext(super.startAsync(request, response));
  }

  @Override
  public @Nullable AsyncContext getAsyncContext() {
    // Spring's mock request returns null before startAsync().
    AsyncContext target = super.getAsyncContext();
    return target == null ? null : wrapContext(target);
  }

  private synchronized AsyncContext wrapContext(AsyncContext target) {
    CookieWritingContext context = lastContext;
    if (context == null || !context.target.equals(target)) {
      context = new CookieWritingContext(target);
      lastContext = context;
    }
    return context;
  }

  /** Passes {@code context} in events, because applications remove it from their collections. */
  private record ContextListener(AsyncListener target, CookieWritingContext context)
      implements AsyncListener {

    @Override
    public void onComplete(AsyncEvent event) throws IOException {
      target.onComplete(replaceContext(event));
    }

    @Override
    public void onTimeout(AsyncEvent event) throws IOException {
      target.onTimeout(replaceContext(event));
    }

    @Override
    public void onError(AsyncEvent event) throws IOException {
      target.onError(replaceContext(event));
    }

    @Override
    public void onStartAsync(AsyncEvent event) throws IOException {
      target.onStartAsync(event);
    }

    private AsyncEvent replaceContext(AsyncEvent event) {
      return new AsyncEvent(
          context, event.getSuppliedRequest(), event.getSuppliedResponse(), event.getThrowable());
    }
  }

  private final class CookieWritingContext implements AsyncContext {
    private final AsyncContext target;

    CookieWritingContext(AsyncContext target) {
      this.target = target;
    }

    @Override
    public void complete() {
      try {
        cookieWriter.run();
      } finally {
        target.complete();
      }
    }

    @Override
    public void start(Runnable task) {
      target.start(SessionLocator.bindTask(task, cookies.getSession()));
    }

    /**
     * After {@code startAsync()} without arguments, {@code target} has the container's response.
     */
    @Override
    public ServletResponse getResponse() {
      ServletResponse response = target.getResponse();
      return target.hasOriginalRequestAndResponse()
              && response instanceof HttpServletResponse original
          ? new CookieWritingResponse(original, outputListener, cookies)
          : response;
    }

    @Override
    public ServletRequest getRequest() {
      return target.getRequest();
    }

    @Override
    public boolean hasOriginalRequestAndResponse() {
      return target.hasOriginalRequestAndResponse();
    }

    @Override
    public void dispatch() {
      target.dispatch();
    }

    @Override
    public void dispatch(String path) {
      target.dispatch(path);
    }

    @Override
    public void dispatch(ServletContext context, String path) {
      target.dispatch(context, path);
    }

    @Override
    public void addListener(AsyncListener listener) {
      target.addListener(new ContextListener(listener, this));
    }

    @Override
    public void addListener(
        AsyncListener listener, ServletRequest request, ServletResponse response) {
      target.addListener(new ContextListener(listener, this), request, response);
    }

    @Override
    public <T extends AsyncListener> T createListener(Class<T> type) throws ServletException {
      return target.createListener(type);
    }

    @Override
    public void setTimeout(long timeoutMillis) {
      target.setTimeout(timeoutMillis);
    }

    @Override
    public long getTimeout() {
      return target.getTimeout();
    }
  }
}
