package dev.fencecache.spring;

import java.lang.reflect.Method;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.hibernate.Interceptor;
import org.hibernate.boot.spi.SessionFactoryOptions;
import org.hibernate.engine.spi.SessionFactoryImplementor;
import org.hibernate.event.spi.EventEngine;
import org.hibernate.event.spi.EventType;
import org.hibernate.jpa.event.spi.CallbackType;
import org.hibernate.persister.entity.EntityPersister;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.AopProxyUtils;

/**
 * Detects the code and conditions that Hibernate applies when it loads an entity, and that no
 * annotation shows. Each causes an {@link IllegalArgumentException}. Works with Hibernate 6 and 7.
 */
final class HibernateLoadHooks {
  private static final Set<String> LOADING_METHOD_NAMES =
      Set.of("onLoad", "instantiate", "getEntity");
  private static final List<EventType<?>> LOADING_EVENT_TYPES =
      List.of(EventType.LOAD, EventType.PRE_LOAD, EventType.POST_LOAD);

  private HibernateLoadHooks() {}

  static void requireNoHooks(EntityPersister persister) {
    SessionFactoryImplementor factory = persister.getFactory();
    SessionFactoryOptions options = factory.getSessionFactoryOptions();
    checkInterceptor(options.getInterceptor());
    Supplier<? extends Interceptor> supplier = options.getStatelessInterceptorImplementorSupplier();
    if (supplier != null) {
      checkInterceptor(supplier.get());
    }
    EventEngine events = factory.getEventEngine();
    for (EventType<?> type : LOADING_EVENT_TYPES) {
      events
          .getListenerRegistry()
          .getEventListenerGroup(type)
          .fireEventOnEachListener(type, HibernateLoadHooks::checkListener);
    }
    if (events
        .getCallbackRegistry()
        .hasRegisteredCallbacks(persister.getMappedClass(), CallbackType.POST_LOAD)) {
      throw new IllegalArgumentException("a mapping file gives it a post-load callback");
    } else if (persister.hasWhereRestrictions() || persister.getSoftDeleteMapping() != null) {
      throw new IllegalArgumentException("a mapping file restricts its rows");
    }
  }

  private static void checkInterceptor(@Nullable Interceptor interceptor) {
    if (interceptor == null) {
      return;
    }
    Class<?> type = AopProxyUtils.ultimateTargetClass(interceptor);
    for (Method method : type.getMethods()) {
      if (LOADING_METHOD_NAMES.contains(method.getName())
          && !isHibernateClass(method.getDeclaringClass())) {
        throw new IllegalArgumentException(
            "interceptor=%s can change it in %s".formatted(type.getName(), method.getName()));
      }
    }
  }

  private static void checkListener(Object listener, EventType<?> type) {
    if (!isHibernateClass(listener.getClass())) {
      throw new IllegalArgumentException(
          "listener=%s can change it on event=%s"
              .formatted(listener.getClass().getName(), type.eventName()));
    }
  }

  private static boolean isHibernateClass(Class<?> type) {
    return type.getName().startsWith("org.hibernate.");
  }
}
