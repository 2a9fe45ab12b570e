import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { create, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { aboutQuery, type Courier } from "./courier.js";
import { type Moment, momentAfter } from "./cursor.js";
import { digest } from "./digest.js";
import { faultError, invalid, ProofError, quote } from "./errors.js";
import { checkName, hex, same } from "./format.js";
import { QuerySchema, SignedQuerySchema } from "./gen/calltree/v1/call_pb.js";
import type { DelegateQuerySchema } from "./gen/calltree/v1/delegate_pb.js";
import type { InboxQuerySchema } from "./gen/calltree/v1/inbox_pb.js";
import type { PortQuerySchema } from "./gen/calltree/v1/port_pb.js";
import { checkId } from "./id.js";
import { decodeJson } from "./json.js";
import * as limits from "./limits.js";
import { CertifiedOutcome } from "./outcome.js";
import { confirmWithinMs, unconfirmed } from "./participants.js";
import { CalltreeError, type Json, type Outcome, type Statement } from "./results.js";
import { signatureOf, signedInTime, type Signer } from "./signer.js";
import { hasFormat } from "./statement.js";
import { beginWait, staleness } from "./wait.js";

/** It has to cover the difference between the client's clock and the ledger's. */
const lifetimeMs = 10 * 60_000;
const shortestPauseMs = 20;

export interface Asker {
  courier: Courier;
  signer: Signer;
  signal: AbortSignal;
}

export interface Questions {
  keys?: string[];
  calls?: { submitter: string; id: string }[];
  head?: string;
  /** Only a ledger in format 8 or later takes this. */
  format?: number;
  list?: { prefix: string; cursor: Uint8Array; limit: number };
  port?: MessageInitShape<typeof PortQuerySchema>;
  inbox?: MessageInitShape<typeof InboxQuerySchema>;
  delegates?: MessageInitShape<typeof DelegateQuerySchema>;
}

/** Has a ledger order a query and certify its answer. It asks again if the ledger is overloaded, or the query has run out. */
export async function ask(asker: Asker, questions: Questions) {
  for (let overload: CalltreeError | undefined, first = true; ; first = false) {
    const stale = staleness();
    const answer = await askOnce(asker, questions).catch((error: unknown) => {
      // A key's failure would say that nothing has been sent.
      throw overload && error instanceof CalltreeError && error.code === "signer" ? overload : error;
    });
    if (!answer.fault) return answer;
    if (answer.fault.code === "expired" && stale()) continue;
    const error = faultError(answer.fault);
    if (error.code === "over_quota") throw overQuota(error, first && hasFormat(answer.statement, 6));
    if (error.code !== "overloaded") throw error;
    overload = error;
    const pauseMs = Math.max(error.retryAfterMs, shortestPauseMs) * (1 + Math.random());
    await sleep(pauseMs, undefined, { signal: asker.signal }).catch(() => Promise.reject(error));
  }
}

/** From format 6 a ledger turns down every copy of the query too, but it may still take a copy of an earlier one. */
function overQuota({ code, reason, ledger }: CalltreeError, final: boolean): CalltreeError {
  if (final) return new CalltreeError("refused", code, reason, { ledger });
  return new CalltreeError("unknown", code, `${reason}; a copy of this send may yet be taken once there is room`, { ledger });
}

/**
 * Validators keep withdrawals and changes of delegates apart from a member's other queries, so those have other lanes here too. Each
 * key has its own, or a delegate that shares the client could hold up its own revocation.
 */
function laneOf({ name, publicKey }: Signer, { inbox, delegates }: Questions): string {
  if (delegates && delegates.action?.case !== "list") return `${name}/delegates/${hex(publicKey)}`;
  return inbox?.action?.case === "withdraw" ? `${name}/withdrawals/${hex(publicKey)}` : name;
}

async function askOnce({ courier, signer, signal }: Asker, questions: Questions) {
  checkName("signer", signer.name);
  const query = toBinary(
    QuerySchema,
    create(QuerySchema, {
      version: limits.version,
      consortium: courier.trust.consortium,
      ledger: courier.ledger,
      signer: signer.name,
      nonce: randomBytes(limits.nonceBytes),
      expiresMs: BigInt(Date.now() + lifetimeMs),
      ...questions,
    }),
  );
  const asked = digest("query", query);
  const signature = await signedInTime(signatureOf(signer, asked), signal);
  const value = toBinary(SignedQuerySchema, create(SignedQuerySchema, { query, signature }));
  // A delegate's answer is named by its key too, since a liar could have one sign the same query, and be shown less.
  const own = (name: Uint8Array) => name.length === asked.length || same(name.subarray(0, -asked.length), signer.publicKey);
  const settle = (statement: Statement) =>
    statement.leaf.case === "answer" && own(statement.leaf.value.digest) ? { ...statement.leaf.value, statement } : undefined;
  const paged = questions.list !== undefined || (questions.inbox ?? questions.delegates)?.action?.case === "list";
  const turn = { member: laneOf(signer, questions), by: Infinity };
  return courier.deliver({ signed: { case: "query", value }, paged, turn, subject: aboutQuery(asked), settle }, signal);
}

export function checkKey(key: string): void {
  const rest = /^[\w-]{1,64}\/[\w-]{1,64}\/(.+)$/s.exec(key)?.[1];
  if (rest === undefined) throw invalid(`a key is written ledger/contract/rest, not ${quote(key)}`);
  const bytes = Buffer.byteLength(rest);
  if (bytes > limits.keyBytes) throw invalid(`key ${quote(key)} has ${bytes} bytes, and the limit is ${limits.keyBytes}`);
}

/** Returns contract/rest of ledger/contract/rest. */
export const withinLedger = (key: string) => key.slice(key.indexOf("/") + 1);

/** A committed key as one block left it. */
export interface Value {
  /** ledger/contract/rest. */
  key: string;
  /** It is undefined if there is no such key. A balance is a bigint. */
  value: Json | undefined;
  at: Moment;
}

/** Reads some of one ledger's keys, few enough for one answer. */
export async function readValues(asker: Asker, keys: string[]): Promise<Value[]> {
  const { values, statement } = await ask(asker, { keys: keys.map(withinLedger) });
  const at = momentAfter(statement);
  return keys.map((key, n) => {
    const read = values[n];
    if (!read) throw new ProofError("the ledger's answer does not fit the query");
    if (read.fault) throw faultError(read.fault);
    return { key, value: read.json.length > 0 ? decodeJson(read.json) : undefined, at };
  });
}

export async function readStatus(asker: Asker, submitter: string, id: string): Promise<Outcome> {
  if (!/^@[\w-]{1,64}:[\w-]{1,64}$/.test(submitter)) checkName("submitter", submitter); // A contract submits its timers.
  checkId(id);
  return confirmed(asker, (asker) => ask(asker, { calls: [{ submitter, id }] }));
}

/**
 * Asks a root for an outcome. Some client may have heard from a commit's participants that it is applied, before the root has said
 * so. That must not be taken back, so it asks again for a short time. If it cannot, the last answer stands.
 */
export async function confirmed(asker: Asker, question: (asker: Asker) => ReturnType<typeof ask>): Promise<CertifiedOutcome> {
  const read = async (signal: AbortSignal) => {
    const { outcomes, statement } = await question({ ...asker, signal });
    const [certified] = outcomes;
    if (!certified) throw new ProofError("the ledger's answer holds no outcome");
    const heard = unconfirmed(certified) && asker.courier.heard.has(certified, statement);
    return {
      outcome: new CertifiedOutcome(certified, statement, heard || certified.applied),
      final: heard || !unconfirmed(certified),
    };
  };
  let last = await read(asker.signal);
  if (last.final) return last.outcome;
  const { signal, end } = beginWait(asker.signal, confirmWithinMs);
  try {
    for (let pauseMs = 0; !last.final; pauseMs = Math.min(2 * pauseMs + shortestPauseMs, confirmWithinMs / 8)) {
      await sleep(pauseMs, undefined, { signal });
      last = await read(signal);
    }
  } catch {
    asker.courier.checkAccepted();
  } finally {
    end();
  }
  return last.outcome;
}
