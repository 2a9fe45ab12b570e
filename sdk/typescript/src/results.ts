// What the SDK hands back. An error has an outcome, which has its error and its statement, which has its outcome. So they are
// declared together here, and the modules that make them can import each other in one direction.
import type { Leaf, Proof } from "./gen/calltree/v1/block_pb.js";

/** A JSON value. Every integer is a bigint, so that amounts are exact. */
export type Json = null | boolean | string | bigint | number | Json[] | { [key: string]: Json };

/** One thing that a ledger has certified. Only a Trust makes one. */
export interface Statement {
  readonly proof: Proof;
  readonly leaf: Leaf["statement"];
  readonly ledger: string;
  readonly epoch: bigint;
  readonly height: bigint;
  /** The ledger's time in that block. */
  readonly time: Date;
  /** Its place in the block. */
  readonly index: number;
  /** The names of the validators that signed the block. */
  readonly signedBy: readonly string[];
  readonly outcome: Outcome | undefined;
  readonly event: ContractEvent | undefined;
  /** The cursor that resumes a ledger's history after this statement. */
  readonly next: string;
  /** Returns the evidence for the statement, as one line of JSON, for anyone who has the genesis. */
  receipt(): string;
}

/** What a contract emitted in a tree that committed. */
export interface ContractEvent {
  /** The call that it was part of: its root ledger, its signers and its id. */
  root: string;
  signers: string[];
  id: string;
  contract: string;
  name: string;
  data: Json;
  /** Set if the event is shown to members who did not sign. They learn only the submitter, of all the signers. */
  parties?: string[];
}

/** What a root ledger has certified about the latest attempt of a call. */
export interface Outcome {
  readonly status: "committed" | "split" | "rehearsed" | "rejected" | "refused" | "running" | "too_old" | "unknown";
  readonly id: string;
  readonly method: string;
  /** The submitter first. If `attempt` is 0, as in a withdrawal, they are only named in a draft, and need not have signed. */
  readonly signers: readonly string[];
  /** The delegates that signed for them. Once the id is old, only the deciding block has these. */
  readonly actors: readonly { member: string; name: string; publicKey: Uint8Array }[];
  /** A digest of the method, arguments and signers, which equals the draft's. */
  readonly intent: string;
  readonly attempt: number;
  /** The call was a dry run, so a rejection or a refusal says nothing of its id. */
  readonly dryRun: boolean;
  /**
   * For a dry run that would commit: the ledgers on which it changes balances that none of its signers may read, if there are any.
   * It has taken those changes for granted, so the real call may still be rejected. Any dry run also names the ports that it has not
   * asked, each as ledger/port.
   */
  readonly unjudged: { debits: string[]; credits: string[]; ports: string[] } | undefined;
  /** The holds that a commit has placed in outside systems. A brief outcome says only if `booked` is set. */
  readonly orders: Order[];
  /**
   * Whether those have all been carried out. Only `status`, `wait` and `withdraw` ask the ports. The status is then "split" if one
   * will not be, and `error` is of the kind "unknown" if that could not be checked.
   */
  readonly booked?: boolean | undefined;
  /** Every ledger in the tree is known to have applied the commit, so that reads there show it. */
  readonly applied: boolean;
  /** The ledgers that will never apply the commit, because they have lost it in a cut, or settled it as an abort. */
  readonly droppedBy: readonly string[];
  /** For a split, the ledgers from which the root has had no answer. They may have dropped it too. */
  readonly unheard: readonly string[];
  readonly decidedAt?: Date;
  /** The block that decided it, or 0. */
  readonly height: bigint;
  /** The version of the root's contract that ran, or 0. */
  readonly contractVersion: number;
  /** The id is old or the ledger is busy, so there is no result. The ledger's history has the whole outcome, at `height`. */
  readonly brief: boolean;
  /** The statement that holds the outcome: its block, who signed it, and its receipt. */
  readonly statement: Statement;
  /** What the method returned, if it committed or was rehearsed. */
  readonly result: Json | undefined;
  /** The timer that started the call. In a firing of `on_reject`, it has the code and the ledger of the first rejection. */
  readonly timer: { name: string; at: Date; parties: string[]; rejection?: string; rejectedBy?: string } | undefined;
  /** With the code `id_reused`: what became of the other call, if all of this one's signers may see that. */
  readonly standing: Outcome | undefined;
  /** Why it did not commit, or did so only in part. It is undefined for a whole commit, and for a dry run that would have been one. */
  readonly error: CalltreeError | undefined;
  /** The calls of the tree that its root heard of, each before those that it made. */
  readonly segments: Segment[];
}

/** One call of a tree. Times are milliseconds since the tree began, by the segment's own ledger. */
export interface Segment {
  /** Which of its parent's calls this is, at each level below the root. */
  path: number[];
  method: string;
  startedMs: number;
  endedMs?: number;
  /** How much of that time it waited for other trees' locks or reservations. */
  waitedMs: number;
  /** Only in a dry run: the holds that it would take, and how many more the submitter may not see. */
  holds: { key: string; mode: string; amount: bigint }[];
  hiddenHolds: number;
}

/**
 * - `rejected`: the same call will never commit. For a call, only a certified outcome says so.
 * - `refused`: nothing changed, and the same call may work later.
 * - `unknown`: the call may have committed. Submitting it again under the same id finds out.
 * - `invalid`: the call cannot be taken as it was made. That is no verdict on its id: put it right, and keep the id.
 * - `split`: the call has committed on some of its ledgers, and others will never apply it. Its parties must put it right.
 */
export type Kind = "rejected" | "refused" | "unknown" | "invalid" | "split";

/** A hold in the outside system behind a port, which is named ledger/port. */
export interface Order {
  port: string;
  id: string;
}

interface Details {
  ledger?: string;
  port?: string;
  method?: string;
  retryAfterMs?: number;
  outcome?: Outcome;
  cause?: unknown;
}

/** Why a call did not commit, or a question was not answered. */
export class CalltreeError extends Error {
  override readonly name = "CalltreeError";
  /** The ledger that caused it. For `unavailable`, the missing one, unless there is a `port`. */
  readonly ledger?: string;
  /** The port that has refused the call, as ledger/port. Nothing need be wrong with its ledger. */
  readonly port?: string;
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
    this.port = details.port;
    this.method = details.method;
    this.retryAfterMs = details.retryAfterMs ?? 0;
    this.outcome = details.outcome;
  }
}
