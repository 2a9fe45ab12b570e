import { describe } from "./errors.js";
import type { Flight } from "./flight.js";
import { hex } from "./format.js";
import { standing } from "./inbox.js";
import { readStatus } from "./query.js";
import { CalltreeError, type Outcome } from "./results.js";
import { barred } from "./consent.js";

/** For a denied draft whose outcome was not learnt, since repeating that as it is will never help. */
const retiredAdvice =
  "It may also have ended already. If a signer's key has been replaced, have that signer sign the draft again, " +
  "or have any signer withdraw it, which gives the outcome that stands";

const isDecided = ({ status }: Outcome) => status === "committed" || status === "split" || status === "rejected";

/**
 * Ends a flight that has failed. A draft may have a signature which this client cannot make again. Validators deny it once that
 * key is retired, even if it has run, so no repeat could ever learn its outcome. One of its signers then asks for that.
 */
export async function orStatus(flight: Flight, error: unknown): Promise<Outcome> {
  const { draft, signers } = flight;
  const denied = error instanceof CalltreeError && error.kind === "unknown" && ["unauthorized", "invalid"].includes(error.code);
  const signedElsewhere = draft.signers.some((name) => !signers.some((signer) => signer.name === name));
  if (!denied || !signedElsewhere || draft.dryRun) throw error;
  const ended = await lastOutcome(flight).catch(() => undefined);
  if (ended?.error) throw ended.error;
  if (ended) return ended;
  if (error.code !== "unauthorized") throw error;
  throw new CalltreeError("unknown", error.code, `${error.reason}. ${retiredAdvice}`, { ledger: error.ledger });
}

/**
 * Returns how a draft has ended, or that another call has ended under its id, or neither. The status of an id is all that a
 * ledger of format 3 will tell. It shows no withdrawal, nor which call had an old id, so the draft is then looked up.
 */
async function lastOutcome(flight: Flight, orRunning = false): Promise<Outcome | undefined> {
  const { courier, draft, signal } = flight;
  const [signer, submitter] = [flight.signers[0], draft.signers[0] ?? ""];
  if (!signer) return undefined;
  const ofId = await readStatus({ courier, signer, signal }, submitter, draft.id);
  if (endedAs(flight, ofId)) return ofId;
  const own = await standing({ courier, signer, signal }, draft, "lookUp");
  if (isDecided(own) || own.status === "too_old" || (orRunning && own.status === "running")) return own;
  if (own.status !== "unknown" || !isDecided(ofId)) return undefined;
  // The id was asked about first, so this is no race.
  return own.displacedBy(ofId);
}

/**
 * Comes before a barred id is signed, and lets only a call that has committed go on, to be followed until it is applied. The
 * ledger is asked because it may have kept the rejection, or the id may since have been used.
 */
export async function checkCommitted(flight: Flight): Promise<void> {
  const { ledger } = flight.courier;
  const ended = await lastOutcome(flight, true).catch((cause: unknown) => {
    throw new CalltreeError("unknown", "pending", `${barred}; its outcome could not be fetched: ${describe(cause)}`, {
      ledger,
      cause,
    });
  });
  if (!ended) throw new CalltreeError("rejected", "rejected_before_cut", barred, { ledger });
  if (ended.error) throw ended.error;
}

/** Whether an id's status is the draft's last outcome. As in a flight, a rejection counts only if the ledger has seen the expiry. */
function endedAs({ draft }: Flight, outcome: Outcome): boolean {
  const { leaf } = outcome.statement;
  const certified = leaf.case === "answer" ? leaf.value.outcomes[0] : undefined;
  if (!certified || hex(certified.intent) !== draft.intent || !isDecided(outcome)) return false;
  return outcome.status !== "rejected" || certified.expiresMs >= BigInt(draft.expires.getTime());
}
