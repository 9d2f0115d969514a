import type { Redis } from "ioredis";

/** Commands of one group can wait for the same cause, such as a locked table. */
export interface CommandGroup {
  name: string;
  /** How many sockets the group's pending commands may use. */
  maxSocketCount: number;
}

export interface Socket {
  readonly redis: Redis;
  groupName: string;
  pendingCount: number;
  /** Whether a command got no reply. The gateway may still be running it. */
  hasFailed: boolean;
}

const MAX_SOCKET_COUNT = 128;

/**
 * A socket's replies are ordered, so a slow command delays the later ones. Each busy socket therefore serves one group,
 * and an idle one any. Sockets are opened on demand.
 */
export class SocketPool {
  readonly #sockets: Socket[] = [];

  constructor(private readonly createRedis: () => Redis) {}

  acquireSocket(group: CommandGroup): Socket {
    const socket = this.#selectSocket(group);
    if (socket.pendingCount++ === 0) {
      socket.groupName = group.name;
    }
    return socket;
  }

  releaseSocket(socket: Socket): void {
    if (--socket.pendingCount === 0 && socket.hasFailed) {
      this.#sockets.splice(this.#sockets.indexOf(socket), 1);
      socket.redis.disconnect();
    }
  }

  close(): void {
    for (const { redis } of this.#sockets) {
      redis.disconnect();
    }
  }

  #selectSocket({ name, maxSocketCount }: CommandGroup): Socket {
    const busySockets = this.#sockets.filter(({ pendingCount }) => pendingCount > 0);
    const groupSockets = busySockets.filter(({ groupName }) => groupName === name);
    // Half of the sockets are reserved for groups that have none.
    if (groupSockets.length >= (busySockets.length < MAX_SOCKET_COUNT / 2 ? maxSocketCount : 1)) {
      return findLeastBusy(groupSockets);
    }
    const idleSocket = this.#sockets.find(({ pendingCount }) => pendingCount === 0);
    if (idleSocket !== undefined) {
      return idleSocket;
    }
    if (this.#sockets.length === MAX_SOCKET_COUNT) {
      return findLeastBusy(busySockets);
    }
    const socket = { redis: this.createRedis(), groupName: name, pendingCount: 0, hasFailed: false };
    this.#sockets.push(socket);
    return socket;
  }
}

function findLeastBusy(sockets: Socket[]): Socket {
  return sockets.reduce((best, socket) => (socket.pendingCount < best.pendingCount ? socket : best));
}
