import type { Fault } from "./gen/calltree/v1/call_pb.js";
import type { Outcome } from "./outcome.js";
import { reasonOf } from "./reason.js";

/**
 * - `rejected`: the same call will never commit. For a call, only a certified outcome says so.
 * - `refused`: nothing changed, and the same call may work later.
 * - `unknown`: the call may have committed. Submitting it again under the same id finds out.
 * - `invalid`: the call cannot be taken as it was made. That is no verdict on its id: put it right, and keep the id.
 */
export type Kind = "rejected" | "refused" | "unknown" | "invalid";

interface Details {
  ledger?: string;
  method?: string;
  retryAfterMs?: number;
  outcome?: Outcome;
  cause?: unknown;
}

/** Why a call did not commit, or a question was not answered. */
export class CalltreeError extends Error {
  override readonly name = "CalltreeError";
  /** The ledger that caused it. For `unavailable`, the missing one. */
  readonly ledger?: string;
  /** The method that failed, as ledger/contract.method. */
  readonly method?: string;
  readonly retryAfterMs: number;
  /** The certified outcome, if there is one. */
  readonly outcome?: Outcome;
  /** The call's id and expiry. Submitted again under that id, it never commits twice, however much later. */
  id?: string;
  expires?: Date;

  constructor(
    readonly kind: Kind,
    readonly code: string,
    readonly reason: string,
    details: Details = {},
  ) {
    const where = details.method ?? details.ledger;
    super(`${kind}: ${code}${where ? ` at ${where}` : ""}: ${reason}`, "cause" in details ? { cause: details.cause } : {});
    this.ledger = details.ledger;
    this.method = details.method;
    this.retryAfterMs = details.retryAfterMs ?? 0;
    this.outcome = details.outcome;
  }
}

/** A genesis, checkpoint, receipt or draft that is malformed, or does not prove what it claims. */
export class ProofError extends Error {
  override readonly name = "ProofError";
}

export function invalid(reason: string): CalltreeError {
  return new CalltreeError("rejected", "invalid", reason);
}

/** Keeps a failure that is not a call's certified outcome from saying that the call will never commit. */
export function noVerdict(error: unknown): unknown {
  if (!(error instanceof CalltreeError) || error.kind !== "rejected" || error.outcome) return error;
  return new CalltreeError("invalid", error.code, error.reason, { ledger: error.ledger });
}

const retryable = new Set(["conflict", "deadline", "unavailable", "overloaded"]);

export function faultError(fault: Fault, outcome?: Outcome): CalltreeError {
  return new CalltreeError(retryable.has(fault.code) ? "refused" : "rejected", fault.code, reasonOf(fault), {
    ledger: fault.ledger || undefined,
    method: fault.method || undefined,
    retryAfterMs: Number(fault.retryAfterMs),
    outcome,
  });
}

export function describe(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** Quotes what someone else chose, cut short. */
export function quote(text: unknown): string {
  return JSON.stringify(String(text).slice(0, 80));
}
