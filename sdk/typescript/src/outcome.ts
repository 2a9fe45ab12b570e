import type { Fate } from "./booked.js";
import { faultError } from "./errors.js";
import { decode, hex } from "./format.js";
import { type Outcome as Certified, type Span, SpanSchema, Status, TraceSchema } from "./gen/calltree/v1/call_pb.js";
import { decodeJson } from "./json.js";
import { reasonOf } from "./reason.js";
import { CalltreeError, type Json, type Order, type Outcome, type Segment, type Statement } from "./results.js";
import { unseal } from "./sealed.js";

const actedBy = "acted by";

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
  too_old: ["too_old", "the ledger cannot tell whether the id ran, for its age or for a cut"],
  running: ["pending", "the call has begun and is not decided"],
  unknown: ["no_record", "the ledger remembers no such call that this signer may see"],
} as const;

/** Says why a call may have been carried out in lost blocks, while its root is finding out. A later attempt may learn more. */
export const awaitedFault = (certified: Certified) =>
  certified.status === Status.TOO_OLD ? certified.standing?.fault : undefined;

export class CertifiedOutcome implements Outcome {
  readonly #certified: Certified;
  readonly #statement: Statement;
  readonly #openingKey?: Uint8Array;
  #rival?: Outcome;
  #fate?: Fate;
  status: Outcome["status"];
  readonly id: string;
  readonly method: string;
  readonly signers: readonly string[];
  readonly intent: string;
  readonly attempt: number;
  readonly dryRun: boolean;
  readonly applied: boolean;
  readonly droppedBy: readonly string[];
  readonly unheard: readonly string[];
  readonly decidedAt?: Date;
  readonly height: bigint;
  readonly contractVersion: number;
  readonly brief: boolean;

  constructor(certified: Certified, statement: Statement, applied = certified.applied, openingKey?: Uint8Array) {
    this.#openingKey = openingKey;
    this.height = certified.height;
    this.contractVersion = certified.contractVersion;
    this.brief = certified.brief;
    this.#certified = certified;
    this.#statement = statement;
    this.status = certified.droppedBy.length > 0 ? "split" : statuses[certified.status];
    this.id = certified.id;
    this.method = certified.method;
    this.signers = certified.signers;
    this.intent = hex(certified.intent);
    this.attempt = certified.attempt;
    this.dryRun = certified.dryRun;
    this.applied = applied && this.status === "committed";
    this.droppedBy = certified.droppedBy;
    this.unheard = this.status === "split" ? (certified.standing?.droppedBy ?? []) : [];
    this.decidedAt = certified.decidedMs ? new Date(Number(certified.decidedMs)) : undefined;
  }

  /** For a draft that has no outcome of its own: the same, with the other call that has ended under its id as the standing one. */
  displacedBy(rival: Outcome): Outcome {
    const displaced = new CertifiedOutcome(this.#certified, this.#statement);
    displaced.#rival = rival;
    return displaced;
  }

  /** For a commit: the same, with the word of its ports. */
  judged(fate: Fate): Outcome {
    const judged = new CertifiedOutcome(this.#certified, this.#statement, this.applied);
    judged.#fate = fate;
    if (fate.failure?.kind === "split") judged.status = "split";
    return judged;
  }

  get booked(): boolean | undefined {
    return this.#fate?.booked;
  }

  get statement(): Statement {
    return this.#statement;
  }

  get result(): Json | undefined {
    return this.#certified.result.length > 0 ? decodeJson(this.#certified.result) : undefined;
  }

  get timer(): Outcome["timer"] {
    const { firing } = this.#certified;
    if (!firing) return undefined;
    const { name, dueMs, parties, rejection, rejectedBy } = firing;
    return { name, at: new Date(Number(dueMs)), parties, ...(rejection && { rejection, rejectedBy }) };
  }

  get standing(): Outcome | undefined {
    const { standing } = this.#certified;
    return standing && this.status !== "split" ? new CertifiedOutcome(standing, this.#statement) : this.#rival;
  }

  get error(): CalltreeError | undefined {
    const { fault } = this.#certified;
    const details = {
      ledger: fault?.ledger ?? this.#statement.ledger,
      retryAfterMs: Number(fault?.retryAfterMs ?? 0),
      outcome: this,
    };
    if (this.#fate?.failure) {
      const { kind, code, reason, ledger } = this.#fate.failure;
      return new CalltreeError(kind, code, reason, { ...details, ledger });
    }
    // A root that has lost a commit knows only its id, and so takes even the same call for another.
    const { droppedBy } = fault?.cause === "id_reused" ? (this.standing ?? this) : this;
    if (droppedBy.includes(this.#statement.ledger)) {
      const lost = `it was lost in a cut on ${droppedBy.join(", ")}; it will not run again`;
      const reason = `a call with this id committed, and other ledgers have kept it, but ${lost}`;
      return new CalltreeError("split", "split", reason, { ...details, ledger: droppedBy[0] });
    }
    if (this.status === "split") {
      const reason = `the call committed, but ${droppedOn(this)}`;
      return new CalltreeError("split", "split", reason, { ...details, ledger: this.droppedBy[0] });
    }
    if (this.brief && (this.status === "rejected" || this.status === "refused")) {
      const reason = `it was decided in block ${this.height}, which has the reason`;
      return new CalltreeError(this.status, fault?.code ?? "no_detail", reason, details);
    }
    if (fault?.cause === "id_reused") {
      return new CalltreeError("invalid", fault.code, `${reasonOf(fault)}; ${describeStanding(this.standing)}`, details);
    }
    if (this.#rival) {
      const reason = `the submitter has used the id ${this.id} for another call; ${describeStanding(this.#rival)}`;
      return new CalltreeError("invalid", "id_reused", reason, details);
    }
    if (fault) return faultError(fault, this);
    if (this.status !== "too_old" && this.status !== "running" && this.status !== "unknown") return undefined;
    const [code, reason] = doubts[this.status];
    const awaited = awaitedFault(this.#certified);
    return new CalltreeError("unknown", code, awaited ? reasonOf(awaited) : reason, details);
  }

  get unjudged(): Outcome["unjudged"] {
    const named = (what: string) => [...new Set(this.#marked(`unjudged ${what}`))].sort();
    const unjudged = { debits: named("debit"), credits: named("credit"), ports: named("port") };
    return Object.values(unjudged).some((names) => names.length > 0) ? unjudged : undefined;
  }

  get orders(): Order[] {
    if (this.#fate) return this.#fate.orders;
    return this.#marked("outside").map((key) => {
      const slash = key.lastIndexOf("/");
      return { port: key.slice(0, slash), id: key.slice(slash + 1) };
    });
  }

  get actors(): Outcome["actors"] {
    return this.#marked(actedBy).flatMap((key) => {
      const [member, name, publicKey] = key.split("/");
      return member && name && publicKey ? [{ member, name, publicKey: new Uint8Array(Buffer.from(publicKey, "hex")) }] : [];
    });
  }

  /** The root puts the actors in a span of their own, before its other marks. */
  #marked(mode: string): string[] {
    const [first, second] = this.#spans();
    const marks = mode !== actedBy && first?.holds[0]?.mode === actedBy ? second : first;
    return marks?.holds.flatMap((mark) => (mark.mode === mode ? [mark.key] : [])) ?? [];
  }

  get segments(): Segment[] {
    const spans = this.#spans().filter((span) => !isMarks(span));
    const fullest = new Map(spans.map((span) => [hex(span.path), span]));
    return [...fullest.values()]
      .sort((a, b) => Buffer.compare(a.path, b.path))
      .map((span) => this.#unsealed(span))
      .map(({ path, method, startedMs, endedMs, waitedMs, holds, hiddenHolds }) => ({
        path: [...path],
        method,
        startedMs,
        endedMs,
        waitedMs,
        holds: holds.map(({ key, mode, amount }) => ({ key, mode, amount })),
        hiddenHolds,
      }));
  }

  #spans(): Span[] {
    return decode("trace", TraceSchema, this.#certified.trace).spans;
  }

  #unsealed(span: Span): Span {
    const opened = this.#openingKey && span.sealedHolds.length > 0 && unseal(this.#openingKey, span.sealedHolds);
    if (!opened) return span;
    const { holds, hiddenHolds } = decode("sealed span", SpanSchema, opened);
    return { ...span, holds, hiddenHolds };
  }
}

/** Tells a span that names actors, what was not judged, or a commit's orders, from those of segments. */
function isMarks({ holds: [first] }: Span): boolean {
  return first !== undefined && (first.mode.startsWith("unjudged ") || first.mode === "outside" || first.mode === actedBy);
}

function droppedOn({ droppedBy, unheard }: Outcome): string {
  const more = unheard.length > 0 ? `, and perhaps on ${unheard.join(", ")}, from which the root has not heard` : "";
  return `was lost in a cut or settled as an abort on ${droppedBy.join(", ")}${more}`;
}

function describeStanding(standing?: Outcome): string {
  if (!standing) return "that call may have committed, which its submitter can ask";
  if (standing.status === "split")
    return `that call is SPLIT: it committed in block ${standing.height}, but ${droppedOn(standing)}`;
  if (standing.status === "committed") return `that call committed in block ${standing.height}`;
  if (standing.status === "rejected") return `that call was rejected in block ${standing.height}`;
  return "that call may yet commit, unless it has been withdrawn";
}
