import { Connection } from "./connection.js";
import type { Trust } from "./trust.js";

const timeoutMs = 3000;
const gapMs = 500;

/** Finds the handovers that the client has missed, when its validators cannot be reached. */
export class Discovery {
  #notBefore = 0;

  constructor(
    private readonly trust: Trust,
    private readonly ledger: string,
    private readonly seeds: readonly string[],
  ) {}

  /** Asks every known address in the background, unless that has just been done. */
  prompt(): void {
    if (performance.now() < this.#notBefore) return;
    this.#notBefore = Infinity;
    const addresses = [...this.seeds, ...this.trust.validators(this.ledger).validators.map((v) => v.apiAddress)];
    void Promise.allSettled(addresses.map((address) => this.#follow(address))).then(() => {
      this.#notBefore = performance.now() + gapMs;
    });
  }

  /** It pins no key, since a newcomer may have taken over the address. */
  async #follow(address: string): Promise<void> {
    const connection = new Connection(address, null);
    const signal = AbortSignal.timeout(timeoutMs);
    try {
      for (let asked; asked !== this.#epoch;) {
        asked = this.#epoch;
        const { handovers } = await connection.service.handovers({ epoch: asked }, { signal });
        this.trust.follow(this.ledger, handovers);
      }
    } finally {
      connection.close();
    }
  }

  get #epoch(): bigint {
    return this.trust.validators(this.ledger).epoch;
  }
}
