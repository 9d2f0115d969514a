package dev.fencecache.spring;

import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.springframework.http.HttpHeaders;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/** Runs {@code cookieWriter} before each call after which the headers may be sent. */
final class CookieWritingResponse extends HttpServletResponseWrapper {
  private final Runnable cookieWriter;
  private final SessionCookies cookies;

  CookieWritingResponse(
      HttpServletResponse response, Runnable cookieWriter, SessionCookies cookies) {
    super(response);
    this.cookieWriter = cookieWriter;
    this.cookies = cookies;
  }

  /** Prefers the application's first cookie to the starter's, which can precede it. */
  @Override
  public @Nullable String getHeader(String name) {
    return HttpHeaders.SET_COOKIE.equalsIgnoreCase(name)
        ? getHeaders(name).stream()
            .filter(header -> !cookies.isOwnHeader(header))
            .findFirst()
            .orElse(super.getHeader(name))
        : super.getHeader(name);
  }

  @Override
  public void setContentLength(int length) {
    cookieWriter.run();
    super.setContentLength(length);
  }

  @Override
  public void setContentLengthLong(long length) {
    cookieWriter.run();
    super.setContentLengthLong(length);
  }

  @Override
  public void setHeader(String name, String value) {
    prepareHeader(name);
    super.setHeader(name, value);
  }

  @Override
  public void addHeader(String name, String value) {
    prepareHeader(name);
    super.addHeader(name, value);
  }

  @Override
  public void setIntHeader(String name, int value) {
    prepareHeader(name);
    super.setIntHeader(name, value);
  }

  @Override
  public void addIntHeader(String name, int value) {
    prepareHeader(name);
    super.addIntHeader(name, value);
  }

  /** A container sends the response once its body has the declared length. */
  private void prepareHeader(String name) {
    if (HttpHeaders.CONTENT_LENGTH.equalsIgnoreCase(name)) {
      cookieWriter.run();
    }
  }

  @Override
  public ServletOutputStream getOutputStream() throws IOException {
    return new CookieWritingStream(super.getOutputStream());
  }

  @Override
  public PrintWriter getWriter() throws IOException {
    PrintWriter target = super.getWriter();
    return new PrintWriter(new CookieWritingWriter(target)) {
      @Override
      public boolean checkError() {
        flush();
        return target.checkError();
      }
    };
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

  /** Overrides a method of Servlet 6.1. */
  public void sendRedirect(String location, int statusCode) throws IOException {
    sendRedirect(location, statusCode, /* clearBuffer= */ true);
  }

  /** Overrides a method of Servlet 6.1. */
  public void sendRedirect(String location, boolean clearBuffer) throws IOException {
    sendRedirect(location, SC_FOUND, clearBuffer);
  }

  /** Overrides a method of Servlet 6.1. It needs reflection, since this class also runs on 6.0. */
  public void sendRedirect(String location, int statusCode, boolean clearBuffer)
      throws IOException {
    cookieWriter.run();
    Class<?> type = getResponse().getClass();
    Method method =
        ClassUtils.getMethod(type, "sendRedirect", String.class, int.class, boolean.class);
    try {
      ClassUtils.getInterfaceMethodIfPossible(method, type)
          .invoke(getResponse(), location, statusCode, clearBuffer);
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      ReflectionUtils.handleReflectionException(e);
    }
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

  private final class CookieWritingStream extends ServletOutputStream {
    private final ServletOutputStream target;

    CookieWritingStream(ServletOutputStream target) {
      this.target = target;
    }

    @Override
    public boolean isReady() {
      return target.isReady();
    }

    @Override
    public void setWriteListener(WriteListener listener) {
      target.setWriteListener(listener);
    }

    @Override
    public void write(int value) throws IOException {
      cookieWriter.run();
      target.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      cookieWriter.run();
      target.write(bytes, offset, length);
    }

    @Override
    public void print(String text) throws IOException {
      cookieWriter.run();
      target.print(text);
    }

    @Override
    public void flush() throws IOException {
      cookieWriter.run();
      target.flush();
    }

    @Override
    public void close() throws IOException {
      cookieWriter.run();
      target.close();
    }
  }

  private final class CookieWritingWriter extends Writer {
    private final PrintWriter target;

    CookieWritingWriter(PrintWriter target) {
      this.target = target;
    }

    @Override
    public void write(char[] characters, int offset, int length) throws IOException {
      cookieWriter.run();
      target.write(characters, offset, length);
    }

    @Override
    public void flush() {
      cookieWriter.run();
      target.flush();
    }

    @Override
    public void close() throws IOException {
      cookieWriter.run();
      target.close();
    }
  }
}
