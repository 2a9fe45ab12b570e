import type { Header } from "./gen/calltree/v1/block_pb.js";
import { Pruned } from "./sources.js";

export type Stamp = Pick<Header, "height" | "timeMs" | "setbacks">;

/** Two neighbouring blocks, between which the ledger's clock has gone back. */
export interface Setback {
  from: Stamp;
  to: Stamp;
}

/**
 * Finds all that are in the validators' history. Headers count them, so none can be hidden, and a ledger that has had none costs
 * no request.
 */
export async function keptSetbacks(present: Stamp, headerAt: (height: bigint) => Promise<Stamp>): Promise<Setback[]> {
  const between = async (low: Stamp, high: Stamp): Promise<Setback[]> => {
    if (low.setbacks === high.setbacks) return [];
    if (low.height + 1n === high.height) return [{ from: low, to: high }];
    const middle = await headerAt((low.height + high.height) / 2n);
    return [...(await between(low, middle)), ...(await between(middle, high))];
  };
  for (let oldest = 1n; present.setbacks > 0n && oldest < present.height;) {
    try {
      return await between(await headerAt(oldest), present);
    } catch (error) {
      if (!(error instanceof Pruned) || error.oldest <= oldest) throw error;
      oldest = error.oldest;
    }
  }
  return [];
}

/** The latest time from which the clock was set back in blocks that have been pruned, given all such times and how many are kept. */
export function prunedPeak(setBackFromMs: bigint[], kept: number): bigint | undefined {
  const pruned = setBackFromMs.slice(0, Math.max(setBackFromMs.length - kept, 0));
  return pruned.length > 0 ? pruned.reduce((a, b) => (a > b ? a : b)) : undefined;
}
