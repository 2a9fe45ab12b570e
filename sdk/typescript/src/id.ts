import { v4 as randomId, v7 as datedId } from "uuid";
import { invalid, quote } from "./errors.js";

/** A ledger takes a UUIDv7 for longer than this after its date, under its default retention. */
const datedLifeMs = 3600_000;

/** Returns a UUIDv7, which a ledger can forget, unless that could grow too old while the call is still valid. */
export function newId(expiresMs: number): string {
  return expiresMs - Date.now() > datedLifeMs ? randomId() : datedId();
}

export function checkId(id: unknown): void {
  if (typeof id !== "string" || !/^[\w\-./:+,()#@=]{1,64}$/.test(id) || id.split("/").some((part) => /^\.{0,2}$/.test(part))) {
    const rule = "1 to 64 letters, digits or any of -_./:+,()#@=, and no part between slashes may be empty or one or two dots";
    throw invalid(`id ${quote(id)} must be ${rule}`);
  }
}
