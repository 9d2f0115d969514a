import { Redis, type RedisOptions } from "ioredis";
import * as errors from "./errors.js";

export type Command = [name: string, ...operands: (string | Buffer)[]];
/** Integers arrive as text, because versions have 64 bits. */
export type Reply = Buffer | string | null | Reply[];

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

interface Socket {
  redis: Redis;
  pendingCount: number;
}

/** A socket for reads, and further ones for slow commands. Each is opened on first use, and again after a failure. */
export class Connection {
  readonly #readSocket: Socket;
  readonly #slowSockets: Socket[] = [];

  constructor(
    private readonly url: string,
    private readonly options: RedisOptions,
  ) {
    this.#readSocket = this.#createSocket();
  }

  /**
   * Sends the commands on one socket, and returns a reply or an error for each. After a disconnect, ioredis resends
   * all of them or none.
   */
  async sendCommands(commands: Command[]): Promise<(Reply | errors.FenceCacheError)[]> {
    const socket = SLOW_COMMANDS.has(commands[0][0]) ? this.#selectSlowSocket() : this.#readSocket;
    const pipeline = socket.redis.pipeline();
    for (const [name, ...operands] of commands) {
      pipeline.callBuffer(name, ...operands);
    }
    socket.pendingCount++;
    try {
      const results = (await pipeline.exec()) ?? [];
      return results.map(([error, reply]) => (error ? translateError(error, socket.redis) : (reply as Reply)));
    } finally {
      socket.pendingCount--;
    }
  }

  async runCommand(command: Command): Promise<Reply> {
    return checkReply((await this.sendCommands([command]))[0]);
  }

  close(): void {
    for (const { redis } of [this.#readSocket, ...this.#slowSockets]) {
      redis.disconnect();
    }
  }

  #selectSlowSocket(): Socket {
    const sockets = this.#slowSockets;
    if (sockets.length < MAX_SLOW_SOCKET_COUNT && sockets.every(({ pendingCount }) => pendingCount > 0)) {
      sockets.push(this.#createSocket());
    }
    return sockets.reduce((best, socket) => (socket.pendingCount < best.pendingCount ? socket : best));
  }

  #createSocket(): Socket {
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
    return { redis, pendingCount: 0 };
  }
}

export function checkReply(reply: Reply | errors.FenceCacheError): Reply {
  if (reply instanceof errors.FenceCacheError) {
    throw reply;
  }
  return reply;
}

function translateError(cause: Error, redis: Redis): errors.FenceCacheError {
  if (cause.name !== "ReplyError") {
    // The URL can contain a password.
    const { path, host, port } = redis.options;
    const address = path ?? `${host ?? ""}:${String(port)}`;
    return new errors.UnavailableError(`the gateway at ${address} did not answer: ${cause.message}`, { cause });
  }
  const ErrorType = ERROR_TYPES.get(cause.message.split(" ", 1)[0]) ?? errors.RejectedError;
  return new ErrorType(cause.message);
}
