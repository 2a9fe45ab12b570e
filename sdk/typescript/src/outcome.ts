import { CalltreeError, faultError } from "./errors.js";
import { decode, hex } from "./format.js";
import { type Outcome as Certified, type Span, SpanSchema, Status, TraceSchema } from "./gen/calltree/v1/call_pb.js";
import { decodeJson, type Json } from "./json.js";
import { reasonOf } from "./reason.js";
import { unseal } from "./sealed.js";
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
  too_old: ["too_old", "the id is so old that the ledger cannot tell whether it ran"],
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
  readonly #openingKey?: Uint8Array;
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
  /** The ledgers that will never apply the commit, because they have expelled its root and settled it as an abort. */
  readonly droppedBy: readonly string[];
  readonly decidedAt?: Date;
  /** The block that decided it, or 0. */
  readonly height: bigint;
  /** The version of the root's contract that ran, or 0. */
  readonly contractVersion: number;
  /** The id is old or the ledger is busy, so there is no result. The ledger's history has the whole outcome, at `height`. */
  readonly brief: boolean;

  constructor(certified: Certified, statement: Statement, applied = certified.applied, openingKey?: Uint8Array) {
    this.#openingKey = openingKey;
    this.height = certified.height;
    this.contractVersion = certified.contractVersion;
    this.brief = certified.brief;
    this.#certified = certified;
    this.#statement = statement;
    this.status = statuses[certified.status];
    this.id = certified.id;
    this.method = certified.method;
    this.signers = certified.signers;
    this.intent = hex(certified.intent);
    this.attempt = certified.attempt;
    this.applied = applied && this.status === "committed";
    this.droppedBy = certified.droppedBy;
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

  /** With the code `id_reused`: what became of the other call, if all of this one's signers may see that. */
  get standing(): Outcome | undefined {
    const { standing } = this.#certified;
    return standing && new Outcome(standing, this.#statement);
  }

  /** Why it did not commit. It is undefined for a commit, and for a dry run that would have been one. */
  get error(): CalltreeError | undefined {
    const { fault } = this.#certified;
    const details = {
      ledger: fault?.ledger ?? this.#statement.ledger,
      retryAfterMs: Number(fault?.retryAfterMs ?? 0),
      outcome: this,
    };
    if (this.brief && (this.status === "rejected" || this.status === "refused")) {
      const reason = `it was decided in block ${this.height}, which has the reason`;
      return new CalltreeError(this.status, fault?.code ?? "no_detail", reason, details);
    }
    if (fault?.cause === "id_reused") {
      return new CalltreeError("invalid", fault.code, `${reasonOf(fault)}; ${describeStanding(this.standing)}`, details);
    }
    if (fault) return faultError(fault, this);
    if (this.status !== "too_old" && this.status !== "running" && this.status !== "unknown") return undefined;
    const [code, reason] = doubts[this.status];
    return new CalltreeError("unknown", code, reason, details);
  }

  /** The calls of the tree that its root heard of, each before those that it made. */
  get segments(): Segment[] {
    const fullest = new Map(decode("trace", TraceSchema, this.#certified.trace).spans.map((span) => [hex(span.path), span]));
    return [...fullest.values()]
      .sort((a, b) => Buffer.compare(a.path, b.path))
      .map((span) => this.#unsealed(span))
      .map(({ path, method, startedMs, endedMs, holds, hiddenHolds }) => ({
        path: [...path],
        method,
        startedMs,
        endedMs,
        holds: holds.map(({ key, mode, amount }) => ({ key, mode, amount })),
        hiddenHolds,
      }));
  }

  #unsealed(span: Span): Span {
    const opened = this.#openingKey && span.sealedHolds.length > 0 && unseal(this.#openingKey, span.sealedHolds);
    if (!opened) return span;
    const { holds, hiddenHolds } = decode("sealed span", SpanSchema, opened);
    return { ...span, holds, hiddenHolds };
  }
}

function describeStanding(standing?: Outcome): string {
  if (!standing) return "that call may have committed, which its submitter can ask";
  if (standing.status === "committed") return `that call committed in block ${standing.height}`;
  if (standing.status === "rejected") return `that call was rejected in block ${standing.height}`;
  return "that call may yet commit";
}
