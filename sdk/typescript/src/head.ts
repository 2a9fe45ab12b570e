import { setTimeout as sleep } from "node:timers/promises";
import { describe } from "./errors.js";
import type { Excerpt, HealthResponse } from "./gen/calltree/v1/api_pb.js";
import type { Header } from "./gen/calltree/v1/block_pb.js";
import type { Validator } from "./gen/calltree/v1/consortium_pb.js";
import { ask, type Asker } from "./query.js";
import { CalltreeError, type Statement } from "./results.js";
import { sizeOf } from "./size.js";
import { Sources } from "./sources.js";
import { beginWait, staleness, within } from "./wait.js";

const patienceMs = 10_000;
const pauseMs = 200;
/** How long a quorum has to say that its epoch lasts. */
const quorumMs = 1000;

/**
 * The newest block of which a reader of history has checked the certificate.
 *
 * How many validators may lie depends on how many there are, so a stretch is whole only on the word of those that have the seats
 * now. Liars could be the whole of an outdated panel, and keep quiet about the handovers. But they cannot certify a later block
 * without them. So a reader passes a block only once it has a recent certificate at or above it, of its panel's own epoch.
 *
 * The ledger may also have grown just after that block, and before the panel spoke. So the reader must then hear that the epoch
 * still lasts: from a quorum, or else in an ordered answer. One hearing serves for all that had arrived before it began.
 */
export class Head {
  height = 0n;
  #cuts = 0;
  #answerIsStale = staleness();
  #blockIsStale = () => true;
  #follows = false;
  /** When the reader last began to ask whether the epoch lasts, and was answered. */
  #heardAt = -Infinity;
  readonly #sources: Sources;

  constructor(
    private readonly asker: Asker,
    private readonly healthOf: (validator: Validator, signal: AbortSignal) => Promise<HealthResponse | undefined>,
  ) {
    this.#sources = new Sources(asker);
  }

  /** Takes a fresh answer, and returns its height. A follower has none yet, and waits out any outage for one. */
  async begin(answer?: Statement): Promise<bigint> {
    this.#follows = !answer;
    this.#take(answer ?? (await this.#ask()));
    return this.height;
  }

  /**
   * Says why the validators of an epoch may not vouch for the blocks up to a height, or returns nothing. The last of their words
   * on those arrived at `spokenAt`.
   */
  async doubt(epoch: bigint, height: bigint, shown: Excerpt[], spokenAt = performance.now()): Promise<string | undefined> {
    const { trust, ledger, cuts } = this.asker.courier;
    const outdated = cuts !== this.#cuts || (this.#answerIsStale() && this.#blockIsStale());
    if (outdated || this.#heardAt <= spokenAt) {
      const began = performance.now();
      if (outdated || !(await this.#epochLasts())) this.#take(await this.#ask());
      this.#heardAt = began;
    }
    if (height > this.height) {
      try {
        const header = await this.#certified(height, shown);
        [this.height, this.#blockIsStale] = [header.height, staleness(Number(header.timeMs))];
      } catch (error) {
        return `no validator has shown block ${height}: ${describe(error)}`;
      }
    }
    return trust.validators(ledger).epoch === epoch ? undefined : "its validators have changed";
  }

  close(): void {
    this.#sources.close();
  }

  #take({ height }: Statement): void {
    [this.height, this.#cuts, this.#answerIsStale] = [height, this.asker.courier.cuts, staleness()];
  }

  /** Reports whether a quorum of the newest known validators say that they are ready, and know of no later ones. */
  async #epochLasts(): Promise<boolean> {
    const { trust, ledger } = this.asker.courier;
    const set = trust.validators(ledger);
    const { signal, end } = beginWait(this.asker.signal, quorumMs);
    let lacking = sizeOf(set).quorum;
    await Promise.all(
      set.validators.map(async (validator) => {
        const health = await this.healthOf(validator, signal);
        if (health?.ready && health.epoch === set.epoch && --lacking === 0) end();
      }),
    ).finally(end);
    return lacking <= 0;
  }

  /** Any answer shows, with a certificate, how far the ledger has come and who its validators are. */
  async #ask(): Promise<Statement> {
    for (;;) {
      try {
        return (await within(this.asker.signal, patienceMs, (signal) => ask({ ...this.asker, signal }, {}))).statement;
      } catch (error) {
        const passing = error instanceof CalltreeError && error.kind !== "rejected";
        if (!passing || !this.#follows || this.asker.signal.aborted) throw error;
        this.asker.courier.checkAccepted();
        await sleep(pauseMs);
      }
    }
  }

  /** Returns a header at or above a height. Validators of earlier releases give one only when they are asked for it. */
  async #certified(height: bigint, shown: Excerpt[]): Promise<Header> {
    const { trust, ledger } = this.asker.courier;
    for (const excerpt of shown) {
      try {
        const header = trust.openHeader(ledger, excerpt);
        if (header.height >= height) return header;
      } catch {
        // Another validator will show it.
      }
    }
    return this.#sources.headers({ height }, ([only]) => (only?.height === height ? only : undefined));
  }
}
