import { Connection, endpointOf } from "./connection.js";
import type { Discovery } from "./discovery.js";
import { quote } from "./errors.js";
import type { HealthResponse } from "./gen/calltree/v1/api_pb.js";
import type { Validator } from "./gen/calltree/v1/consortium_pb.js";
import { lookedUp } from "./names.js";
import { CalltreeError } from "./results.js";
import { sizeOf } from "./size.js";
import type { Trust } from "./trust.js";
import { beginWait } from "./wait.js";

/** How long the validators have to name the observers, and then the observer has to say that it is ready. */
const answerMs = 2000;
/** How long an observer is used before the validators are asked again, and how long it is left alone after it has failed. */
const listedMs = 60_000;
const restMs = 10_000;

interface Finding {
  /** It is undefined if too few validators have answered. */
  observer: Validator | CalltreeError | undefined;
  /** It was keeping up with its ledger. */
  ready: boolean;
}

/**
 * The observer that a client is to read one ledger from. It is sent a member's permits, which it could show to a validator.
 * That gains it nothing while it is sent every block anyway, but it would once it has been removed. So the client asks the
 * validators every minute who the observers are.
 */
export class Observer {
  #finding?: Promise<Finding>;
  /** When to look again, by the wall clock. */
  #until = 0;

  constructor(
    private readonly trust: Trust,
    private readonly ledger: string,
    private readonly name: string,
    private readonly discovery: Discovery,
  ) {}

  /** Returns it if it is worth asking before the validators. */
  async ready(): Promise<Validator | undefined> {
    const { observer, ready } = await this.#find();
    return ready && !(observer instanceof CalltreeError) ? observer : undefined;
  }

  /** Returns it however it is doing, or nothing during an outage. It throws if the ledger does not list it. */
  async listed(): Promise<Validator | undefined> {
    const { observer } = await this.#find();
    if (observer instanceof CalltreeError) throw observer;
    return observer;
  }

  /** Has the validators asked in its place for a while. */
  rest(): void {
    this.#finding = this.#finding?.then((finding) => ({ ...finding, ready: false }));
    this.#until = Math.min(this.#until, Date.now() + restMs);
  }

  #find(): Promise<Finding> {
    const left = this.#until - Date.now();
    if (!this.#finding || left <= 0 || left > listedMs) {
      this.#until = Date.now() + listedMs;
      this.#finding = this.#ask().then(async (observer) => {
        const ready =
          !!observer && !(observer instanceof CalltreeError) && (await healths([observer], 1)).some(({ ready }) => ready);
        if (!ready) this.#until = Date.now() + restMs;
        return { observer, ready };
      });
    }
    return this.#finding;
  }

  async #ask(): Promise<Finding["observer"]> {
    const { ledger } = this;
    const set = this.trust.validators(ledger);
    const { quorum, witnesses } = sizeOf(set);
    const heard = await healths(set.validators, quorum);
    if (await this.discovery.hasEnded(set.epoch, heard)) return this.#ask();
    const named = heard.flatMap(({ observers }) => observers.find(({ name }) => name === this.name) ?? []);
    const agreed = named.find((one) => named.filter((other) => endpointOf(other) === endpointOf(one)).length >= witnesses);
    if (agreed ?? heard.length < quorum) return agreed; // Those who lie may leave it out.
    return new CalltreeError("rejected", "not_found", `it has no observer ${quote(this.name)}`, { ledger });
  }
}

/** Returns what those say who have caught up. It waits for no more once it has enough. */
export async function healths(validators: Validator[], enough: number): Promise<HealthResponse[]> {
  await lookedUp(validators.map((validator) => validator.apiAddress));
  const { signal, end } = beginWait(undefined, answerMs);
  const heard: HealthResponse[] = [];
  await Promise.all(
    validators.map(async ({ apiAddress, nodeKey }) => {
      const connection = new Connection(apiAddress, nodeKey);
      signal.addEventListener("abort", () => connection.close());
      const health = await connection.service.health({}, { signal }).catch(() => undefined);
      if (health && (health.ready || health.stalled) && heard.push(health) >= enough) end();
      connection.close();
    }),
  );
  end();
  return heard;
}
