import { mkdir, readdir, readFile } from "node:fs/promises";
import { join } from "node:path";
import { generateHybridIdentity, identityToRecipient } from "age-encryption";
import type { Description } from "./description.js";
import { digest } from "./digest.js";
import { describe } from "./errors.js";
import { checkName, hex } from "./format.js";
import { isMissing, type Objects, syncFolders, writeNew } from "./objects.js";
import { CalltreeError } from "./results.js";
import { checkPrivate, signatureOf, type Signer, verifies } from "./signer.js";

/** It bounds a manifest, a card, an envelope, and what encryption adds to a part. */
export const smallBytes = 32 << 10;

export const misuse = (reason: string) => new CalltreeError("invalid", "invalid", reason);

export interface DocumentKey {
  secret: string;
  recipient: string;
}

/** Returns undefined for what is not a post-quantum key of the age format. */
export async function parseKey(secret: string): Promise<DocumentKey | undefined> {
  if (!secret.startsWith("AGE-SECRET-KEY-PQ-1")) return undefined;
  return identityToRecipient(secret).then(
    (recipient) => ({ secret, recipient }),
    () => undefined,
  );
}

export async function newKey(): Promise<DocumentKey> {
  const secret = await generateHybridIdentity();
  return { secret, recipient: await identityToRecipient(secret) };
}

async function readKey(file: string): Promise<DocumentKey | undefined> {
  const text = await readFile(file, "utf8").catch((error: unknown) =>
    isMissing(error) ? undefined : Promise.reject(misuse(describe(error))),
  );
  if (text === undefined) return undefined;
  const key = await parseKey(text.trim());
  if (!key) throw misuse(`${file} is not a document key, which is one line that begins with AGE-SECRET-KEY-PQ-1`);
  await checkPrivate(file);
  return key;
}

/**
 * A member's own document keys, and the cards on which all members announce theirs. A card is believed only while the ledger lists
 * the key that signed it. A signing key has one document key for good, so the store cannot bring an earlier card back.
 */
export class Keyring {
  constructor(
    readonly objects: Objects,
    readonly consortium: Uint8Array,
    readonly folder = "",
  ) {}

  async announce(member: Signer, signal?: AbortSignal): Promise<string> {
    checkName("signer", member.name);
    if (!this.folder) throw misuse("no folder is given for the document keys");
    const signingKey = hex(member.publicKey);
    const file = join(this.folder, `${signingKey}.age`);
    const announced = await this.#card(member.name, signingKey, signal);
    let key = await readKey(file);
    if (announced !== undefined && announced !== key?.recipient) {
      throw misuse(
        `this signing key of ${member.name} has announced a document key that is not in ${file}: copy it there, ` +
          "or replace the signing key if that document key is lost or is not yours",
      );
    }
    if (!key) {
      key = await newKey();
      await mkdir(this.folder, { recursive: true, mode: 0o700 });
      await writeNew(file, `${key.secret}\n`);
      await syncFolders(this.folder, 1);
    }
    const { signature } = await signatureOf(member, this.#digest(member.name, key.recipient));
    await this.objects.put(`keys/${member.name}/${signingKey}`, Buffer.from(`${key.recipient}\n${hex(signature)}\n`), signal);
    return file;
  }

  /** It prefers the newer key of a member that is changing its key. */
  async reader({ name, key, oldKey }: Description["members"][number], signal?: AbortSignal): Promise<string> {
    const reader = (await this.#card(name, key, signal)) ?? (oldKey && (await this.#card(name, oldKey, signal)));
    if (reader) return reader;
    const reason = `${name} has no document key in the store that its present key has signed, so it must announce one`;
    throw new CalltreeError("refused", "no_document_key", reason);
  }

  async own(): Promise<DocumentKey[]> {
    const names = await readdir(this.folder).catch((error: unknown) =>
      isMissing(error) ? [] : Promise.reject(misuse(describe(error))),
    );
    const keys = await Promise.all(
      names.filter((name) => /^[^.].*\.age$/.test(name)).map((name) => readKey(join(this.folder, name))),
    );
    if (keys.length === 0) throw misuse(`there is no document key in "${this.folder}": announce one, or copy the member's there`);
    return keys.filter((key) => key !== undefined);
  }

  async #card(member: string, signingKey: string, signal?: AbortSignal): Promise<string | undefined> {
    const card = await this.objects.get(`keys/${member}/${signingKey}`, smallBytes, signal);
    const [, recipient = "", signature = ""] = /^(age1pq1[a-z0-9]+)\n([0-9a-f]{128})\s*$/.exec(card?.toString() ?? "") ?? [];
    const signed = { publicKey: Buffer.from(signingKey, "hex"), signature: Buffer.from(signature, "hex") };
    return recipient && verifies(signed, this.#digest(member, recipient)) ? recipient : undefined;
  }

  #digest(member: string, recipient: string): Uint8Array {
    return digest("document-key", this.consortium, Buffer.from(member), Buffer.from(recipient));
  }
}
