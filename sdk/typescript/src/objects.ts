import { randomInt } from "node:crypto";
import { createReadStream } from "node:fs";
import { mkdir, open, readFile, rename, rm, stat } from "node:fs/promises";
import { basename, dirname, join } from "node:path";
import { AwsClient } from "aws4fetch";
import { describe, quote } from "./errors.js";
import { CalltreeError } from "./results.js";

/** One object of a few MiB may take this long. */
const requestMs = 120_000;
const retries = 3;

/** A folder or a bucket, laid out as the Go SDK has it. Objects are written and read whole. */
export interface Objects {
  put(name: string, data: Uint8Array, signal?: AbortSignal): Promise<void>;
  /** Returns undefined if there is no such object. It stops reading a little past so many bytes. */
  get(name: string, most: number, signal?: AbortSignal): Promise<Buffer | undefined>;
  remove(name: string): Promise<void>;
}

/** Any failure of what it returns is refused as `unavailable`. */
export function openObjects(location: string, credentialsFile?: string): Objects {
  const place = location.includes("://") ? bucket(location, credentialsFile) : folder(location);
  const failed = (name: string) => (cause: unknown) => {
    const reason = `${name} in ${location}: ${describe(cause instanceof TypeError ? (cause.cause ?? cause) : cause)}`;
    throw new CalltreeError("refused", "unavailable", reason, { cause });
  };
  return {
    put: (name, data, signal) => place.put(name, data, signal).catch(failed(name)),
    get: (name, most, signal) => place.get(name, most, signal).catch(failed(name)),
    remove: (name) => place.remove(name).catch(failed(name)),
  };
}

export const isMissing = (error: unknown) => (error as NodeJS.ErrnoException).code === "ENOENT";

async function gather(chunks: AsyncIterable<Uint8Array>, most: number): Promise<Buffer> {
  const all: Uint8Array[] = [];
  for await (const chunk of chunks) {
    all.push(chunk);
    most -= chunk.length;
    if (most < 0) break;
  }
  return Buffer.concat(all);
}

/** Writes a new file for its owner alone, and syncs it. */
export async function writeNew(path: string, data: Uint8Array | string): Promise<void> {
  const file = await open(path, "wx", 0o600);
  try {
    await file.writeFile(data);
    await file.sync();
  } finally {
    await file.close();
  }
}

/** Syncs a folder, and so many of those above it. */
export async function syncFolders(path: string, above: number): Promise<void> {
  if (process.platform === "win32" || above < 0) return;
  const opened = await open(path);
  await opened.sync().finally(() => opened.close());
  return syncFolders(dirname(path), above - 1);
}

function folder(root: string): Objects {
  // A root that is missing is usually a disk that has not been mounted, so it is never made.
  const pathOf = async (name: string) => {
    if (!(await stat(root).catch(() => undefined))?.isDirectory())
      throw new Error("there is no such folder: make it, or mount it");
    return join(root, name);
  };
  return {
    async put(name, data, signal) {
      signal?.throwIfAborted();
      const path = await pathOf(name);
      const unfinished = join(dirname(path), `.${basename(path)}${randomInt(2 ** 47)}`);
      await mkdir(dirname(path), { recursive: true, mode: 0o700 });
      try {
        await writeNew(unfinished, data);
        await rename(unfinished, path);
      } finally {
        await rm(unfinished, { force: true });
      }
      await syncFolders(dirname(path), name.split("/").length - 1);
    },
    async get(name, most, signal) {
      const chunks = createReadStream(await pathOf(name), { highWaterMark: Math.min(most, 1 << 20), signal });
      return gather(chunks, most).catch((error: unknown) => (isMissing(error) ? undefined : Promise.reject(error as Error)));
    },
    remove: async (name) => rm(await pathOf(name), { force: true }),
  };
}

/** It talks only to the server that it is given, with the keys that it is given, and follows no redirection. */
function bucket(location: string, credentialsFile?: string): Objects {
  const address = URL.canParse(location) ? new URL(location) : undefined;
  const refuse = (reason: string) => new CalltreeError("invalid", "invalid", reason);
  if (address?.username) throw refuse("the store's address is shown in messages, so put its keys in a file of credentials");
  if (!address || !/^https?:$/.test(address.protocol) || address.pathname.length < 2) {
    throw refuse(`${quote(location)} is not an address such as https://s3.example/bucket/prefix?region=eu-west-1`);
  }
  const other = [...address.searchParams.keys()].find((name) => !["region", "encryption", "kms_key"].includes(name));
  if (other !== undefined) throw refuse(`the store's address has no parameter ${quote(other)}`);
  const [encryption, kmsKey] = [address.searchParams.get("encryption"), address.searchParams.get("kms_key")];
  if (encryption !== "aws:kms" && (kmsKey !== null || (encryption ?? "AES256") !== "AES256")) {
    throw refuse("the store's address may have encryption=AES256, or encryption=aws:kms with or without a kms_key");
  }
  const ofWrites = {
    ...(encryption && { "x-amz-server-side-encryption": encryption }),
    ...(kmsKey && { "x-amz-server-side-encryption-aws-kms-key-id": kmsKey }),
  };
  if (!credentialsFile) throw refuse(`${location} needs a file of credentials`);
  const region =
    address.searchParams.get("region") ?? /^s3[.-]([\w-]+)\.amazonaws\.com$/.exec(address.hostname)?.[1] ?? "us-east-1";

  const ask = async (method: string, name: string, outer?: AbortSignal, body?: Uint8Array) => {
    const [accessKeyId, secretAccessKey, sessionToken, ...rest] = (await readFile(credentialsFile, "utf8")).trim().split(/\s+/);
    if (!accessKeyId || !secretAccessKey || rest.length > 0) {
      throw new Error(`${credentialsFile} must hold two words, the access key and the secret key, or three with a session token`);
    }
    const server = new AwsClient({ accessKeyId, secretAccessKey, sessionToken, service: "s3", region, retries });
    const signal = AbortSignal.any([AbortSignal.timeout(requestMs), ...(outer ? [outer] : [])]);
    const url = `${address.origin}${address.pathname.replace(/\/+$/, "")}/${name}`;
    const response = await server.fetch(url, { method, body, headers: body && ofWrites, signal, redirect: "error" });
    const received = async (most: number) => (response.body ? gather(response.body, most) : Buffer.alloc(0));
    if (response.ok) return { received, stored: response.headers.has("etag") };
    const code = /<Code>(\w+)<\/Code>/.exec((await received(1 << 12)).toString())?.[1];
    if (code === "NoSuchKey") return undefined;
    throw new Error(`the server answered with status ${response.status} and ${code ?? "no code of S3's"}`);
  };
  return {
    async put(name, data, signal) {
      const answer = await ask("PUT", name, signal, data);
      await answer?.received(0);
      if (!answer?.stored) throw new Error("the answer is not that of an S3 server");
    },
    get: async (name, most, signal) => (await ask("GET", name, signal))?.received(most),
    async remove(name) {
      await (await ask("DELETE", name))?.received(0);
    },
  };
}
