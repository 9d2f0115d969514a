import { checkOutcome } from "./connection.js";

export type ValueOutcome = Buffer | null | Error;

interface Batch {
  keys: string[];
  outcomes: Promise<ValueOutcome[]>;
}

/** Sends the reads that are started in one turn of the event loop together. Each fails only for its own keys. */
export class ReadBatcher {
  readonly #batches = new Map<string, Batch>();

  constructor(private readonly readKeys: (keys: string[]) => Promise<ValueOutcome[]>) {}

  /** Only reads with the same `batchName` wait for each other. */
  async readValues(keys: string[], batchName = ""): Promise<(Buffer | null)[]> {
    const batch = this.#batches.get(batchName) ?? this.#openBatch(batchName);
    const start = batch.keys.length;
    for (const key of keys) {
      batch.keys.push(key);
    }
    return (await batch.outcomes).slice(start, start + keys.length).map(checkOutcome);
  }

  #openBatch(batchName: string): Batch {
    const keys: string[] = [];
    const outcomes = Promise.resolve().then(() => {
      this.#batches.delete(batchName);
      return this.readKeys(keys);
    });
    const batch = { keys, outcomes };
    this.#batches.set(batchName, batch);
    return batch;
  }
}
