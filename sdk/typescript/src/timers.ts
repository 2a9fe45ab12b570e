import type { Moment } from "./cursor.js";
import type { Fault } from "./gen/calltree/v1/call_pb.js";
import { decodeJson } from "./json.js";
import { askForPage } from "./listing.js";
import type { Asker } from "./query.js";
import { reasonOf } from "./reason.js";
import { CalltreeError, type Json } from "./results.js";

/** Why a firing did not commit. */
export interface TimerFault {
  code: string;
  ledger: string;
  reason: string;
}

/** A timer that a contract has set, and that has not ended. */
export interface Timer {
  /** ledger/contract/name */
  key: string;
  at: Date;
  /** Methods of that contract. Both take the arguments. */
  method: string;
  onReject?: string;
  args: Json;
  parties: string[];
  /** These name its next firing, for `status`. */
  submitter: string;
  id: string;
  /** How often that has been refused, and why it last was. */
  attempts: number;
  refusal?: TimerFault;
  /** Set once the method has been rejected. The next firing is then of `onReject`. */
  rejection?: TimerFault;
}

/** One certified part of a listing of timers. */
export interface TimerPage {
  /** In the order of their keys. There may be none, even if more pages follow. */
  timers: Timer[];
  /** How far the timers' clock is behind the ledger's time, after an outage or a leap of the clocks. */
  lagMs: number;
  at: Moment;
  /** Goes on after this page. It is undefined if the listing is complete. */
  next?: string;
}

const describe = (fault?: Fault) => fault && { code: fault.code, ledger: fault.ledger, reason: reasonOf(fault) };

export async function readTimers(asker: Asker, prefix: string, cursor?: string, limit?: number): Promise<TimerPage> {
  const { ledger } = asker.courier;
  const asking = askForPage(asker, `${ledger}/#timer/${prefix.slice(ledger.length + 1)}`, cursor, limit);
  const { answer, at, next } = await asking.catch((error: unknown) => {
    // A ledger in format 6 takes the timers' prefix for a contract's name.
    if (!(error instanceof CalltreeError) || error.code !== "not_found" || !error.reason.includes("#timer")) throw error;
    throw new CalltreeError("rejected", "invalid", "a ledger has timers only from format 7 on: see `propose format`", { ledger });
  });
  const timers = (answer.timers?.timers ?? []).map((timer) => ({
    key: `${ledger}/${timer.contract}/${timer.name}`,
    at: new Date(Number(timer.dueMs)),
    method: timer.method,
    onReject: timer.onReject || undefined,
    args: decodeJson(timer.args),
    parties: timer.parties,
    submitter: timer.submitter,
    id: timer.id,
    attempts: timer.attempts,
    refusal: describe(timer.refusal),
    rejection: describe(timer.rejection),
  }));
  return { timers, lagMs: Number(answer.timers?.lagMs ?? 0), at, next };
}
