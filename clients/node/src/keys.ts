/** A `Date` is a `timestamptz`. Pass a `date`, or a time with microseconds, as its text. */
export type KeyPart = string | number | bigint | boolean | Date;

/** Returns the key of the table or view `name`. A page number is the last part. */
export function formatKey(name: string, ...parts: KeyPart[]): string {
  const texts = parts.map(formatPart);
  const escape = (text: string) => text.replaceAll("%", "%25").replaceAll(":", "%3A");
  return `${name}:${(texts.length > 1 ? texts.map(escape) : texts).join(":")}`;
}

function formatPart(part: KeyPart): string {
  if (part instanceof Date) {
    return part.toISOString().replace(/\.?0*Z$/, "Z");
  }
  if (Number.isSafeInteger(part) || ["string", "bigint", "boolean"].includes(typeof part)) {
    return String(part);
  }
  throw new TypeError(`key part=${String(part)} must be a string, safe integer, bigint, boolean or Date`);
}

/** Returns one text for all lists of keys of the same tables and views. */
export function joinKeyPrefixes(keys: string[]): string {
  return [...new Set(keys.map((key) => key.slice(0, key.indexOf(":") + 1)))].sort().join("");
}
