// A cut may lose a rejection, and the ledger then takes the id for a new one. Only the member still knows better, so it names such
// ids when it accepts the cut. They are kept with the cuts, and so go wherever an acceptance goes.
import { digest } from "./digest.js";
import { ProofError } from "./errors.js";
import { hex } from "./format.js";

/** Names a call. With no submitter, it stands for the calls of every submitter that have the id. */
export interface CallId {
  root: string;
  submitter?: string;
  id: string;
}

const idBytes = 16;

const hashOf = ({ root, submitter = "", id }: CallId) =>
  hex(digest("barred-id", ...[root, submitter, id].map((part) => Buffer.from(part))).subarray(0, idBytes));

export class BarredIds {
  readonly #hashes = new Set<string>();

  add(id: CallId): void {
    this.#hashes.add(hashOf(id));
  }

  has(id: CallId): boolean {
    return this.#hashes.size > 0 && (this.#hashes.has(hashOf(id)) || this.#hashes.has(hashOf({ ...id, submitter: "" })));
  }

  load(encoded: Uint8Array): void {
    if (encoded.length % idBytes !== 0) throw new ProofError("the checkpoint's barred ids are damaged");
    for (let at = 0; at < encoded.length; at += idBytes) this.#hashes.add(hex(encoded.subarray(at, at + idBytes)));
  }

  toBytes(): Uint8Array {
    return Buffer.from([...this.#hashes].sort().join(""), "hex");
  }
}
