import { Redis, type RedisOptions } from "ioredis";
import * as errors from "./errors.js";
import { joinKeyPrefixes } from "./keys.js";
import { type CommandGroup, SocketPool } from "./socket-pool.js";

export type Command = [name: string, ...operands: (string | Buffer)[]];
/** Integers arrive as text, because versions have 64 bits. */
export type Reply = Buffer | string | null | Reply[];
export type Outcome = Reply | errors.FenceCacheError;

const ERROR_TYPES = new Map<string, typeof errors.FenceCacheError>([
  ["BADTOKEN", errors.InvalidTokenError],
  ["CONFLICT", errors.ConflictError],
  ["EXPIRED", errors.PermitExpiredError],
  ["HISTORYCHANGED", errors.HistoryChangedError],
  ["INDETERMINATE", errors.IndeterminateError],
  ["OVERLOADED", errors.OverloadedError],
  ["SUPERSEDED", errors.SupersededError],
  ["UNAVAILABLE", errors.UnavailableError],
]);
/** The gateway answers or refuses within 3 s. */
const TIMEOUT_MS = 4000;
const MAX_RECONNECT_DELAY_MS = 500;
/** These wait for the primary, and delay later commands of their socket. */
const SLOW_COMMANDS = new Set(["DB.COMMIT", "DB.PERMIT", "DB.SYNC"]);
const MAX_SLOW_SOCKET_COUNT = 16;

/** Sends commands to a gateway over a pool of sockets. */
export class Connection {
  readonly #sockets = new SocketPool(() => this.#createRedis());
  #isClosed = false;

  constructor(
    private readonly url: string,
    private readonly options: RedisOptions,
  ) {}

  /**
   * Sends the commands on one socket, and returns a reply or an error for each. After a disconnect, ioredis resends
   * all of them or none.
   */
  async sendCommands(commands: Command[]): Promise<Outcome[]> {
    if (this.#isClosed) {
      throw new errors.UnavailableError("the client is closed");
    }
    const group = selectGroup(commands);
    const socket = this.#sockets.acquireSocket(group);
    try {
      const pipeline = socket.redis.pipeline();
      for (const [name, ...operands] of commands) {
        pipeline.callBuffer(name, ...operands);
      }
      const results = (await pipeline.exec()) ?? [];
      socket.hasFailed ||= results.some(([error]) => error && !isReplyError(error));
      return results.map(([error, reply]) => (error ? translateError(error, socket.redis) : (reply as Reply)));
    } finally {
      this.#sockets.releaseSocket(socket, group);
    }
  }

  async runCommand(command: Command): Promise<Reply> {
    return checkOutcome((await this.sendCommands([command]))[0]);
  }

  close(): void {
    this.#isClosed = true;
    this.#sockets.close();
  }

  #createRedis(): Redis {
    const redis = new Redis(this.url.replace(/^unix:\/\//, ""), {
      commandTimeout: TIMEOUT_MS,
      socketTimeout: TIMEOUT_MS,
      connectTimeout: TIMEOUT_MS,
      lazyConnect: true,
      maxRetriesPerRequest: 1,
      retryStrategy: (attemptCount) => Math.min(attemptCount * 20, MAX_RECONNECT_DELAY_MS),
      ...this.options,
      stringNumbers: true,
    });
    // Each failure also rejects the calls that it affects.
    redis.on("error", () => {});
    return redis;
  }
}

export function checkOutcome<Value>(outcome: Value | Error): Value {
  if (outcome instanceof Error) {
    throw outcome;
  }
  return outcome;
}

/** Groups pipelines by the tables and views that they use, and by whether they wait for the primary. */
function selectGroup(commands: Command[]): CommandGroup {
  const keys = commands.flatMap(listKeys);
  const slowCommand = commands.find(([name]) => SLOW_COMMANDS.has(name));
  return slowCommand === undefined
    ? { name: joinKeyPrefixes(keys), waitsForPrimary: false, maxSocketCount: 1 }
    : {
        name: `${slowCommand[0]} ${joinKeyPrefixes(keys)}`,
        waitsForPrimary: true,
        maxSocketCount: MAX_SLOW_SOCKET_COUNT,
      };
}

function listKeys([name, ...operands]: Command): string[] {
  if (name === "DB.COMMIT") {
    return operands.filter((_, index) => operands[index - 1] === "PUT" || operands[index - 1] === "DELETE").map(String);
  }
  return name === "GET" || name === "DB.GET" ? [String(operands[0])] : [];
}

function isReplyError(error: Error): boolean {
  return error.name === "ReplyError";
}

function translateError(cause: Error, redis: Redis): errors.FenceCacheError {
  if (!isReplyError(cause)) {
    // The URL can contain a password.
    const { path, host, port } = redis.options;
    const address = path ?? `${host ?? ""}:${String(port)}`;
    return new errors.UnavailableError(`the gateway at ${address} did not answer: ${cause.message}`, { cause });
  }
  const ErrorType = ERROR_TYPES.get(cause.message.split(" ", 1)[0]) ?? errors.RejectedError;
  return new ErrorType(cause.message);
}
