import { Absence } from "./absence.js";
import { Backlog, type Place, type Turn } from "./backlog.js";
import { Discovery } from "./discovery.js";
import { describe } from "./errors.js";
import { endpointOf } from "./connection.js";
import { hex } from "./format.js";
import { Status } from "./gen/calltree/v1/call_pb.js";
import type { Validator, ValidatorSet } from "./gen/calltree/v1/consortium_pb.js";
import { type Item, Line, type Setback } from "./line.js";
import { Observer } from "./observer.js";
import { aboutCall, Heard } from "./participants.js";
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
/** A seat that disappoints is not followed as the leader for a time, which doubles if it does so again soon. */
const firstShunMs = 2000;
const longestShunMs = 60_000;
const busyPauseMs = 50;
/** The pause after a setback, once every validator has been tried. */
const roundPauseMs = 100;
/** How often the patience of a request that has reached no validator is looked at. */
const unsentCheckMs = 250;

/** The name of a delegate's answer has its key before the digest. */
export const aboutQuery = (name: Uint8Array) => hex(name.subarray(-32));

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
  /** If this is set, the request may have to wait unsent, and may be refused for that. */
  turn?: Turn;
  /** Is shown each certified statement about the subject, until it returns something. A commit's participants may have applied it. */
  settle: (statement: Statement, applied?: boolean) => T | undefined;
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
  /** It is not followed as the leader until this time, which was so long after it last disappointed. */
  shunned?: { until: number; forMs: number };
}

/**
 * Carries signed requests to one ledger until certified statements answer them. It talks to one validator at a time, the leader
 * if it can, and believes nothing else that one says: sending the same bytes to another is always safe.
 */
export class Courier {
  readonly discovery: Discovery;
  readonly observer?: Observer;
  readonly seen: Seen;
  readonly heard = new Heard();
  readonly #absence: Absence;
  readonly #backlog: Backlog;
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
    this.#absence = new Absence(trust, ledger);
    this.#backlog = new Backlog(ledger, (backlogs, starved) => {
      const seat = this.#choose(new Set());
      seat.line?.report(backlogs);
      if (starved) this.#demote(seat);
    });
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

  /**
   * Once a validator may have seen the request, this fails only if so many decline it that an honest one does, a cut has not been
   * accepted, or the signal ends the wait.
   */
  deliver<T>(errand: Errand<T>, signal: AbortSignal): Promise<T> {
    const { signed, turn } = errand;
    if (!turn) return this.#carry(errand, signal);
    return this.#backlog.run(signed.case, turn, signal, (place) => {
      const carry = () => this.#carry(errand, signal, place);
      return signed.case === "call" ? this.#absence.admit(carry, turn.by, signal) : carry();
    });
  }

  #carry<T>({ signed, paged, subject, settle, overtaken }: Errand<T>, signal: AbortSignal, place?: Place): Promise<T> {
    const item = { tag: ++this.#lastTag, signed, paged };
    const isCall = signed.case === "call";
    const lines = new Set<Line>();
    const deniers = { invalid: new Set<Seat>(), unauthorized: new Set<Seat>(), outOfScope: new Set<Seat>() };
    let timer: NodeJS.Timeout | undefined;
    let unsentCheck: NodeJS.Timeout | undefined;
    let overdueMs = firstOverdueMs;
    let sends = 0;
    let knownHeight: bigint | undefined;
    let mayHaveLeft = false;
    const began = performance.now();
    let trouble = "the ledger has not answered";

    return new Promise((resolve, reject) => {
      const end = () => {
        clearTimeout(timer);
        clearInterval(unsentCheck);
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
        const { code, reason, retryAfterMs, height } = setback.decline;
        trouble = `${seat.validator.name} said: ${reason.slice(0, 1024)}`;
        if (code !== "invalid" && code !== "unauthorized") {
          place?.bounce();
          return moveOn(seat, Math.min(Math.max(sends * busyPauseMs, retryAfterMs), firstOverdueMs));
        }
        const denial = code === "unauthorized" && setback.decline.outOfScope ? "outOfScope" : code;
        // The key may have been added by a block that this client has seen, and that this validator has yet to.
        if (denial === "unauthorized" && height > 0n && height < (knownHeight ??= this.seen.height)) {
          return moveOn(seat, busyPauseMs);
        }
        if (deniers[denial].add(seat).size < witnesses) return moveOn(seat, pauseMs);
        if (!isCall) return fail(new CalltreeError("rejected", code, trouble, { ledger: this.ledger }));
        // Another key may have run the id, so this is no verdict on that.
        if (denial === "outOfScope") return fail(new CalltreeError("invalid", code, trouble, { ledger: this.ledger }));
        // A denial rests on the members or on the time. Both change, and a liar can keep the attempt until they have.
        const advice = "keep the id, since the call can still run if that changes before it expires";
        fail(new CalltreeError("unknown", code, `${trouble}; ${advice}`, { ledger: this.ledger }));
      };
      // Failing takes the item back from the lines that have yet to connect, so they will never send it.
      const stopUnsent = () => {
        for (const line of lines) {
          mayHaveLeft ||= line.established;
          if (line.closed) lines.delete(line);
        }
        if (mayHaveLeft) clearInterval(unsentCheck);
        const refusal = !mayHaveLeft && sends > 0 && place?.lapsed(trouble);
        if (refusal) fail(refusal);
        return !!refusal;
      };
      const send = () => {
        if (stopAtCut() || stopUnsent()) return;
        const seat = this.#choose(new Set([...deniers.invalid, ...deniers.unauthorized, ...deniers.outOfScope]));
        const line = (seat.line ??= this.#connect(seat));
        sends++;
        lines.add(line);
        if (place && !mayHaveLeft && !line.established) unsentCheck ??= setInterval(stopUnsent, unsentCheckMs);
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
        const { leaf } = statement;
        const answer = settle(statement, leaf.case === "outcome" && this.heard.has(leaf.value, statement));
        if (leaf.case === "outcome" && leaf.value.status === Status.COMMITTED) place?.leave();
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

  #show(statement: Statement): void {
    const subject = subjectOf(statement) ?? "";
    if (statement.leaf.case === "applied") this.heard.delete(subject);
    this.#listeners.get(subject)?.forEach((listener) => listener(statement));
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
    const now = performance.now();
    const { until = -Infinity, forMs: lastMs = 0 } = seat.shunned ?? {};
    if (now < until) return;
    const forMs = now - until > 2 * longestShunMs ? firstShunMs : Math.min(2 * lastMs, longestShunMs);
    seat.shunned = { until: now + forMs, forMs };
  }

  /** Moves to the leader that the seat in use names, which saves a hop. What that seat holds, it passes on itself. */
  #follow(from: Seat, leader: number): void {
    const named = this.trust.validators(this.ledger).validators[leader];
    const seat = named && this.#seats.get(endpointOf(named));
    if (!seat || seat === from || performance.now() < (seat.shunned?.until ?? 0)) return;
    if (this.#choose(new Set()) === from) seat.rank = from.rank - 1;
  }

  #connect(seat: Seat): Line {
    return new Line({
      trust: this.trust,
      ledger: this.ledger,
      seen: this.seen,
      validator: seat.validator,
      silenceMs: seat.silenceMs,
      onStatement: (statement) => {
        this.#absence.end();
        this.#show(statement);
      },
      onApplied: (outcome, statement) => {
        this.heard.add(outcome, statement);
        this.#show(statement);
      },
      onLeader: (leader) => this.#follow(seat, leader),
      onAllowances: (allowances) => {
        if (this.#choose(new Set()) === seat) this.#backlog.allow(allowances);
      },
      onBlock: (ageMs) => this.#backlog.sawBlock(ageMs),
      onBreak: (silent) => {
        seat.line = undefined;
        if (silent) seat.silenceMs = Math.min(2 * seat.silenceMs, longestWaitMs);
        this.#demote(seat);
        this.discovery.prompt();
      },
    });
  }
}
