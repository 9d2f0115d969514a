import { setTimeout as sleep } from "node:timers/promises";
import { isInteger, parse, type ParseOptions } from "lossless-json";
import { checkOutcome, type Command, type Reply } from "./connection.js";
import { HistoryChangedError, IndeterminateError, OverloadedError, UnavailableError } from "./errors.js";
import type { RowReply } from "./freshness.js";
import { formatKey, type KeyPart } from "./keys.js";
import type { ValueOutcome } from "./read-batch.js";

/** An answer. An absent row has the value null and the version 0. */
export interface Row {
  value: Buffer | null;
  version: bigint;
  ageMs: number;
}

export interface ReadOptions {
  maxStalenessMs?: number;
  primary?: boolean;
}

/** `ifVersion: 0n` requires that the row is absent. */
export type Write = ({ put: string; value: string | Buffer } | { delete: string }) & { ifVersion?: bigint };

export interface View<Key extends KeyPart[], Value> {
  get(...key: Key): Promise<Value | null>;
  getMany(keys: Key[]): Promise<(Value | null)[]>;
}

const RESEND_DELAY_MS = 100;
/** A `json` column can repeat a member's name. As in PostgreSQL and `JSON.parse`, the last value counts. */
const PARSE_OPTIONS: ParseOptions = { parseNumber, onDuplicateKey: ({ newValue }) => newValue };

/** The calls of a client and of a session. */
export abstract class Commands {
  protected constructor(protected readonly commitTimeoutMs: number) {}

  protected abstract readValues(keys: string[]): Promise<(Buffer | null)[]>;
  protected abstract readRows(commands: Command[]): Promise<(RowReply | Error)[]>;
  protected abstract drawPermit(): Promise<Reply>;
  protected abstract runCommit(command: Command): Promise<Reply>;

  /** Returns the row's value, or null if there is no such row. */
  async get(key: string): Promise<Buffer | null> {
    return (await this.readValues([key]))[0];
  }

  /** Returns a value or null for each key, after one round trip. It fails if any key fails. */
  async getMany(keys: string[]): Promise<(Buffer | null)[]> {
    return keys.length === 0 ? [] : this.readValues(keys);
  }

  /** Like `get`, with the value parsed. An integer beyond 2^53 becomes a bigint. */
  async getJson<Value = unknown>(key: string): Promise<Value | null> {
    return parseJson(await this.get(key));
  }

  async getManyJson<Value = unknown>(keys: string[]): Promise<(Value | null)[]> {
    return (await this.getMany(keys)).map((value) => parseJson<Value>(value));
  }

  /** Returns typed reads of the table or view `name`. It makes no call. */
  getView<Key extends KeyPart[] = KeyPart[], Value = unknown>(name: string): View<Key, Value> {
    return {
      get: async (...key) => this.getJson(formatKey(name, ...key)),
      getMany: async (keys) => this.getManyJson(keys.map((key) => formatKey(name, ...key))),
    };
  }

  async getRow(key: string, { maxStalenessMs, primary }: ReadOptions = {}): Promise<Row> {
    const command: Command = ["DB.GET", key];
    if (maxStalenessMs !== undefined) {
      command.push("MAXSTALE", String(maxStalenessMs));
    }
    if (primary) {
      command.push("PRIMARY");
    }
    const [value, version, ageMs] = checkOutcome((await this.readRows([command]))[0]);
    return { value, version: BigInt(version), ageMs: Number(ageMs) };
  }

  /** Commits a value and returns its version. */
  async put(key: string, value: string | Buffer, options: { ifVersion?: bigint } = {}): Promise<bigint> {
    return (await this.commit([{ put: key, value, ...options }]))[0];
  }

  async delete(key: string, options: { ifVersion?: bigint } = {}): Promise<bigint> {
    return (await this.commit([{ delete: key, ...options }]))[0];
  }

  /**
   * Commits all writes or none, and returns their versions. It draws a permit, and resends the writes under it for up
   * to `commitTimeoutMs`. Pass the `permit` of an IndeterminateError to continue that commit.
   */
  async commit(writes: Write[], { permit }: { permit?: string } = {}): Promise<bigint[]> {
    const operands = writes.flatMap(listOperands);
    const deadline = performance.now() + this.commitTimeoutMs;
    for (;;) {
      try {
        permit ??= String(await this.drawPermit());
        return ((await this.runCommit(["DB.COMMIT", permit, ...operands])) as string[]).map(BigInt);
      } catch (error) {
        if (error instanceof HistoryChangedError) {
          error.permit = permit;
        }
        const isRefused = error instanceof OverloadedError;
        if (!(isRefused || error instanceof IndeterminateError || error instanceof UnavailableError)) {
          throw error;
        }
        const delayMs = isRefused ? error.retryAfterMs : RESEND_DELAY_MS;
        if (performance.now() + delayMs >= deadline) {
          const message = `the outcome of permit=${permit} is unknown: ${error.message}`;
          // A refusal can be that of a copy which ioredis has resent after the first one committed.
          throw permit !== undefined ? Object.assign(new IndeterminateError(message, { cause: error }), { permit }) : error;
        }
        await sleep(delayMs);
      }
    }
  }

  protected async readValuesWithAges(keys: string[]): Promise<ValueOutcome[]> {
    const outcomes = await this.readRows(keys.map((key) => ["DB.GET", key]));
    return outcomes.map((outcome) => (outcome instanceof Error ? outcome : outcome[0]));
  }
}

function listOperands(write: Write): (string | Buffer)[] {
  if ("put" in write && typeof write.value !== "string" && !Buffer.isBuffer(write.value)) {
    throw new TypeError(`the value of key=${write.put} must be a string or a Buffer`);
  }
  const operands = "put" in write ? ["PUT", write.put, write.value] : ["DELETE", write.delete];
  return write.ifVersion === undefined ? operands : [...operands, "IFVERSION", String(write.ifVersion)];
}

function parseJson<Value>(value: Buffer | null): Value | null {
  return value === null ? null : (parse(value.toString(), null, PARSE_OPTIONS) as Value);
}

function parseNumber(text: string): number | bigint {
  const value = Number(text);
  return Number.isSafeInteger(value) || !isInteger(text) ? value : BigInt(text);
}
