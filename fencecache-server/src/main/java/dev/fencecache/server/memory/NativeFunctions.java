package dev.fencecache.server.memory;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Makes infrequent calls to the C library. */
@SuppressWarnings("restricted") // The launcher passes --enable-native-access.
public final class NativeFunctions {
  private static final Map<List<Object>, MethodHandle> HANDLES = new ConcurrentHashMap<>();

  private NativeFunctions() {}

  public static Object callFunction(String name, FunctionDescriptor type, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    try {
      return HANDLES
          .computeIfAbsent(
              List.of(name, type),
              _ -> linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type))
          .invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("the call to C function=" + name + " failed", e);
    }
  }
}
