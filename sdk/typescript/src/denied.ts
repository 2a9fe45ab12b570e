import type { Flight } from "./flight.js";
import { readStatus } from "./query.js";
import { CalltreeError, type Outcome } from "./results.js";

/**
 * Ends a flight that has failed. A draft may have a signature which this client cannot make again. Validators deny it once that
 * key is retired, even if it has run, so no repeat could ever learn its outcome. One of its signers then asks for that.
 */
export async function orStatus(flight: Flight, error: unknown): Promise<Outcome> {
  const { draft, signers } = flight;
  const denied = error instanceof CalltreeError && error.kind === "unknown" && ["unauthorized", "invalid"].includes(error.code);
  const signedElsewhere = draft.signers.some((name) => !signers.some((signer) => signer.name === name));
  const outcome = denied && signedElsewhere && !draft.dryRun ? await lastOutcome(flight).catch(() => undefined) : undefined;
  if (!outcome) throw error;
  if (outcome.error) throw outcome.error;
  return outcome;
}

/** It throws if the id belongs to another call. As in a flight, a rejection counts only if the ledger has seen the expiry. */
async function lastOutcome({ courier, draft, signers: [signer], signal }: Flight): Promise<Outcome | undefined> {
  if (!signer) return undefined;
  const { statement } = await readStatus({ courier, signer, signal }, draft.signers[0] ?? "", draft.id);
  const outcome = draft.verify(courier.trust, statement.receipt());
  const expiresMs = statement.leaf.case === "answer" ? statement.leaf.value.outcomes[0]?.expiresMs : undefined;
  const rejected = outcome.status === "rejected" && (expiresMs ?? 0n) >= BigInt(draft.expires.getTime());
  return rejected || outcome.status === "committed" || outcome.status === "split" ? outcome : undefined;
}
