import { Connection } from "./connection.js";
import { UnacceptedError } from "./cut.js";
import { RivalError } from "./lineage.js";
import { lookedUp } from "./names.js";
import { sizeOf } from "./size.js";
import type { Trust } from "./trust.js";
import { beginWait } from "./wait.js";

const timeoutMs = 3000;
const gapMs = 500;

/** Finds the handovers that the client has missed, when its validators cannot be reached. */
export class Discovery {
  #notBefore = 0;

  constructor(
    private readonly trust: Trust,
    private readonly ledger: string,
    private readonly seeds: readonly string[],
    private readonly onCut: () => void,
  ) {}

  /** Asks every known address in the background, unless that has just been done. */
  prompt(): void {
    if (performance.now() < this.#notBefore) return;
    this.#notBefore = Infinity;
    void this.#search().then(() => {
      this.#notBefore = performance.now() + gapMs;
    });
  }

  /** Is `prompt` for one who waits. The wait keeps the process alive, which the sockets would not. */
  async search(): Promise<void> {
    await this.#search().finally(beginWait(undefined, timeoutMs).end);
  }

  /** Reports whether an epoch has ended. It searches only if a validator has spoken of a later one. */
  async hasEnded(epoch: bigint, said: { epoch: bigint }[]): Promise<boolean> {
    if (said.some((word) => word.epoch > epoch)) await this.search();
    return this.trust.validators(this.ledger).epoch !== epoch;
  }

  /** Asks every known address, until they have answered or one has shown a cut. */
  async #search(): Promise<void> {
    const addresses = [...this.seeds, ...this.trust.validators(this.ledger).validators.map((v) => v.apiAddress)];
    let rivals = 0;
    const follow = (address: string) =>
      this.#follow(address).catch((error: unknown) => {
        if (error instanceof UnacceptedError) throw error;
        if (error instanceof RivalError && ++rivals === sizeOf(this.trust.validators(this.ledger)).witnesses) {
          this.trust.contest(error);
          throw error;
        }
      });
    await Promise.all([...new Set(addresses)].map(follow)).catch(this.onCut);
  }

  /** It pins no key, since a newcomer may have taken over the address. */
  async #follow(address: string): Promise<void> {
    const connection = new Connection(address, null);
    try {
      await lookedUp([address]);
      await followAt(this.trust, this.ledger, connection, AbortSignal.timeout(timeoutMs));
    } finally {
      connection.close();
    }
  }
}

/** Follows every handover that one server has. */
export async function followAt(trust: Trust, ledger: string, connection: Connection, signal: AbortSignal): Promise<void> {
  for (let asked; asked !== trust.validators(ledger).epoch;) {
    asked = trust.validators(ledger).epoch;
    const { handovers } = await connection.service.handovers(
      { epoch: asked, cuts: trust.latestCut(ledger)?.number ?? 0, cut: trust.cutDigest(ledger) },
      { signal },
    );
    trust.follow(ledger, handovers);
  }
}
