import { randomBytes } from "node:crypto";
import { setTimeout } from "node:timers/promises";
import { toBinary } from "@bufbuild/protobuf";
import { type Sign, signAlone } from "./batch.js";
import { aboutCall, type Courier } from "./courier.js";
import type { Draft } from "./draft.js";
import { CalltreeError, describe } from "./errors.js";
import { decode, hex, same } from "./format.js";
import { type Outcome as Certified, SignedCallSchema, Status } from "./gen/calltree/v1/call_pb.js";
import * as limits from "./limits.js";
import { Outcome } from "./outcome.js";
import type { Signer } from "./signer.js";
import type { Statement } from "./statement.js";

const firstBackoffMs = 20;
const longestBackoffMs = 1000;

export interface Flight {
  courier: Courier;
  draft: Draft;
  signers: readonly Signer[];
  sign?: Sign;
  until: "saved" | "applied";
  /** No attempt is begun after this, by `performance.now()`. */
  retryUntil: number;
  signal: AbortSignal;
  /** The id was made for this flight, so nobody else has signed an attempt of it. */
  newId?: boolean;
}

interface Decision {
  certified: Certified;
  statement: Statement;
  applied: boolean;
}

/**
 * Follows one id through its attempts. A signed attempt may run at any time, whatever a validator says, so only a
 * certified outcome ends one, and a refusal counts only if it is of the newest.
 *
 * If the id may have been used before, a liar can show a true refusal although a later attempt committed. So before such a
 * flight ends as refused, it sends its attempt once more with a nonce, which only a fresh repeat of the refusal can show.
 */
export async function fly(flight: Flight): Promise<Outcome> {
  const { draft, signers, sign = signAlone, retryUntil, signal } = flight;
  await Promise.all(signers.map((signer) => draft.signBy(sign, signer)));
  if (draft.missing.length > 0) {
    throw new CalltreeError("refused", "unsigned", `the call is not signed by ${draft.missing.join(", ")}`);
  }
  const submitter = signers.find((signer) => signer.name === draft.signers[0]);

  let current = Boolean(flight.newId) || draft.dryRun;
  let nonce: Uint8Array | undefined;
  for (let attempt = 1, signed = draft.firstAttempt(); ;) {
    const { certified, statement, applied } = await decide(flight, attempt, signed, nonce);
    const outcome = new Outcome(certified, statement, applied, draft.openingKey);
    const { error } = outcome;
    if (!error) return outcome;
    if (outcome.status !== "refused") throw error;

    const ofEarlierSubmission = outcome.attempt > attempt || (attempt === 1 && certified.repeated && !nonce);
    const backoffMs = Math.min(firstBackoffMs * 2 ** (outcome.attempt - 1), longestBackoffMs);
    const pauseMs = Math.max(error.retryAfterMs, backoffMs / 2) + (Math.random() * backoffMs) / 2;
    const patient = !nonce && performance.now() + pauseMs <= retryUntil;
    current ||= Boolean(nonce);
    nonce = undefined;
    if (submitter && (ofEarlierSubmission || (patient && (await setTimeout(pauseMs, true, { signal }).catch(() => false))))) {
      attempt = outcome.attempt + 1;
      signed = await draft.retry(attempt, submitter, sign);
    } else if (current) {
      throw error;
    } else if (signal.aborted) {
      const reason = `${describe(signal.reason)}; the last attempt that was seen was ${error.message}`;
      throw new CalltreeError("unknown", "pending", reason, { ledger: statement.ledger, cause: signal.reason });
    } else {
      nonce = randomBytes(limits.nonceBytes);
    }
  }
}

/** Waits for one attempt's decision. Nothing turns a commit into a failure: trouble after it only cuts the wait short. */
async function decide(
  { courier, draft, until, signal }: Flight,
  attempt: number,
  signed: Uint8Array,
  nonce?: Uint8Array,
): Promise<Decision> {
  const { intent } = draft;
  const expiresMs = BigInt(draft.expires.getTime());
  let saved: Decision | undefined;
  const settle = (statement: Statement): Decision | undefined => {
    const { leaf } = statement;
    if (leaf.case === "applied") return saved && { ...saved, applied: true };
    if (leaf.case !== "outcome" || hex(leaf.value.intent) !== intent) return undefined;
    const certified = leaf.value;
    if (certified.expiresMs < expiresMs) return undefined;
    const stale = certified.attempt < attempt || (nonce && !same(certified.nonce, nonce));
    if (certified.status === Status.REFUSED && stale) return undefined;
    const decision = { certified, statement, applied: certified.applied };
    if (certified.status !== Status.COMMITTED || certified.applied || until === "saved") return decision;
    saved ??= decision;
    return undefined;
  };
  try {
    const subject = aboutCall(draft.signers[0] ?? "", draft.id);
    const value = nonce ? toBinary(SignedCallSchema, { ...decode("call", SignedCallSchema, signed), nonce }) : signed;
    return await courier.deliver({ signed: { case: "call", value }, subject, settle }, signal);
  } catch (error) {
    if (saved) return saved;
    throw error;
  }
}
