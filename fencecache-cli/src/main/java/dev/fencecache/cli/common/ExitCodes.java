package dev.fencecache.cli.common;

/** The documented exit codes of every command. */
public final class ExitCodes {
  public static final int SUCCESS = 0;

  /** A check failed or a request was refused. */
  public static final int FAILURE = 1;

  /** Bad usage or input. Commands report it by throwing {@link IllegalArgumentException}. */
  public static final int USAGE = 2;

  private ExitCodes() {}
}
