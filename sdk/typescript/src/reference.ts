import { digest } from "./digest.js";
import { quote } from "./errors.js";
import { hex } from "./format.js";
import { CalltreeError } from "./results.js";

const prefix = "ctdoc1:";
export const idBytes = 16;
export const partBytes = 4 << 20;
export const mostDocumentBytes = 1 << 30;

/** Names a document's objects in the store, which never sees the id. */
export class Names {
  readonly #folder: string;

  constructor(readonly id: Uint8Array) {
    this.#folder = `documents/${this.#hidden("")}`;
  }

  static of(reference: string): Names {
    if (typeof reference !== "string" || !/^ctdoc1:[\w-]{64}$/.test(reference)) {
      const reason = `${quote(reference)} is not a document's reference, which is ${prefix} and 64 more characters`;
      throw new CalltreeError("invalid", "invalid", reason);
    }
    return new Names(Buffer.from(reference.slice(prefix.length), "base64url").subarray(0, idBytes));
  }

  get manifest(): string {
    return `${this.#folder}/manifest`;
  }

  part(n: number): string {
    return `${this.#folder}/part-${n}`;
  }

  envelope(reader: string): string {
    return `${this.#folder}/key-${this.#hidden(reader)}`;
  }

  /** Returns the reference of the document that has this manifest. */
  reference(manifest: Uint8Array): string {
    return prefix + Buffer.concat([this.id, digest("document", this.id, manifest)]).toString("base64url");
  }

  #hidden(of: string): string {
    return hex(digest("document-name", this.id, Buffer.from(of)).subarray(0, 16));
  }
}

/** Returns, each once, the references that are strings or names at any depth of a call's arguments, an event or a record. */
export function references(value: unknown): string[] {
  const found = new Set<string>();
  const visit = (part: unknown) => {
    if (typeof part === "string" && part.startsWith(prefix)) {
      Names.of(part);
      found.add(part);
    } else if (typeof part === "object" && part !== null) Object.entries(part).flat().forEach(visit);
  };
  visit(value);
  return [...found];
}

export interface Manifest {
  /** The public half of the document's key. */
  recipient: string;
  bytes: number;
  /** The SHA-256 of each part as it is stored. */
  parts: string[];
}

export const encodeManifest = ({ recipient, bytes, parts }: Manifest) =>
  Buffer.from(`calltree document 1\n${recipient}\n${bytes}\n${parts.join("\n")}\n`);

/** A manifest has one fixed form, so that no two programs can read it differently. */
export function parseManifest(text: Buffer): Manifest | undefined {
  const form = /^calltree document 1\n(age1pq1[a-z0-9]+)\n([1-9][0-9]{0,9})\n((?:[0-9a-f]{64}\n)+)$/;
  const [, recipient, size, lines] = form.exec(text.toString("latin1")) ?? [];
  if (!recipient || !lines) return undefined;
  const [bytes, parts] = [Number(size), lines.trimEnd().split("\n")];
  return bytes <= mostDocumentBytes && parts.length === Math.ceil(bytes / partBytes) ? { recipient, bytes, parts } : undefined;
}
