import { type LookupAddress, promises as dns } from "node:dns";
import type { LookupFunction } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

/** How long a name that has been answered before waits for a new answer. */
const freshWithinMs = 100;

const known = new Map<string, LookupAddress[]>();
const underWay = new Map<string, Promise<LookupAddress[]>>();

/**
 * While a name server is down, each look-up takes longer than a validator is given to answer. So all connections share one, and
 * its answer stands in for the next if that is slow too.
 */
async function addressesOf(host: string): Promise<LookupAddress[]> {
  const ask = async () => {
    const found = await dns.lookup(host, { all: true }).finally(() => underWay.delete(host));
    known.set(host, found);
    return found;
  };
  const fresh = underWay.get(host) ?? ask();
  underWay.set(host, fresh);
  const last = known.get(host);
  return last ? Promise.race([fresh.catch(() => last), sleep(freshWithinMs, last, { ref: false })]) : fresh;
}

/** Is for a socket that tries all of a name's addresses. */
export const lookup: LookupFunction = (host, _, done) => {
  addressesOf(host).then(
    (found) => done(null, found),
    (error: unknown) => done(error as Error, []),
  );
};

export function split(address: string): { host: string; port: number } {
  const { hostname, port } = new URL(`tcp://${address}`);
  return { host: hostname.replace(/^\[|\]$/g, ""), port: Number(port) };
}

/** Waits until over two thirds of some addresses have been looked up, since the rest may be a liar's. */
export function lookedUp(addresses: readonly string[]): Promise<void> {
  let wanted = addresses.length - Math.trunc((addresses.length - 1) / 3);
  const once = async (address: string) => known.get(split(address).host) ?? (await addressesOf(split(address).host));
  return new Promise((resolve) => {
    const count = () => {
      if (--wanted === 0) resolve();
    };
    for (const address of addresses) once(address).then(count, count);
    if (wanted === 0) resolve();
  });
}
