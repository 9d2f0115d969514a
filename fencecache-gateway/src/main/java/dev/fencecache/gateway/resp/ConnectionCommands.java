package dev.fencecache.gateway.resp;

import dev.fencecache.core.data.Limits;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.gateway.command.Arguments;
import dev.fencecache.transport.AccessPolicy;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Holds a connection's permissions and names, and serves the commands that set them. */
final class ConnectionCommands {
  static final RespOperation.Refusal AUTHENTICATION_REQUIRED =
      new RespOperation.Refusal("NOAUTH Authentication required.");

  private static final RespOperation.Refusal WRONG_CREDENTIAL =
      new RespOperation.Refusal("WRONGPASS the password is not a read or commit credential");
  private static final int MAX_NAME_LENGTH = 256;

  private final AccessPolicy accessPolicy;
  private final long connectionId;
  private Set<Permission> permissions;
  private @Nullable String clientName;
  private String libraryName = "";

  ConnectionCommands(AccessPolicy accessPolicy, long connectionId) {
    this.accessPolicy = accessPolicy;
    this.connectionId = connectionId;
    this.permissions = accessPolicy.findPermissions(AccessPolicy.ANONYMOUS);
  }

  boolean hasPermission(Permission permission) {
    return permissions.contains(permission);
  }

  String describeClient() {
    return "lib-name=%s name=%s"
        .formatted(
            Arguments.quoteText(libraryName),
            Arguments.quoteText(Objects.requireNonNullElse(clientName, "")));
  }

  /** Serves {@code AUTH [user] credential}. The user name is ignored. */
  RespOperation handleAuth(RespRequest request) {
    request.checkRemainingCount(1, 2);
    if (request.getRemainingCount() == 2) {
      request.takeBytes();
    }
    return tryAuthenticate(request.takeText()) ? RespOperation.OK : WRONG_CREDENTIAL;
  }

  /** Serves {@code HELLO [version [AUTH user credential] [SETNAME name]]}. */
  RespOperation handleHello(RespRequest request) {
    String version = request.hasArgument() ? request.takeKeyword() : null;
    if (version != null && !version.equals("2") && !version.equals("3")) {
      return new RespOperation.Refusal("NOPROTO unsupported protocol version");
    }
    while (request.hasArgument()) {
      switch (request.takeKeyword()) {
        case "AUTH" -> {
          request.takeBytes();
          if (!tryAuthenticate(request.takeText())) {
            return WRONG_CREDENTIAL;
          }
        }
        case "SETNAME" -> clientName = takeName(request);
        // The argument is not quoted, since it can be a misplaced credential.
        default ->
            throw new IllegalArgumentException("an option of 'hello' must be AUTH or SETNAME");
      }
    }
    return hasPermission(Permission.READ)
        ? RespOperation.Reply.of(writer -> writeHello(writer, version))
        : AUTHENTICATION_REQUIRED;
  }

  RespOperation handleClient(RespRequest request) {
    String subcommand = request.takeKeyword();
    return switch (subcommand) {
      case "SETNAME" -> {
        clientName = takeName(request);
        yield RespOperation.OK;
      }
      case "SETINFO" -> {
        if (request.takeKeyword().equals("LIB-NAME")) {
          libraryName = takeName(request);
        }
        yield RespOperation.OK;
      }
      case "GETNAME" -> {
        String name = clientName;
        yield RespOperation.Reply.of(writer -> writer.writeText(name));
      }
      case "ID" -> RespOperation.Reply.ofInteger(connectionId);
      case "TRACKING" ->
          new RespOperation.Refusal(
              "ERR CLIENT TRACKING is unsupported: a client-side cache is outside the staleness bound");
      default -> throw request.rejectOption(subcommand);
    };
  }

  private boolean tryAuthenticate(String credential) {
    Set<Permission> granted = accessPolicy.findPermissions(credential);
    if (!granted.contains(Permission.READ)) {
      return false;
    }
    permissions = granted;
    return true;
  }

  /** Switches the protocol here, so that the replies to earlier commands keep the earlier one. */
  private void writeHello(RespWriter writer, @Nullable String version) {
    if (version != null) {
      writer.setProtocolVersion(Integer.parseInt(version));
    }
    writer.writeMapHeader(7);
    List.of("server", "fencecache", "version", ServerCommands.REDIS_VERSION, "proto")
        .forEach(writer::writeText);
    writer.writeInteger(writer.getProtocolVersion());
    writer.writeText("id");
    writer.writeInteger(connectionId);
    List.of("mode", "standalone", "role", "master", "modules").forEach(writer::writeText);
    writer.writeArrayHeader(0);
  }

  private static String takeName(RespRequest request) {
    String name = request.takeText();
    Limits.checkRange("name_length", name.length(), 0, MAX_NAME_LENGTH);
    return name;
  }
}
