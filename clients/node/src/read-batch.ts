type Values = (Buffer | null)[];
type Outcome = Buffer | null | Error;

/** Sends the reads that are started in one turn of the event loop together. Each fails only for its own keys. */
export class ReadBatcher {
  #batch?: { keys: string[]; outcomes: Promise<Outcome[]> };

  constructor(private readonly readKeys: (keys: string[]) => Promise<Outcome[]>) {}

  async readValues(keys: string[]): Promise<Values> {
    const batch = (this.#batch ??= this.#openBatch());
    const start = batch.keys.length;
    for (const key of keys) {
      batch.keys.push(key);
    }
    return (await batch.outcomes).slice(start, start + keys.length).map((outcome) => {
      if (outcome instanceof Error) {
        throw outcome;
      }
      return outcome;
    });
  }

  #openBatch(): { keys: string[]; outcomes: Promise<Outcome[]> } {
    const keys: string[] = [];
    const outcomes = Promise.resolve().then(() => {
      this.#batch = undefined;
      return this.readKeys(keys);
    });
    return { keys, outcomes };
  }
}
