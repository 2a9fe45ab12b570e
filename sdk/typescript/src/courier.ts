import { Discovery } from "./discovery.js";
import { describe } from "./errors.js";
import { endpointOf } from "./connection.js";
import { hex } from "./format.js";
import type { Validator, ValidatorSet } from "./gen/calltree/v1/consortium_pb.js";
import { type Item, Line, type Setback } from "./line.js";
import { Observer } from "./observer.js";
import { CalltreeError, type Statement } from "./results.js";
import { Seen } from "./seen.js";
import { sizeOf } from "./size.js";
import type { Trust } from "./trust.js";

/** Both waits double each time that they run out. */
const firstSilenceMs = 1000;
const firstOverdueMs = 2000;
const longestWaitMs = 8000;
/**
 * Copies would only fill a slow link. So a query is not sent to another validator while a large answer is arriving, nor is
 * anything while those ahead of it are being answered at a fair rate. A liar can play at both, so that lasts only for a time.
 */
const slowLinkMs = 30_000;
const fairBytesPerMs = 24;
/** How long a page of a listing or an inbox is waited for while it arrives. */
const pageMs = 5 * 60_000;
const busyPauseMs = 50;
/** The pause after a setback, once every validator has been tried. */
const roundPauseMs = 100;

export const aboutCall = (submitter: string, id: string) => `${submitter}/${id}`;
export const aboutQuery = hex;

function subjectOf({ leaf }: Statement): string | undefined {
  if (leaf.case === "outcome") return aboutCall(leaf.value.signers[0] ?? "", leaf.value.id);
  if (leaf.case === "applied") return aboutCall(leaf.value.submitter, leaf.value.id);
  return leaf.case === "answer" ? aboutQuery(leaf.value.digest) : undefined;
}

/** A signed request, and how to know its answer. */
export interface Errand<T> {
  signed: Item["signed"];
  paged?: boolean;
  subject: string;
  /** Is shown each certified statement about the subject, until it returns something. */
  settle: (statement: Statement) => T | undefined;
  /** Returns an error if a cut has lost what has been heard so far. */
  overtaken?: () => CalltreeError | undefined;
}

/** What the courier has learnt of one validator. */
interface Seat {
  validator: Validator;
  line?: Line;
  silenceMs: number;
  /** Seats are tried from the lowest rank up. One that disappoints goes to the back. */
  rank: number;
}

/**
 * Carries signed requests to one ledger until certified statements answer them. It talks to one validator at a time, and
 * believes nothing else that one says: sending the same bytes to another is always safe.
 */
export class Courier {
  readonly discovery: Discovery;
  readonly observer?: Observer;
  readonly seen: Seen;
  /** When the ledger last certified something, by `performance.now()`. */
  heardAt = 0;
  readonly #seats = new Map<string, Seat>();
  readonly #listeners = new Map<string, Set<(statement: Statement) => void>>();
  readonly #cutWatchers = new Set<() => boolean>();
  #set?: ValidatorSet;
  #lastRank = 0;
  #lastTag = 0n;

  constructor(
    readonly trust: Trust,
    readonly ledger: string,
    seeds: readonly string[],
    observer?: string,
  ) {
    this.seen = new Seen(trust, ledger);
    this.discovery = new Discovery(trust, ledger, seeds, () => this.#cutWatchers.forEach((stop) => stop()));
    if (observer !== undefined) this.observer = new Observer(trust, ledger, observer, this.discovery);
  }

  /** The number of the ledger's latest accepted cut, or 0. */
  get cuts(): number {
    return this.trust.latestCut(this.ledger)?.number ?? 0;
  }

  /** Throws if the ledger has had a cut that has not been accepted. */
  checkAccepted(): void {
    const unaccepted = this.trust.unaccepted(this.ledger);
    if (unaccepted) throw unaccepted.failure();
  }

  /** Fails only if so many validators decline the request that an honest one does, a cut has not been accepted, or the signal ends the wait. */
  deliver<T>({ signed, paged, subject, settle, overtaken }: Errand<T>, signal: AbortSignal): Promise<T> {
    const item = { tag: ++this.#lastTag, signed, paged };
    const isCall = signed.case === "call";
    const lines = new Set<Line>();
    const deniers = { invalid: new Set<Seat>(), unauthorized: new Set<Seat>() };
    let timer: NodeJS.Timeout | undefined;
    let overdueMs = firstOverdueMs;
    let sends = 0;
    const began = performance.now();
    let trouble = "the ledger has not answered";

    return new Promise((resolve, reject) => {
      const end = () => {
        clearTimeout(timer);
        stopListening();
        this.#cutWatchers.delete(stopAtCut);
        signal.removeEventListener("abort", abandon);
        for (const line of lines) line.forget(item);
      };
      const fail = (error: CalltreeError) => {
        end();
        reject(error);
      };
      const abandon = () => {
        const [kind, code] = isCall && sends > 0 ? (["unknown", "pending"] as const) : (["refused", "unavailable"] as const);
        fail(
          new CalltreeError(kind, code, `${describe(signal.reason)}; ${trouble}`, { ledger: this.ledger, cause: signal.reason }),
        );
      };
      const stopAtCut = () => {
        const error = overtaken?.() ?? this.trust.unaccepted(this.ledger)?.failure(isCall && sends > 0 ? "unknown" : "refused");
        if (error) fail(error);
        return !!error;
      };
      const moveOn = (from: Seat, pauseMs: number) => {
        this.#demote(from);
        clearTimeout(timer);
        timer = setTimeout(send, pauseMs);
      };
      const setBack = (seat: Seat, setback: Setback): void => {
        const { seats, witnesses } = sizeOf(this.trust.validators(this.ledger));
        const pauseMs = sends < seats ? 0 : roundPauseMs;
        if ("broken" in setback) {
          trouble = setback.broken;
          return moveOn(seat, pauseMs);
        }
        const { code, reason } = setback.decline;
        trouble = `${seat.validator.name} said: ${reason.slice(0, 1024)}`;
        if (code !== "invalid" && code !== "unauthorized") return moveOn(seat, Math.min(sends * busyPauseMs, firstOverdueMs));
        if (deniers[code].add(seat).size < witnesses) return moveOn(seat, pauseMs);
        if (!isCall) return fail(new CalltreeError("rejected", code, trouble, { ledger: this.ledger }));
        // A denial rests on the members or on the time. Both change, and a liar can keep the attempt until they have.
        const advice = "keep the id, since the call can still run if that changes before it expires";
        fail(new CalltreeError("unknown", code, `${trouble}; ${advice}`, { ledger: this.ledger }));
      };
      const send = () => {
        if (stopAtCut()) return;
        const seat = this.#choose(new Set([...deniers.invalid, ...deniers.unauthorized]));
        const line = (seat.line ??= this.#connect(seat));
        sends++;
        lines.add(line);
        line.send(item, (setback) => setBack(seat, setback));
        let settled = line.settledBytes;
        timer = setTimeout(() => {
          const queued = line.isNext(item) && line.settledBytes - settled >= fairBytesPerMs * overdueMs;
          settled = line.settledBytes;
          if ((queued || (!isCall && line.receiving)) && performance.now() - began < (paged ? pageMs : slowLinkMs))
            return void timer?.refresh();
          overdueMs = Math.min(2 * overdueMs, longestWaitMs);
          line.recall(item);
          moveOn(seat, 0);
        }, overdueMs);
      };
      const stopListening = this.#listen(subject, (statement) => {
        if (overtaken?.() && stopAtCut()) return;
        const answer = settle(statement);
        if (answer === undefined) return;
        for (const line of lines) line.settle(item);
        end();
        resolve(answer);
      });
      signal.addEventListener("abort", abandon);
      this.#cutWatchers.add(stopAtCut);
      if (signal.aborted) abandon();
      else send();
    });
  }

  close(): void {
    for (const seat of this.#seats.values()) seat.line?.close();
  }

  #listen(subject: string, listener: (statement: Statement) => void): () => void {
    const listeners = this.#listeners.get(subject) ?? new Set();
    this.#listeners.set(subject, listeners.add(listener));
    return () => {
      if (listeners.delete(listener) && listeners.size === 0) this.#listeners.delete(subject);
    };
  }

  #choose(except: Set<Seat>): Seat {
    this.#reseat();
    const seats = [...this.#seats.values()];
    const others = seats.filter((seat) => !except.has(seat)); // A ledger that has shrunk may have none.
    return (others.length > 0 ? others : seats).reduce((a, b) => (b.rank < a.rank ? b : a));
  }

  /** Follows a rotation. Newcomers are ranked at random, so that clients spread over the validators. */
  #reseat(): void {
    const set = this.trust.validators(this.ledger);
    if (set === this.#set) return;
    this.#set = set;
    const seated = new Map(set.validators.map((validator) => [endpointOf(validator), validator]));
    for (const [key, seat] of this.#seats) {
      if (seated.delete(key)) continue;
      seat.line?.break("it has retired");
      this.#seats.delete(key);
    }
    for (const [key, validator] of seated) this.#seats.set(key, { validator, silenceMs: firstSilenceMs, rank: -Math.random() });
  }

  #demote(seat: Seat): void {
    seat.rank = ++this.#lastRank;
  }

  #connect(seat: Seat): Line {
    return new Line({
      trust: this.trust,
      ledger: this.ledger,
      seen: this.seen,
      validator: seat.validator,
      silenceMs: seat.silenceMs,
      onStatement: (statement) => {
        this.heardAt = performance.now();
        this.#listeners.get(subjectOf(statement) ?? "")?.forEach((listener) => listener(statement));
      },
      onBreak: (silent) => {
        seat.line = undefined;
        if (silent) seat.silenceMs = Math.min(2 * seat.silenceMs, longestWaitMs);
        this.#demote(seat);
        this.discovery.prompt();
      },
    });
  }
}
