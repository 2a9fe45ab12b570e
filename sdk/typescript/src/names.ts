import { type LookupAddress, promises as dns } from "node:dns";
import { isIP } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { following } from "./wait.js";

/** How long a name that has been answered before waits for a new answer. */
const freshWithinMs = 100;
/** How long a name server that is asked directly has before the next is asked. */
const nameServerMs = 1000;

const known = new Map<string, LookupAddress[]>();
const underWay = new Map<string, Promise<LookupAddress[]>>();

/**
 * While a name server is down, each look-up takes longer than a validator is given to answer. So all connections share one, and
 * its answer stands in for the next if that is slow too.
 */
export async function addressesOf(host: string): Promise<LookupAddress[]> {
  const ask = async () => {
    const found = await dns.lookup(host, { all: true }).finally(() => underWay.delete(host));
    known.set(host, found);
    return found;
  };
  const fresh = underWay.get(host) ?? ask();
  underWay.set(host, fresh);
  const last = known.get(host);
  return last ? Promise.race([fresh.catch(() => last), sleep(freshWithinMs, last, { ref: false })]) : firstAnswer(host, fresh);
}

/**
 * Node makes only two of the system's look-ups at a time, so one may wait behind every slow name of every ledger. The name servers
 * are then asked directly, which has no queue. That knows nothing of a hosts file, so it only stands in until the system answers.
 */
async function firstAnswer(host: string, fresh: Promise<LookupAddress[]>): Promise<LookupAddress[]> {
  const prompt = await Promise.race([fresh, sleep(freshWithinMs, undefined, { ref: false })]);
  if (prompt ?? !host.includes(".")) return fresh;
  const resolver = new dns.Resolver({ timeout: nameServerMs, tries: 2 });
  const direct = Promise.allSettled([resolver.resolve4(host), resolver.resolve6(host)]).then((answers) => {
    const addresses = answers.flatMap((answer) => (answer.status === "fulfilled" ? answer.value : []));
    if (addresses.length === 0) return fresh;
    const found = known.get(host) ?? addresses.map((address) => ({ address, family: isIP(address) }));
    known.set(host, found);
    return found;
  });
  return Promise.race([fresh, direct]).finally(() => resolver.cancel());
}

export function split(address: string): { host: string; port: number } {
  const { hostname, port } = new URL(`tcp://${address}`);
  return { host: hostname.replace(/^\[|\]$/g, ""), port: Number(port) };
}

/** Waits until over two thirds of some addresses have been looked up, since the rest may be a liar's, or until a signal. */
export function lookedUp(addresses: readonly string[], signal?: AbortSignal): Promise<void> {
  let wanted = addresses.length - Math.trunc((addresses.length - 1) / 3);
  const once = async (address: string) => known.get(split(address).host) ?? (await addressesOf(split(address).host));
  const wait = following(signal);
  return new Promise<void>((resolve) => {
    wait.signal.addEventListener("abort", () => resolve());
    const count = () => {
      if (--wanted === 0) resolve();
    };
    for (const address of addresses) once(address).then(count, count);
    if (wanted === 0 || wait.signal.aborted) resolve();
  }).finally(() => wait.abort());
}
