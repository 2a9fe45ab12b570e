import type { Fault } from "./gen/calltree/v1/call_pb.js";
import { reasonOf } from "./reason.js";
import { CalltreeError, type Outcome } from "./results.js";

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
  if (error.code === "rejected_before_cut") return error; // The member's own word stands for the outcome that the cut has lost.
  return new CalltreeError("invalid", error.code, error.reason, { ledger: error.ledger });
}

const retryable = new Set(["conflict", "deadline", "unavailable", "overloaded"]);

export function faultError(fault: Fault, outcome?: Outcome): CalltreeError {
  // For another cut, the ledger certifies a code that earlier programs know to be no rejection.
  const code = fault.cause === "other_cut" ? fault.cause : fault.code;
  return new CalltreeError(retryable.has(fault.code) ? "refused" : "rejected", code, reasonOf(fault), {
    ledger: fault.ledger || undefined,
    port: retryable.has(fault.code) && fault.cause.startsWith("port_") ? fault.details[0] : undefined,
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

/** A ledger says only in words that its format does not know some part of a request. */
export const needsLaterFormat = (error: unknown): boolean =>
  error instanceof CalltreeError && error.code === "invalid" && error.reason.includes("needs a ledger in format");
