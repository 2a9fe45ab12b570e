import { CalltreeError, faultError } from "./errors.js";
import { decode, hex } from "./format.js";
import { type Outcome as Certified, Status, TraceSchema } from "./gen/calltree/v1/call_pb.js";
import { decodeJson, type Json } from "./json.js";
import type { Statement } from "./statement.js";

const statuses = {
  [Status.UNSPECIFIED]: "unknown",
  [Status.COMMITTED]: "committed",
  [Status.REJECTED]: "rejected",
  [Status.REFUSED]: "refused",
  [Status.REHEARSED]: "rehearsed",
  [Status.TOO_OLD]: "too_old",
  [Status.RUNNING]: "running",
  [Status.UNKNOWN]: "unknown",
} as const;

const doubts = {
  too_old: ["too_old", "the call expired so long ago that the ledger cannot tell whether it ran"],
  running: ["pending", "the call has begun and is not decided"],
  unknown: ["no_record", "the ledger remembers no such call that this signer may see"],
} as const;

/** One call of a tree. Times are milliseconds since the tree began, by the segment's own ledger. */
export interface Segment {
  /** Which of its parent's calls this is, at each level below the root. */
  path: number[];
  method: string;
  startedMs: number;
  endedMs?: number;
  /** Only in a dry run: the holds that it would take, and how many more the submitter may not see. */
  holds: { key: string; mode: string; amount: bigint }[];
  hiddenHolds: number;
}

/** What a root ledger has certified about the latest attempt of a call. */
export class Outcome {
  readonly #certified: Certified;
  readonly #statement: Statement;
  readonly status: (typeof statuses)[Status];
  readonly id: string;
  readonly method: string;
  /** The submitter first. */
  readonly signers: readonly string[];
  /** A digest of the method, arguments and signers, which equals the draft's. */
  readonly intent: string;
  readonly attempt: number;
  /** Every ledger in the tree is known to have applied the commit, so that reads there show it. */
  readonly applied: boolean;
  readonly decidedAt?: Date;

  constructor(certified: Certified, statement: Statement, applied = certified.applied) {
    this.#certified = certified;
    this.#statement = statement;
    this.status = statuses[certified.status];
    this.id = certified.id;
    this.method = certified.method;
    this.signers = certified.signers;
    this.intent = hex(certified.intent);
    this.attempt = certified.attempt;
    this.applied = applied && this.status === "committed";
    this.decidedAt = certified.decidedMs ? new Date(Number(certified.decidedMs)) : undefined;
  }

  /** The statement that holds the outcome: its block, who signed it, and its receipt. */
  get statement(): Statement {
    return this.#statement;
  }

  /** What the method returned, if it committed or was rehearsed. */
  get result(): Json | undefined {
    return this.#certified.result.length > 0 ? decodeJson(this.#certified.result) : undefined;
  }

  /** Why it did not commit. It is undefined for a commit, and for a dry run that would have been one. */
  get error(): CalltreeError | undefined {
    const { fault } = this.#certified;
    if (fault) return faultError(fault, this);
    if (this.status !== "too_old" && this.status !== "running" && this.status !== "unknown") return undefined;
    const [code, reason] = doubts[this.status];
    return new CalltreeError("unknown", code, reason, { ledger: this.#statement.ledger, outcome: this });
  }

  /** The calls of the tree that its root heard of, each before those that it made. */
  get segments(): Segment[] {
    const fullest = new Map(decode("trace", TraceSchema, this.#certified.trace).spans.map((span) => [hex(span.path), span]));
    return [...fullest.values()]
      .sort((a, b) => Buffer.compare(a.path, b.path))
      .map(({ path, method, startedMs, endedMs, holds, hiddenHolds }) => ({
        path: [...path],
        method,
        startedMs,
        endedMs,
        holds: holds.map(({ key, mode, amount }) => ({ key, mode, amount })),
        hiddenHolds,
      }));
  }
}
