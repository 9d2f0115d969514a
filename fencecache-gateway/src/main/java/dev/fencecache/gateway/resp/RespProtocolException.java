package dev.fencecache.gateway.resp;

/** The input is not RESP. The next command cannot be found, so the connection must close. */
final class RespProtocolException extends RuntimeException {
  RespProtocolException(String message) {
    super(message);
  }
}
