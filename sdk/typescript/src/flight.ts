import { setTimeout } from "node:timers/promises";
import { aboutCall, type Courier } from "./courier.js";
import type { Draft } from "./draft.js";
import { invalid } from "./errors.js";
import { hex } from "./format.js";
import { type Outcome as Certified, Status } from "./gen/calltree/v1/call_pb.js";
import { Outcome } from "./outcome.js";
import type { Signer } from "./signer.js";
import type { Statement } from "./statement.js";

const firstBackoffMs = 20;
const longestBackoffMs = 1000;

export interface Flight {
  courier: Courier;
  draft: Draft;
  signers: readonly Signer[];
  until: "saved" | "applied";
  /** No attempt is begun after this, by `performance.now()`. */
  retryUntil: number;
  signal: AbortSignal;
}

interface Decision {
  certified: Certified;
  statement: Statement;
  applied: boolean;
}

/**
 * Follows one id through its attempts. A signed attempt may run at any time, whatever a validator says, so only a
 * certified outcome ends one, and a refusal counts only if it is of the newest.
 */
export async function fly(flight: Flight): Promise<Outcome> {
  const { draft, signers, retryUntil, signal } = flight;
  for (const signer of signers) await draft.sign(signer);
  if (draft.missing.length > 0) throw invalid(`the call is not signed by ${draft.missing.join(", ")}`);
  const submitter = signers.find((signer) => signer.name === draft.signers[0]);

  for (let attempt = 1, signed = draft.toBytes(); ;) {
    const { certified, statement, applied } = await decide(flight, attempt, signed);
    const outcome = new Outcome(certified, statement, applied);
    const { error } = outcome;
    if (!error) return outcome;
    if (outcome.status !== "refused" || !submitter) throw error;

    const ofEarlierSubmission = attempt === 1 && certified.repeated;
    if (!ofEarlierSubmission) {
      const backoffMs = Math.min(firstBackoffMs * 2 ** (outcome.attempt - 1), longestBackoffMs);
      const pauseMs = Math.max(error.retryAfterMs, backoffMs / 2) + (Math.random() * backoffMs) / 2;
      if (performance.now() + pauseMs > retryUntil) throw error;
      await setTimeout(pauseMs, undefined, { signal }).catch(() => Promise.reject(error));
    }
    attempt = outcome.attempt + 1;
    signed = await draft.retry(attempt, submitter);
  }
}

/** Waits for one attempt's decision. Nothing turns a commit into a failure: trouble after it only cuts the wait short. */
async function decide({ courier, draft, until, signal }: Flight, attempt: number, signed: Uint8Array): Promise<Decision> {
  const { intent } = draft;
  const expiresMs = BigInt(draft.expires.getTime());
  let saved: Decision | undefined;
  const settle = (statement: Statement): Decision | undefined => {
    const { leaf } = statement;
    if (leaf.case === "applied") return saved && { ...saved, applied: true };
    if (leaf.case !== "outcome" || hex(leaf.value.intent) !== intent) return undefined;
    const certified = leaf.value;
    // A liar could show an older outcome, keep this call until the id has been forgotten, and have it run again.
    if (certified.expiresMs < expiresMs) return undefined;
    if (certified.status === Status.REFUSED && certified.attempt < attempt) return undefined;
    const decision = { certified, statement, applied: certified.applied };
    if (certified.status !== Status.COMMITTED || certified.applied || until === "saved") return decision;
    saved ??= decision;
    return undefined;
  };
  try {
    const subject = aboutCall(draft.signers[0] ?? "", draft.id);
    return await courier.deliver({ signed: { case: "call", value: signed }, subject, settle }, signal);
  } catch (error) {
    if (saved) return saved;
    throw error;
  }
}
