// A page of changes is taken once f + 1 seats have given it: one in full, and the others as its digest. One of them is honest.
//
// A liar could still send slowly, or a block at a time. So senders take turns, and one that is slow is joined by the next ones.
// Whoever has failed or been overtaken goes to the back of the line for a while, and so does the leader.
import { createHash, randomInt } from "node:crypto";
import { fromBinary } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";
import { Connection, endpointOf } from "./connection.js";
import { same } from "./format.js";
import {
  type ChangePage,
  ChangePageSchema,
  type ChangesRequest,
  type ChangesResponse,
  type HealthResponse,
} from "./gen/calltree/v1/api_pb.js";
import type { Validator } from "./gen/calltree/v1/consortium_pb.js";
import type { Size } from "./size.js";
import { beginWait } from "./wait.js";

/** The least time that a sender or a witness has before others are asked too. */
const raceMs = 500;
const benchMs = 10_000;
const pageWaitMs = 5000;
/** A round ends if next to nothing arrives for this long, and in any case after the longer time. */
const stallMs = 2 * pageWaitMs;
const roundMs = 9 * stallMs;
const pageBytes = { least: 64 << 10, first: 256 << 10, most: 2 << 20 };

/** The search for one page. */
interface Round {
  request: ChangesRequest;
  /** Those whose word counts. The observer only sends. */
  seats: Validator[];
  size: Size;
  observer?: Validator;
}

interface Vouched {
  page: ChangePage;
  full: boolean;
}

/** What the seats have said, if no page has come. */
export interface Failures {
  denials: string[];
  /** The oldest heights of those that have not kept it. */
  pruned: bigint[];
  /** How many have another block than the cursor names, have not reached it, or have none after it. */
  unlike: number;
  behind: number;
  idle: number;
  trouble?: string;
}

/** What one reader remembers from round to round. */
export class Relay {
  readonly #connections = new Map<string, Connection>();
  readonly #benchedAt = new Map<string, number>();
  #turn = randomInt(1 << 16);
  #pageBytes = pageBytes.first;
  /** How long anyone has before others are asked too. */
  #patienceMs = raceMs;

  /** Returns the first page that is vouched for. */
  async race({ request, size, observer, seats: all }: Round, outer: AbortSignal): Promise<Vouched | Failures> {
    const seats = this.#lineUp(all, size);
    const round = { request: { ...request, pageBytes: this.#pageBytes, waitMs: pageWaitMs }, seats, size };
    const senders = observer && !this.#isBenched(observer) ? [observer, ...seats] : seats;
    const failures: Failures = { denials: [], pruned: [], unlike: 0, behind: 0, idle: 0 };
    const { signal, end } = beginWait(outer, roundMs);
    let [won, started, ended, before] = [undefined as Vouched | undefined, 0, 0, this.#received()];
    const run = async (sender: Validator) => {
      const vouched = await this.#leg(round, sender, sender === observer ? structuredClone(failures) : failures, signal);
      if (signal.aborted) return;
      won = vouched;
      for (const unfit of vouched ? senders.slice(0, senders.indexOf(sender)) : [sender]) this.#bench(unfit);
      const refuted =
        Math.max(failures.denials.length, failures.unlike) >= size.witnesses || failures.pruned.length >= size.quorum;
      if (vouched || refuted || ++ended === senders.length) end();
      else start(1);
    };
    const start = (count: number) => senders.slice(started, (started += count)).forEach((sender) => void run(sender));
    const endUnlessArriving = () => {
      if (this.#received() - before < pageBytes.least) end();
      before = this.#received();
    };
    const timers = [setInterval(() => start(started), this.#patienceMs), setInterval(endUnlessArriving, stallMs)];
    start(1);
    await ending(signal);
    timers.forEach(clearInterval);
    end();
    return won ?? failures;
  }

  /** Returns nothing for a validator that is silent. */
  healthOf(validator: Validator, signal: AbortSignal): Promise<HealthResponse | undefined> {
    return this.#use(validator, signal, ({ service }) => service.health({}, { signal })).catch(() => undefined);
  }

  close(): void {
    for (const connection of this.#connections.values()) connection.close();
  }

  #bench({ name }: Validator): void {
    this.#benchedAt.set(name, performance.now());
  }

  #since({ name }: Validator): number {
    return this.#benchedAt.get(name) ?? -benchMs;
  }

  #isBenched(validator: Validator): boolean {
    return performance.now() - this.#since(validator) < benchMs;
  }

  #lineUp(seats: Validator[], { witnesses }: Size): Validator[] {
    const fit = seats.filter((seat) => !this.#isBenched(seat));
    const line = [...fit, ...seats.filter((seat) => !fit.includes(seat)).sort((a, b) => this.#since(a) - this.#since(b))];
    const taking = Math.max(fit.length, witnesses); // With fewer, liars could have every turn.
    const first = ++this.#turn % taking;
    return [...line.slice(first, taking), ...line.slice(0, first), ...line.slice(taking)];
  }

  #received(): number {
    return [...this.#connections.values()].reduce((bytes, { received }) => bytes + received, 0);
  }

  /** Asks a sender for a page, and then others for its digest. */
  async #leg(round: Round, sender: Validator, failures: Failures, signal: AbortSignal): Promise<Vouched | undefined> {
    const [{ request }, began] = [round, performance.now()];
    try {
      const reply = await this.#ask(sender, request, signal);
      if (reply.page.length > 0) {
        if (!(await this.#vouch(round, sender, reply, signal)))
          throw new Error("too few validators agree with its page of changes");
        return this.#take(reply, performance.now() - began);
      }
      if (reply.oldest > (request.from?.height ?? 0n)) failures.pruned.push(reply.oldest);
      else failures.idle++;
      // The ledger is idle, and the others may never answer.
      if (reply.oldest === 0n && performance.now() - began > pageWaitMs / 2)
        return await this.#leg(round, sender, failures, signal);
    } catch (error) {
      const { code, rawMessage } = ConnectError.from(error);
      failures.trouble = `${sender.name} at ${sender.apiAddress}: ${rawMessage}`;
      if (code === Code.Unauthenticated || code === Code.PermissionDenied) failures.denials.push(failures.trouble);
      if (code === Code.FailedPrecondition) failures.unlike++;
      if (code === Code.OutOfRange) failures.behind++;
    }
    return undefined;
  }

  #take({ page }: ChangesResponse, tookMs: number): Vouched {
    const full = page.length >= this.#pageBytes / 2;
    this.#patienceMs = full ? Math.max(raceMs, 2 * Math.min(tookMs, pageWaitMs)) : raceMs;
    if (full && tookMs < 2 * raceMs) this.#pageBytes = Math.min(2 * this.#pageBytes, pageBytes.most);
    if (full && tookMs > 4 * raceMs) this.#pageBytes = Math.max(this.#pageBytes / 2, pageBytes.least);
    return { page: fromBinary(ChangePageSchema, page), full };
  }

  /** Asks as few as will do, and everyone if any of those is slow or disagrees. */
  async #vouch({ request, seats, size }: Round, sender: Validator, sent: ChangesResponse, outer: AbortSignal): Promise<boolean> {
    const spare = seats.filter((seat) => seat !== sender);
    let [needed, left] = [size.witnesses - (seats.length - spare.length), spare.length];
    if (needed === 0) return true;
    const digest = createHash("sha256").update(sent.page).digest();
    const { signal, end } = beginWait(outer, stallMs);
    const unfit = new Set(spare.splice(0, needed));
    const askAll = () => spare.splice(0).forEach((seat) => void ask(seat));
    const ask = async (seat: Validator) => {
      const reply = await this.#ask(seat, { ...request, digestUntil: sent.next }, signal).catch(() => undefined);
      if (signal.aborted) return;
      if (reply && same(reply.digest, digest)) {
        needed--;
        unfit.delete(seat);
      } else {
        askAll();
      }
      if (needed > --left || needed === 0) end();
    };
    const late = setTimeout(askAll, this.#patienceMs);
    for (const seat of unfit) void ask(seat);
    await ending(signal);
    clearTimeout(late);
    end();
    if (needed === 0) for (const seat of unfit) this.#bench(seat);
    return needed === 0;
  }

  async #ask(validator: Validator, request: ChangesRequest, signal: AbortSignal): Promise<ChangesResponse> {
    const reply = await this.#use(validator, signal, ({ service }) => service.changes(request, { signal }));
    if (reply.leads) this.#bench(validator);
    return reply;
  }

  async #use<T>(validator: Validator, signal: AbortSignal, ask: (connection: Connection) => Promise<T>): Promise<T> {
    const key = endpointOf(validator);
    const connection = this.#connections.get(key) ?? new Connection(validator.apiAddress, validator.nodeKey);
    this.#connections.set(key, connection);
    try {
      return await ask(connection);
    } catch (error) {
      // One that was only not needed keeps its connection, unless it has been slow before.
      if ((!signal.aborted || this.#isBenched(validator)) && this.#connections.get(key) === connection) {
        connection.close();
        this.#connections.delete(key);
      }
      throw error;
    }
  }
}

function ending(signal: AbortSignal): Promise<unknown> {
  return signal.aborted ? Promise.resolve() : new Promise((resolve) => signal.addEventListener("abort", resolve));
}
