package dev.fencecache.spring;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Reports each call of a connection or its statements that may have committed a write, even if it
 * failed. Like a connection, it is used by one thread at a time.
 */
final class RecordingConnection implements InvocationHandler {
  /** A query without these words can write only through a function. */
  private static final Pattern WRITE_KEYWORD =
      Pattern.compile(
          "\\b(insert|update|delete|merge|truncate|call|do|commit)\\b"
              + "|(^|;)\\s*+(end|copy|execute|alter|drop)\\b",
          Pattern.CASE_INSENSITIVE);

  /** These end a transaction also without auto-commit. */
  private static final Pattern COMMIT_STATEMENT =
      Pattern.compile("\\bcommit\\b|(^|;)\\s*+end\\b", Pattern.CASE_INSENSITIVE);

  private final Connection target;
  private final Runnable commitListener;
  private boolean hasUncommittedWrite;

  // Whether the application has an object that writes without this proxy, as for COPY.
  private boolean hasUnwrappedWriter;

  private RecordingConnection(Connection target, Runnable commitListener) {
    this.target = target;
    this.commitListener = commitListener;
  }

  static Object wrapConnection(Connection target, Runnable commitListener) {
    return createProxy(target, new RecordingConnection(target, commitListener));
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments)
      throws Throwable {
    hasUnwrappedWriter |= isDriverAccess(method);
    boolean mayCommit =
        hasUnwrappedWriter
            || (hasUncommittedWrite
                && (method.getName().equals("commit") || method.getName().equals("setAutoCommit")));
    if (method.getName().equals("commit")
        || (method.getName().equals("rollback") && arguments == null)) {
      hasUncommittedWrite = false;
    }
    Object result = invokeAndReport(target, method, arguments, mayCommit);
    if (result instanceof Statement statement) {
      hasUnwrappedWriter |=
          arguments != null && Arrays.asList(arguments).contains(ResultSet.CONCUR_UPDATABLE);
      return wrapStatement(proxy, statement, findSql(arguments, ""));
    }
    return result;
  }

  private Object wrapStatement(Object connectionProxy, Statement statement, String preparedSql) {
    return createProxy(
        statement,
        (proxy, method, arguments) -> {
          if (method.getName().equals("getConnection")) {
            return connectionProxy;
          }
          hasUnwrappedWriter |= isDriverAccess(method);
          String sql = findSql(arguments, preparedSql);
          boolean mayWrite =
              switch (method.getName()) {
                case "execute", "executeQuery" -> canWrite(sql);
                default -> method.getName().startsWith("execute");
              };
          boolean mayCommit =
              mayWrite && (target.getAutoCommit() || COMMIT_STATEMENT.matcher(sql).find());
          hasUncommittedWrite |= mayWrite && !target.getAutoCommit();
          return invokeAndReport(statement, method, arguments, mayCommit);
        });
  }

  private boolean canWrite(String sql) throws SQLException {
    return WRITE_KEYWORD.matcher(sql).find()
        || (FunctionCalls.canWrite(sql) && (target.getAutoCommit() || !target.isReadOnly()));
  }

  private static boolean isDriverAccess(Method method) {
    return method.getName().equals("unwrap")
        || !method.getDeclaringClass().getPackageName().startsWith("java.");
  }

  private @Nullable Object invokeAndReport(
      Object receiver, Method method, Object @Nullable [] arguments, boolean mayCommit)
      throws Throwable {
    try {
      return AopUtils.invokeJoinpointUsingReflection(
          receiver, method, arguments == null ? new Object[0] : arguments);
    } finally {
      if (mayCommit) {
        commitListener.run();
      }
    }
  }

  private static String findSql(Object @Nullable [] arguments, String defaultSql) {
    return arguments != null && arguments.length > 0 && arguments[0] instanceof String sql
        ? sql
        : defaultSql;
  }

  /** Returns the target of a proxy of this class, and any other value unchanged. */
  static @Nullable Object unwrapProxy(@Nullable Object value) {
    return value instanceof Proxy && Proxy.getInvocationHandler(value) instanceof ProxyHandler own
        ? own.target()
        : value;
  }

  /** The proxy has the driver's interfaces too. */
  private static Object createProxy(Object target, InvocationHandler handler) {
    ClassLoader loader = target.getClass().getClassLoader();
    return Proxy.newProxyInstance(
        loader,
        ClassUtils.getAllInterfacesForClass(target.getClass(), loader),
        new ProxyHandler(target, handler));
  }

  /** Makes a proxy equal only itself. */
  private record ProxyHandler(Object target, InvocationHandler handler)
      implements InvocationHandler {
    @Override
    @SuppressWarnings("ReferenceEquality")
    public @Nullable Object invoke(Object proxy, Method method, Object[] arguments)
        throws Throwable {
      return ReflectionUtils.isEqualsMethod(method)
          ? Boolean.valueOf(proxy == arguments[0])
          : handler.invoke(proxy, method, arguments);
    }
  }
}
