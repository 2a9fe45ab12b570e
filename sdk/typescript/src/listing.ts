import { type Moment, momentAfter } from "./cursor.js";
import { invalid, quote } from "./errors.js";
import { decodeJson } from "./json.js";
import * as limits from "./limits.js";
import { ask, type Asker, type Value } from "./query.js";

/** One certified part of a listing. Each is read afresh, so pages have different heights. */
export interface Page {
  /** In the order of their keys. There may be none, even if more pages follow. */
  values: Value[];
  at: Moment;
  /** Goes on after this page. It is undefined if the listing is complete. */
  next?: string;
}

/** Reads the next keys under a ledger's name, a slash, and the beginning of contract/rest. */
export async function readPage(asker: Asker, prefix: string, cursor?: string, limit?: number): Promise<Page> {
  const { ledger } = asker.courier;
  const { answer, at, next } = await askForPage(asker, prefix, cursor, limit);
  const values = (answer.page?.entries ?? []).map(({ key, json }) => ({ key: `${ledger}/${key}`, value: decodeJson(json), at }));
  return { values, at, next };
}

export async function askForPage(asker: Asker, prefix: string, cursor = "", limit = Infinity) {
  const rest = prefix.slice(asker.courier.ledger.length + 1);
  if (Buffer.byteLength(rest) > limits.nameBytes + 1 + limits.keyBytes)
    throw invalid(`prefix ${quote(prefix)} is longer than any key`);
  if (!/^[\w-]{0,1300}$/.test(cursor)) throw invalid(`${quote(cursor)} is not the cursor of a listing`);
  if (!(limit >= 1 && limit === Math.floor(limit))) throw invalid(`the limit of a listing is at least 1, not ${quote(limit)}`);
  const list = { prefix: rest, cursor: Buffer.from(cursor, "base64url"), limit: Math.min(limit, limits.listPageKeys) };
  const answer = await ask(asker, { list });
  const next = Buffer.from(answer.page?.cursor ?? []).toString("base64url") || undefined;
  return { answer, at: momentAfter(answer.statement), next };
}
