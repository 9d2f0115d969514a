package dev.fencecache.launcher.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.fencecache.core.cluster.Location;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Limits;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node in the configuration file.
 *
 * @param host the name or address at which other processes reach the node
 * @param bindHost the address to listen on, if it differs from {@code host}
 * @param zone the name of the hosts that can fail together with this one, if the cluster has zones
 * @param drained whether the node is left out of the published member list
 * @param respPort the port of a gateway's RESP listener
 * @param httpPort the port of a gateway's HTTP listener
 */
public record MemberConfig(
    @JsonSetter(nulls = Nulls.FAIL) String id,
    @JsonSetter(nulls = Nulls.FAIL) Role role,
    @JsonSetter(nulls = Nulls.FAIL) String host,
    @Nullable String bindHost,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String zone,
    int port,
    int adminPort,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean drained,
    @Nullable Integer respPort,
    @Nullable Integer httpPort) {
  public static final int DEFAULT_FIRST_PORT = 7400;
  public static final String LOOPBACK_HOST = "127.0.0.1";

  // An id is also a file name.
  private static final Pattern ID_SYNTAX = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,62}");
  private static final Pattern HOST_SYNTAX = Pattern.compile("[A-Za-z0-9:][A-Za-z0-9.:_-]{0,252}");

  public MemberConfig {
    if (!ID_SYNTAX.matcher(id).matches()) {
      throw new IllegalArgumentException("id=" + id + " must match " + ID_SYNTAX);
    }
    checkHost("host", host);
    checkHost("bind_host", bindHost);
    if (zone != null) {
      Location.ofZone(zone);
    }
    checkPort("port", port);
    checkPort("admin_port", adminPort);

    checkPort("resp_port", respPort);
    checkPort("http_port", httpPort);
    if (drained && role == Role.PRIMARY_GROUP) {
      throw new IllegalArgumentException(
          "id="
              + id
              + " has role=primary_group and cannot be drained or removed; use `member replace`");
    }
    boolean gateway = role == Role.GATEWAY;
    if (gateway != (respPort != null) || gateway != (httpPort != null)) {
      throw new IllegalArgumentException(
          "id=" + id + " must have resp_port and http_port if and only if role=gateway");
    }
  }

  /** Creates a member that takes {@link #countPorts} ports from {@code ports}. */
  public static MemberConfig create(String id, Role role, String host, Iterator<Integer> ports) {
    return new MemberConfig(
        id,
        role,
        host,
        null,
        null,
        ports.next(),
        ports.next(),
        false,
        role == Role.GATEWAY ? ports.next() : null,
        role == Role.GATEWAY ? ports.next() : null);
  }

  /** Returns the number of ports that a node with {@code role} needs. */
  public static int countPorts(Role role) {
    return role == Role.GATEWAY ? 4 : 2;
  }

  /** Returns the conventional id of a node, such as {@code cache-1}. */
  public static String formatId(Role role, int number) {
    return (role == Role.PRIMARY_GROUP ? "primary" : formatRole(role)) + "-" + number;
  }

  /** Returns the role as the configuration file spells it. */
  public static String formatRole(Role role) {
    return role.name().toLowerCase(Locale.ROOT);
  }

  public MemberConfig withDrained(boolean value) {
    return new MemberConfig(
        id, role, host, bindHost, zone, port, adminPort, value, respPort, httpPort);
  }

  public MemberConfig withZone(@Nullable String value) {
    return new MemberConfig(
        id, role, host, bindHost, value, port, adminPort, drained, respPort, httpPort);
  }

  /**
   * Returns this member with the {@code bindHost} of {@code previous}, if that applies to its host.
   */
  public MemberConfig inheritBindHost(MemberConfig previous) {
    boolean isWildcard = "0.0.0.0".equals(previous.bindHost) || "::".equals(previous.bindHost);
    return isWildcard || host.equals(previous.host)
        ? new MemberConfig(
            id, role, host, previous.bindHost, zone, port, adminPort, drained, respPort, httpPort)
        : this;
  }

  /** Returns {@code host:listenerPort}, with brackets around an IPv6 address. */
  public String formatAddress(int listenerPort) {
    return NetUtil.toSocketAddressString(host, listenerPort);
  }

  public Member toMember() {
    return new Member(id, role, host, port, toLocation());
  }

  Location toLocation() {
    return zone == null ? Location.UNKNOWN : new Location(zone);
  }

  public List<Integer> listPorts() {
    return Stream.of(port, adminPort, respPort, httpPort).filter(Objects::nonNull).toList();
  }

  /** Returns the local address on which to listen for {@code listenerPort}. */
  public InetSocketAddress resolveBindAddress(int listenerPort) {
    var address = new InetSocketAddress(Objects.requireNonNullElse(bindHost, host), listenerPort);
    if (address.isUnresolved()) {
      throw new IllegalArgumentException(
          "host=" + address.getHostString() + " of id=" + id + " cannot be resolved");
    }
    return address;
  }

  /** Returns whether only this machine can reach the node. The result does not depend on DNS. */
  public boolean isLoopbackOnly() {
    return isLoopback(host) && (bindHost == null || isLoopback(bindHost));
  }

  private static boolean isLoopback(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal == null ? host.equals("localhost") : literal.isLoopbackAddress();
  }

  /**
   * Throws {@link IllegalArgumentException} if TLS and URIs refuse the host's name. An existing
   * file can have such a name, because nodes without TLS accept it.
   */
  public void checkNewHost() {
    try {
      var _ = new URI("https", host, null, null);
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(
          "host=" + host + " must be an IP address, or a name of letters, digits, hyphens and dots",
          e);
    }
  }

  private static void checkHost(String name, @Nullable String host) {
    if (host != null
        && (!HOST_SYNTAX.matcher(host).matches()
            || (host.contains(":") && !NetUtil.isValidIpV6Address(host)))) {
      throw new IllegalArgumentException(
          name + "=" + host + " must be a host name or an IP address, without a port");
    }
  }

  private static void checkPort(String name, @Nullable Integer port) {
    if (port != null) {
      Limits.checkRange(name, port, 1, 65535);
    }
  }
}
