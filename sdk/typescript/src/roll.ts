import type { Courier } from "./courier.js";
import { readPeers } from "./description.js";
import { describe, needsLaterFormat } from "./errors.js";
import { asChange } from "./inbox.js";
import type { Asker } from "./query.js";
import { CalltreeError } from "./results.js";
import type { Signer } from "./signer.js";
import { following } from "./wait.js";

// Each ledger keeps its own list of revoked keys, so silence never means that a key has not been revoked, or has been. Work that
// concerns every ledger is whole only when each has answered, has been expelled, or has been passed over by name.

/** How long a ledger that the others have expelled is given to answer. */
const expelledWaitMs = 5000;

export interface EveryLedger {
  /** One for each ledger that the client knows. */
  couriers: Courier[];
  signer: Signer;
  signal: AbortSignal;
  without: readonly string[];
}

export interface Roll {
  /** They include those that the member has no place on. */
  answered: string[];
  /** Why each has not answered, of those that had to. */
  missing: Map<string, unknown>;
}

// A ledger says only in words that it does not know the member.
const isStranger = (error: unknown) =>
  error instanceof CalltreeError && error.code === "unauthorized" && error.reason.endsWith(" is not a member");

/** Asks the ledgers side by side. Each that answers, at the height returned, is then asked which others it has registered. */
export async function askEveryLedger(every: EveryLedger, ask: (asker: Asker) => Promise<bigint>): Promise<Roll> {
  const asked = every.couriers.filter(({ ledger }) => !every.without.includes(ledger));
  const [peers, failures] = [new Map<string, Map<string, boolean>>(), new Map<string, unknown>()];
  const silent = () => asked.map(({ ledger }) => ledger).filter((ledger) => !peers.has(ledger));
  // All that have answered and have registered it must agree. They must be no fewer than the silent ones, or one faulty ledger
  // could excuse all the others while they cannot be reached.
  const isExpelled = (ledger: string) => {
    const words = [...peers.values()].flatMap((list) => list.get(ledger) ?? []);
    return words.length >= silent().length && words.every(Boolean);
  };
  const asking = following(every.signal);
  const began = performance.now();
  let timer: NodeJS.Timeout | undefined;
  const hear = async (asker: Asker) => {
    try {
      return await readPeers(asker, await ask(asker));
    } catch (error) {
      if (isStranger(error)) return new Map<string, boolean>();
      if (needsLaterFormat(error)) return readPeers(asker, 0n);
      throw error;
    }
  };
  await Promise.all(
    asked.map(async (courier) => {
      await hear({ courier, signer: every.signer, signal: asking.signal }).then(
        (list) => peers.set(courier.ledger, list),
        (error: unknown) => failures.set(courier.ledger, error),
      );
      if (silent().every((ledger) => failures.has(ledger) || isExpelled(ledger))) {
        timer ??= setTimeout(() => asking.abort(), Math.max(began + expelledWaitMs - performance.now(), 0));
      }
    }),
  );
  clearTimeout(timer);
  asking.abort();

  const missing = new Map([...failures].filter(([ledger]) => !isExpelled(ledger)));
  const accounted = [...every.couriers.map(({ ledger }) => ledger), ...every.without];
  for (const [by, list] of peers) {
    for (const [ledger, expelled] of list) {
      if (expelled || accounted.includes(ledger)) continue;
      const reason = `${by} has registered the ledger ${ledger}, whose genesis is not known here`;
      missing.set(ledger, new CalltreeError("unknown", "not_found", reason, { ledger }));
    }
  }
  return { answered: [...peers.keys()], missing };
}

/** Throws an error that names the missing ledgers after some words, if there are any. */
export function checkWhole({ missing }: Roll, lead: string): void {
  const names = [...missing.keys()].sort();
  const [ledger] = names;
  if (ledger === undefined) return;
  const cause = asChange(missing.get(ledger));
  const { kind, code, reason } =
    cause instanceof CalltreeError ? cause : new CalltreeError("unknown", "pending", describe(cause));
  throw new CalltreeError(kind, code, `${lead} ${names.join(", ")}: ${reason}`, { ledger, cause });
}
