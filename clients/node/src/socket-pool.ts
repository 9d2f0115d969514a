import type { Redis } from "ioredis";

/** Commands of one group can wait for the same cause, such as a locked table. */
export interface CommandGroup {
  name: string;
  waitsForPrimary: boolean;
  /** How many sockets the group's pending commands may use. */
  maxSocketCount: number;
}

export interface Socket {
  readonly redis: Redis;
  readonly idleTimer: NodeJS.Timeout;
  /** The group that last found it idle. */
  owner: CommandGroup;
  /** The pending pipelines, the oldest first. */
  readonly pipelines: { groupName: string; sentAtMs: number }[];
  /** The number of pending pipelines by group name. */
  readonly pendingCounts: Map<string, number>;
  /** Whether a command got no reply. The gateway may still be running it. */
  hasFailed: boolean;
}

const MAX_SOCKET_COUNT = 128;
/** Keys that start with an id make countless groups. Beyond this many, a group shares a socket that is not stalled. */
const MAX_OWNER_COUNT = 8;
const STALL_THRESHOLD_MS = 100;
const IDLE_TIMEOUT_MS = 10_000;

/**
 * A socket's replies are ordered, so a slow command delays the later ones. A busy socket therefore serves one group if
 * possible, and an idle one any. Sockets are opened on demand.
 */
export class SocketPool {
  readonly #sockets: Socket[] = [];

  constructor(private readonly createRedis: () => Redis) {}

  acquireSocket(group: CommandGroup): Socket {
    const socket = this.#selectSocket(group);
    if (isIdle(socket)) {
      socket.owner = group;
    }
    socket.pipelines.push({ groupName: group.name, sentAtMs: performance.now() });
    socket.pendingCounts.set(group.name, (socket.pendingCounts.get(group.name) ?? 0) + 1);
    return socket;
  }

  releaseSocket(socket: Socket, { name }: CommandGroup): void {
    socket.pipelines.shift();
    const pendingCount = (socket.pendingCounts.get(name) ?? 0) - 1;
    if (pendingCount > 0) {
      socket.pendingCounts.set(name, pendingCount);
    } else {
      socket.pendingCounts.delete(name);
    }
    if (isIdle(socket) && socket.hasFailed) {
      this.#closeSocket(socket);
    } else if (isIdle(socket)) {
      socket.idleTimer.refresh();
    }
  }

  close(): void {
    for (const { redis } of this.#sockets) {
      redis.disconnect();
    }
  }

  #selectSocket(group: CommandGroup): Socket {
    const busySockets = this.#sockets.filter((socket) => !isIdle(socket));
    const minSentAtMs = performance.now() - STALL_THRESHOLD_MS;
    // A group leaves a socket that another group has stalled.
    const groupSockets = busySockets.filter(
      ({ pendingCounts, pipelines: [oldest] }) =>
        pendingCounts.has(group.name) && (oldest.groupName === group.name || oldest.sentAtMs > minSentAtMs),
    );
    // Half of the sockets are reserved for groups that have none.
    if (groupSockets.length >= (busySockets.length < MAX_SOCKET_COUNT / 2 ? group.maxSocketCount : 1)) {
      return findLeastBusy(groupSockets);
    }
    const idleSocket = this.#sockets.find(isIdle);
    if (idleSocket !== undefined) {
      return idleSocket;
    }
    const sharableSockets = busySockets.filter(
      ({ owner, pipelines }) => owner.waitsForPrimary === group.waitsForPrimary && pipelines[0].sentAtMs > minSentAtMs,
    );
    if (new Set(sharableSockets.map(({ owner }) => owner.name)).size >= MAX_OWNER_COUNT) {
      return findLeastBusy(sharableSockets);
    }
    return this.#sockets.length === MAX_SOCKET_COUNT ? findLeastBusy(busySockets) : this.#openSocket(group);
  }

  #openSocket(owner: CommandGroup): Socket {
    const idleTimer = setTimeout(() => {
      // The first socket stays open, so that it still receives a report of lost commits.
      if (isIdle(socket) && socket !== this.#sockets[0]) {
        this.#closeSocket(socket);
      }
    }, IDLE_TIMEOUT_MS).unref();
    const redis = this.createRedis();
    const socket: Socket = { redis, idleTimer, owner, pipelines: [], pendingCounts: new Map(), hasFailed: false };
    this.#sockets.push(socket);
    return socket;
  }

  #closeSocket(socket: Socket): void {
    clearTimeout(socket.idleTimer);
    this.#sockets.splice(this.#sockets.indexOf(socket), 1);
    socket.redis.disconnect();
  }
}

function isIdle(socket: Socket): boolean {
  return socket.pipelines.length === 0;
}

function findLeastBusy(sockets: Socket[]): Socket {
  return sockets.reduce((best, socket) => (socket.pipelines.length < best.pipelines.length ? socket : best));
}
