import { randomBytes } from "node:crypto";
import { setTimeout } from "node:timers/promises";
import { toBinary } from "@bufbuild/protobuf";
import { type Sign, signAlone } from "./batch.js";
import type { Courier } from "./courier.js";
import { UnacceptedError } from "./cut.js";
import type { Draft } from "./draft.js";
import { describe } from "./errors.js";
import { decode, hex, same } from "./format.js";
import { type Outcome as Certified, SignedCallSchema, Status } from "./gen/calltree/v1/call_pb.js";
import * as limits from "./limits.js";
import { awaitedFault, CertifiedOutcome } from "./outcome.js";
import { aboutCall } from "./participants.js";
import { CalltreeError, type Outcome, type Statement } from "./results.js";
import { forOtherCut, missesCut } from "./consent.js";
import { signedInTime, type Signer } from "./signer.js";
import { hasFormat } from "./statement.js";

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
  /** It has no patience at all. */
  once?: boolean;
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
 *
 * The ledger does not remember a dry run, so any outcome of one may be that of an earlier run. All its attempts therefore
 * carry a nonce, and only an outcome that shows it counts.
 */
export async function fly(flight: Flight): Promise<Outcome> {
  const { draft, signers, sign = signAlone, signal } = flight;
  await signedInTime(Promise.all(signers.map((signer) => draft.signBy(sign, signer))), signal);
  if (draft.missing.length > 0) {
    throw new CalltreeError("refused", "unsigned", `the call is not signed by ${draft.missing.join(", ")}`);
  }
  return follow(flight);
}

async function follow(flight: Flight): Promise<Outcome> {
  const { draft, signers, sign = signAlone, retryUntil, signal } = flight;
  const submitter = signers.find((signer) => signer.name === draft.signers[0]);

  let current = Boolean(flight.newId) || draft.dryRun;
  let nonce: Uint8Array | undefined;
  const dryNonce = draft.dryRun ? randomBytes(limits.nonceBytes) : undefined;
  for (let attempt = 1, signed = draft.firstAttempt(); ;) {
    const doubted = !current && (attempt > 1 || nonce !== undefined);
    const { certified, statement, applied } = await decide(flight, attempt, signed, nonce ?? dryNonce).catch((error: unknown) => {
      const cause = error instanceof CalltreeError && error.code === "unaccepted_cut" && error.cause;
      throw doubted && cause instanceof UnacceptedError ? cause.failure("unknown") : error;
    });
    const outcome = new CertifiedOutcome(certified, statement, applied, draft.openingKey);
    const { error } = outcome;
    if (!error) return outcome;
    if (awaitedFault(certified) && submitter && performance.now() + longestBackoffMs <= retryUntil) {
      [current, nonce, attempt] = [false, undefined, Math.max(attempt, outcome.attempt) + 1];
      signed = await setTimeout(longestBackoffMs, undefined, { signal })
        .then(() => signedInTime(draft.retry(attempt, submitter, sign), signal))
        .catch(() => Promise.reject(error));
      continue;
    }
    if (outcome.status !== "refused") throw error;

    const ofEarlierSubmission = outcome.attempt > attempt || (attempt === 1 && certified.repeated && !nonce);
    const backoffMs = Math.min(firstBackoffMs * 2 ** (outcome.attempt - 1), longestBackoffMs);
    const pauseMs = Math.max(error.retryAfterMs, backoffMs / 2) + (Math.random() * backoffMs) / 2;
    const final = forOtherCut(certified);
    const patient = !nonce && !final && performance.now() + pauseMs <= retryUntil;
    current ||= Boolean(nonce);
    nonce = undefined;
    const doubt = (cause: unknown) => {
      const reason = `${describe(cause)}; the last attempt that was seen was ${error.message}`;
      return new CalltreeError("unknown", "pending", reason, { ledger: statement.ledger, cause });
    };
    if (submitter && (ofEarlierSubmission || (patient && (await setTimeout(pauseMs, true, { signal }).catch(() => false))))) {
      attempt = outcome.attempt + 1;
      try {
        signed = await signedInTime(draft.retry(attempt, submitter, sign), signal);
      } catch (cause) {
        throw current ? cause : doubt(cause);
      }
    } else if (current) {
      throw error;
    } else if (signal.aborted) {
      throw doubt(signal.reason);
    } else {
      nonce = randomBytes(limits.nonceBytes);
    }
  }
}

/** Waits for one attempt's decision. Only its loss in a cut turns a commit into a failure. Other trouble just ends the wait. */
async function decide(
  { courier, draft, until, retryUntil, once, signal }: Flight,
  attempt: number,
  signed: Uint8Array,
  nonce?: Uint8Array,
): Promise<Decision> {
  const { intent } = draft;
  const expiresMs = BigInt(draft.expires.getTime());
  let saved: Decision | undefined;
  const settle = (statement: Statement, applied = false): Decision | undefined => {
    const { leaf } = statement;
    if (leaf.case === "applied") return saved && finish(saved, leaf.value.droppedBy);
    if (leaf.case !== "outcome" || hex(leaf.value.intent) !== intent) return undefined;
    const certified = leaf.value;
    if (certified.expiresMs < expiresMs || missesCut(certified, draft)) return undefined;
    const fresh = !nonce || same(certified.nonce, nonce);
    if (draft.dryRun && !fresh) return undefined;
    if (certified.status === Status.REFUSED && (certified.attempt < attempt || !fresh)) return undefined;
    const finished = applied || certified.applied || certified.droppedBy.length > 0;
    if (saved) {
      const forgotten = certified.status === Status.TOO_OLD && statement.height > saved.statement.height;
      if (forgotten && !keepsSplits(saved.statement)) return saved;
      return finished || forgotten ? finish(saved, certified.droppedBy, certified.standing) : undefined;
    }
    const decision = { certified, statement, applied: applied || certified.applied };
    if (certified.status !== Status.COMMITTED || finished || until === "saved") return decision;
    saved = decision;
    return undefined;
  };
  const overtaken = () => {
    const cause = saved && courier.trust.lost(saved.statement);
    return cause && new CalltreeError("unknown", "beyond_cut", cause.message, { ledger: courier.ledger, cause });
  };
  try {
    const subject = aboutCall(draft.signers[0] ?? "", draft.id);
    const value = nonce ? toBinary(SignedCallSchema, { ...decode("call", SignedCallSchema, signed), nonce }) : signed;
    // Only a call that has never been sent can be refused by the client. It is signed by now, so a key that hangs takes no room.
    const turn = attempt === 1 && (draft.dryRun || !nonce) ? { member: draft.signers[0] ?? "", by: retryUntil, once } : undefined;
    return await courier.deliver({ signed: { case: "call", value }, subject, turn, settle, overtaken }, signal);
  } catch (error) {
    if (saved && !overtaken()) return saved;
    throw overtaken() ?? error;
  }
}

/** From format 6, a ledger forgets an id only once every participant has applied its commit. */
const keepsSplits = (commit: Statement) => hasFormat(commit, 6);

function finish(saved: Decision, droppedBy: string[], standing?: Certified): Decision {
  return { ...saved, certified: { ...saved.certified, droppedBy, standing }, applied: droppedBy.length === 0 };
}
