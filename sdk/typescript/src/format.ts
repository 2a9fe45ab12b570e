import { type DescMessage, fromBinary, fromJsonString, type MessageShape } from "@bufbuild/protobuf";
import { describe, invalid, ProofError, quote } from "./errors.js";
import * as limits from "./limits.js";
import { scan } from "./scan.js";

export function hex(bytes: Uint8Array): string {
  return Buffer.from(bytes).toString("hex");
}

export function same(a: Uint8Array, b: Uint8Array): boolean {
  return Buffer.compare(a, b) === 0;
}

export function checkName(what: string, name: unknown): void {
  if (typeof name !== "string" || !/^[\w-]{1,64}$/.test(name)) {
    throw invalid(`${what} ${quote(name)} must be 1 to 64 letters, digits, - or _`);
  }
}

/** Returns the ledger that a method or a key begins with. */
export function ledgerOf(name: string): string {
  return name.slice(0, name.indexOf("/"));
}

/** Decodes a message that is signed or hashed, and refuses one that holds anything besides its fields. */
export function decode<Schema extends DescMessage>(
  what: string,
  schema: Schema,
  bytes: Uint8Array,
  certified = false,
): MessageShape<Schema> {
  // A newer format is refused for its version, which encoders write first, rather than for its new fields.
  const [tag, version = 0] = bytes;
  if ("version" in schema.field && tag === 0x08 && version > 0) checkVersion(what, { version });
  return reading(what, () => {
    scan(schema, bytes, true, certified);
    return fromBinary(schema, bytes);
  });
}

/** Passes over unknown fields, so that a newer format is refused for its version. */
export function decodeText<Schema extends DescMessage>(what: string, schema: Schema, text: string): MessageShape<Schema> {
  return reading(what, () => fromJsonString(schema, text.trim(), { ignoreUnknownFields: true }));
}

function reading<T>(what: string, read: () => T): T {
  try {
    return read();
  } catch (cause) {
    throw new ProofError(`not a ${what}: ${describe(cause)}`, { cause });
  }
}

export function checkVersion(what: string, { version }: { version: number }): void {
  if (version === 0) throw new ProofError(`not a ${what}: it has no version`);
  if (version > limits.version) {
    throw new ProofError(`the ${what} has format ${version}, and this SDK knows only ${limits.version}: upgrade it`);
  }
}

interface Addressed {
  version: number;
  consortium: Uint8Array;
}

/** Refuses a signed message of another version or consortium. */
export function checkAddressed(what: string, message: Addressed, consortium: Uint8Array): void {
  checkVersion(what, message);
  if (!same(message.consortium, consortium)) throw new ProofError(`the ${what} is of another consortium`);
}
