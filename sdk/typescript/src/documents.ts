import { randomBytes } from "node:crypto";
import { Decrypter, Encrypter } from "age-encryption";
import type { Client, WaitOptions } from "./client.js";
import { sha256 } from "./digest.js";
import type { Draft } from "./draft.js";
import { describe, noVerdict, quote } from "./errors.js";
import { hex } from "./format.js";
import { type DocumentKey, Keyring, misuse, newKey, parseKey, smallBytes } from "./keyring.js";
import { type Objects, openObjects } from "./objects.js";
import { encodeManifest, idBytes, type Manifest, mostDocumentBytes, Names, parseManifest } from "./reference.js";
import { partBytes, references } from "./reference.js";
import { CalltreeError } from "./results.js";
import type { Signer } from "./signer.js";

const mostReaders = 1000;

export interface DocumentOptions {
  client: Client;
  /** The one whose list of members says which keys are theirs. */
  ledger: string;
  /** A folder that exists, or an address such as https://s3.example/bucket/prefix?region=eu-west-1. */
  location: string;
  /** Holds the access key and the secret key for an address. */
  credentialsFile?: string;
  /** Holds the member's document keys, the earlier ones too. One who only sends documents needs none. */
  keysFolder?: string;
}

/** A whole file, or its pieces, such as a stream gives. */
export type Content = Uint8Array | AsyncIterable<Uint8Array> | Iterable<Uint8Array>;

interface Stoppable {
  signal?: AbortSignal;
}

/** One member's use of a store of files that only their parties can read. The Go package `documents` has the argument. */
export class Documents {
  readonly #client: Client;
  readonly #ledger: string;
  readonly #objects: Objects;
  readonly #keys: Keyring;

  constructor({ client, ledger, location, credentialsFile, keysFolder }: DocumentOptions) {
    if (!client.trust.ledgers.includes(ledger)) throw misuse(`there is no ledger ${quote(ledger)}`);
    [this.#client, this.#ledger, this.#objects] = [client, ledger, openObjects(location, credentialsFile)];
    this.#keys = new Keyring(this.#objects, client.trust.consortium, keysFolder);
  }

  /** Makes a document key for a member's own signing key, if that has none, announces it, and returns its file. Keep a copy. */
  async announce(member: Signer, { signal }: Stoppable = {}): Promise<string> {
    return this.#keys.announce(member, signal).catch((error: unknown) => Promise.reject(noVerdict(error) as Error));
  }

  /** Encrypts a document to some members and to the signer's own, and returns its reference. `timeoutMs` is for the ledger. */
  async put(signer: Signer, to: readonly string[], content: Content, options: WaitOptions = {}): Promise<string> {
    if (content instanceof Uint8Array) checkSize(content.length);
    const readers = await this.#readers(signer, [...checkReaders(to), signer.name], options);
    const [key, names] = [await newKey(), new Names(randomBytes(idBytes))];
    const manifest: Manifest = { recipient: key.recipient, bytes: 0, parts: [] };
    let storing = Promise.resolve(); // One part travels while the next is encrypted.
    try {
      for await (const part of inParts(content)) {
        manifest.bytes += part.length;
        checkSize(manifest.bytes);
        const sealed = await encrypt(part, key.recipient);
        await storing;
        storing = this.#objects.put(names.part(manifest.parts.length), sealed, options.signal);
        storing.catch(ignore);
        manifest.parts.push(hex(sha256(sealed)));
      }
      await storing;
      if (manifest.bytes === 0) throw misuse("the document is empty");
    } catch (error) {
      await storing.catch(ignore);
      await Promise.allSettled(manifest.parts.map((_, n) => this.#objects.remove(names.part(n)))); // Nobody has their key.
      throw error;
    }
    await this.#objects.put(names.manifest, encodeManifest(manifest), options.signal);
    await this.#putEnvelopes(names, key, readers, options.signal);
    return names.reference(encodeManifest(manifest));
  }

  /**
   * Yields the content in pieces, each of which has been checked against the reference. After an error they are not all there. It
   * asks no ledger, so take the reference from a certified record, event or draft.
   */
  async *get(reference: string, { signal }: Stoppable = {}): AsyncGenerator<Uint8Array, void> {
    const { names, manifest, key } = await this.#open(reference, signal);
    const fetchPart = (n: number) => this.#need(names.part(n), partBytes + smallBytes, signal);
    let coming = fetchPart(0);
    for (const [n, expected] of manifest.parts.entries()) {
      const sealed = await coming;
      if (n + 1 < manifest.parts.length) (coming = fetchPart(n + 1)).catch(ignore);
      if (hex(sha256(sealed)) !== expected) throw damaged(`part ${n} of ${reference} has been changed in the store`);
      const plain = await decrypt(sealed, key);
      if (plain?.length !== Math.min(partBytes, manifest.bytes - n * partBytes)) {
        throw damaged(`part ${n} of ${reference} was malformed when it was stored`);
      }
      yield plain;
    }
  }

  /** Lets more members read a document that this member can. It also serves a reader that has lost or replaced its key. */
  async share(signer: Signer, reference: string, to: readonly string[], options: WaitOptions = {}): Promise<void> {
    const readers = await this.#readers(signer, checkReaders(to), options);
    const { names, key } = await this.#open(reference, options.signal);
    await this.#putEnvelopes(names, key, readers, options.signal);
  }

  /** Fetches the whole of each document in a draft's arguments, and throws unless the member can read them all. */
  async check(draft: Draft, options: Stoppable = {}): Promise<void> {
    for (const reference of references(draft.args)) {
      try {
        for (const pieces = this.get(reference, options); !(await pieces.next()).done;);
      } catch (cause) {
        const why = cause instanceof CalltreeError ? cause.reason : describe(cause);
        const reason = `the draft was not signed, since ${reference} cannot be fetched: ${why}`;
        throw new CalltreeError("refused", "document", reason, { cause });
      }
    }
  }

  /** Is `check`, and then the draft's `sign`. */
  async sign(signer: Signer, draft: Draft, options: Stoppable = {}): Promise<void> {
    await this.check(draft, options);
    await draft.sign(signer);
  }

  async #readers(signer: Signer, names: readonly string[], options: WaitOptions): Promise<string[]> {
    const members = await this.#client.members(signer, this.#ledger, options);
    const readers: string[] = [];
    for (const name of new Set(names)) {
      const member = members.find((member) => member.name === name);
      if (!member) throw misuse(`${quote(name)} is not a member of ${this.#ledger}`);
      readers.push(await this.#keys.reader(member, options.signal));
    }
    return readers;
  }

  async #putEnvelopes(names: Names, key: DocumentKey, readers: string[], signal?: AbortSignal): Promise<void> {
    for (const reader of readers) await this.#objects.put(names.envelope(reader), await encrypt(key.secret, reader), signal);
  }

  async #need(name: string, most: number, signal?: AbortSignal): Promise<Buffer> {
    const stored = await this.#objects.get(name, most, signal);
    if (stored) return stored;
    throw new CalltreeError("rejected", "not_found", `the document has been erased, or is in another store: there is no ${name}`);
  }

  async #open(reference: string, signal?: AbortSignal) {
    const [names, keys] = [Names.of(reference), await this.#keys.own()];
    const text = await this.#need(names.manifest, smallBytes, signal);
    const manifest = parseManifest(text);
    if (!manifest || names.reference(text) !== reference) throw damaged(`what the store has is not the document ${reference}`);
    const advice = "ask one of its readers to share it, or copy the member's earlier document keys there";
    let failure = new CalltreeError(
      "rejected",
      "unauthorized",
      `the document is not for any key in ${this.#keys.folder}: ${advice}`,
    );
    for (const own of keys) {
      const envelope = await this.#objects.get(names.envelope(own.recipient), smallBytes, signal);
      if (!envelope) continue;
      const key = await parseKey(new TextDecoder().decode(await decrypt(envelope, own)));
      if (key?.recipient === manifest.recipient) return { names, manifest, key };
      failure = damaged(`the member's key to ${reference} is damaged: ask one of its readers to share it again`);
    }
    throw failure;
  }
}

const ignore = () => undefined;
const damaged = (reason: string) => new CalltreeError("refused", "damaged", reason);

function checkSize(bytes: number): void {
  if (bytes > mostDocumentBytes) throw misuse("the document is larger than the limit of 1 GiB");
}

function checkReaders(to: readonly string[]): readonly string[] {
  if (typeof to !== "string" && to.length > 0 && to.length <= mostReaders) return to;
  throw misuse(`give an array of 1 to ${mostReaders} members who may read the document`);
}

/** Each part is good only until the next is asked for. */
async function* inParts(content: Content): AsyncGenerator<Uint8Array, void> {
  const part = Buffer.allocUnsafe(partBytes);
  let filled = 0;
  for await (const piece of content instanceof Uint8Array ? [content] : content) {
    if (!(piece instanceof Uint8Array)) throw misuse("a document is bytes, and not text");
    for (let taken = 0; taken < piece.length;) {
      const some = piece.subarray(taken, taken + partBytes - filled);
      part.set(some, filled);
      [taken, filled] = [taken + some.length, (filled + some.length) % partBytes];
      if (filled === 0) yield part;
    }
  }
  if (filled > 0) yield part.subarray(0, filled);
}

async function encrypt(plain: Uint8Array | string, recipient: string): Promise<Uint8Array> {
  const encrypter = new Encrypter();
  encrypter.addRecipient(recipient);
  return encrypter.encrypt(plain);
}

/** Returns undefined for what the key does not open. */
async function decrypt(sealed: Uint8Array, key: DocumentKey): Promise<Uint8Array | undefined> {
  const decrypter = new Decrypter();
  decrypter.addIdentity(key.secret);
  return decrypter.decrypt(sealed).catch(ignore);
}
