package dev.fencecache.spring;

import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.OutputStream;
import java.io.Writer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.core.Ordered;
import org.springframework.core.ResolvableType;
import org.springframework.http.HttpEntity;
import org.springframework.web.method.HandlerMethod;
import org.springframework.web.servlet.AsyncHandlerInterceptor;
import org.springframework.web.servlet.ModelAndView;
import org.springframework.web.servlet.config.annotation.InterceptorRegistry;
import org.springframework.web.servlet.config.annotation.WebMvcConfigurer;
import org.springframework.web.servlet.mvc.method.annotation.ResponseBodyEmitter;
import org.springframework.web.servlet.mvc.method.annotation.StreamingResponseBody;

/**
 * Tells each request's cookies and {@link CommitBarrier} when the handler runs, as the innermost
 * interceptor.
 */
final class CommitBarrierInterceptor implements AsyncHandlerInterceptor, WebMvcConfigurer {
  @Override
  public void addInterceptors(InterceptorRegistry registry) {
    registry.addInterceptor(this).order(Ordered.LOWEST_PRECEDENCE);
  }

  @Override
  public boolean preHandle(
      HttpServletRequest request, HttpServletResponse response, Object handler) {
    SessionCookieFilter.findCookies(request)
        .ifPresent(
            cookies -> {
              cookies.setStreamingHandler(
                  handler instanceof HandlerMethod method && isStreamingHandler(method));
              cookies.setHandlerKey(
                  handler instanceof HandlerMethod method
                      ? method.getMethod()
                      : handler.getClass());
              cookies.getBarrier().recordHandlerStart();
            });
    return true;
  }

  @Override
  public void afterConcurrentHandlingStarted(
      HttpServletRequest request, HttpServletResponse response, Object handler) {
    SessionCookieFilter.findCookies(request)
        .ifPresent(cookies -> cookies.getBarrier().recordAsyncStart());
  }

  @Override
  public void postHandle(
      HttpServletRequest request,
      HttpServletResponse response,
      Object handler,
      @Nullable ModelAndView view) {
    afterCompletion(request, response, handler, null);
  }

  @Override
  public void afterCompletion(
      HttpServletRequest request,
      HttpServletResponse response,
      Object handler,
      @Nullable Exception error) {
    SessionCookieFilter.findCookies(request)
        .ifPresent(
            cookies -> {
              cookies.setStreamingHandler(false);
              cookies.getBarrier().recordHandlerEnd();
            });
  }

  /** Returns whether {@code method} writes its own response, and so can run after the headers. */
  private static boolean isStreamingHandler(HandlerMethod method) {
    if (method.isVoid()) {
      return Stream.of(method.getMethod().getParameterTypes())
          .anyMatch(
              type ->
                  ServletResponse.class.isAssignableFrom(type)
                      || OutputStream.class.isAssignableFrom(type)
                      || Writer.class.isAssignableFrom(type));
    }
    ResolvableType returnType = ResolvableType.forMethodParameter(method.getReturnType());
    Class<?> bodyType = returnType.as(HttpEntity.class).getGeneric().resolve(returnType.toClass());
    return StreamingResponseBody.class.isAssignableFrom(bodyType)
        || ResponseBodyEmitter.class.isAssignableFrom(bodyType);
  }
}
