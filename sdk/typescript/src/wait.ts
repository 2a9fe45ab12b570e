import { setMaxListeners } from "node:events";
import { mostSeats } from "./limits.js";

export const longestTimerMs = 2 ** 31 - 1;
/** A permit or a query counts as just made for so long. Each expires some minutes later. */
const freshMs = 60_000;

/** The process has stood still if the time has not been read for standstillMs, although it is read at every pulse. */
const pulseMs = 1000;
const standstillMs = 3 * pulseMs;
let vigil: { seenAt: number; wokeAt: number } | undefined;

/** Returns when this process last woke from standing still, as it does when it is stopped or its machine sleeps. */
export function lastWoke(): number {
  const now = performance.now();
  if (!vigil) setInterval(lastWoke, pulseMs).unref();
  vigil ??= { seenAt: now, wokeAt: -Infinity };
  if (now - vigil.seenAt > standstillMs) vigil.wokeAt = now;
  vigil.seenAt = now;
  return vigil.wokeAt;
}

/** Returns a test of whether a time has run out. It begins again after a standstill, since no ledger could be heard then. */
export function patience(lengthMs: number): () => boolean {
  lastWoke();
  const began = performance.now();
  return () => Math.max(began, lastWoke()) + lengthMs < performance.now();
}

export interface Wait {
  signal: AbortSignal;
  /** Stops the timer, and whatever is still waiting for the signal. */
  end: (reason?: Error) => void;
}

/** Returns a controller whose signal may end a request to every seat of a ledger, with no warning of a leak from Node. */
export function forAllSeats(): AbortController {
  const controller = new AbortController();
  setMaxListeners(4 * mostSeats, controller.signal);
  return controller;
}

const followers = new WeakMap<AbortSignal, Set<AbortController>>();

/**
 * Returns a controller that is also aborted when another signal is. Abort it when its work is over.
 *
 * `AbortSignal.any` would not do. On Node 20 a signal that lives long keeps an entry for each one that was ever joined to it, and
 * a timeout that nothing else holds is collected as garbage. A listener for each would be slow among thousands, so they share one.
 */
export function following(outer: AbortSignal | undefined): AbortController {
  const own = forAllSeats();
  if (outer?.aborted) own.abort(outer.reason);
  if (!outer || outer.aborted) return own;
  const all = followers.get(outer) ?? new Set();
  if (!followers.has(outer)) outer.addEventListener("abort", () => all.forEach((each) => each.abort(outer.reason)));
  followers.set(outer, all.add(own));
  own.signal.addEventListener("abort", () => followers.get(outer)?.delete(own));
  return own;
}

/**
 * Returns a signal that ends with another, or after a time. Until then its timer keeps the process alive, which sockets do not,
 * and nor does `AbortSignal.timeout`.
 *
 * @param restarts Has the time begin again after a standstill, which suits one that the caller did not choose.
 */
export function beginWait(outer: AbortSignal | undefined, timeoutMs: number, restarts = false): Wait {
  const own = following(outer);
  const exhausted = restarts ? patience(timeoutMs) : () => timeoutMs <= longestTimerMs;
  const expire = () => {
    if (exhausted()) own.abort(new Error(`${timeoutMs} ms have passed`));
  };
  const timer = setInterval(expire, Math.min(timeoutMs, restarts ? pulseMs : longestTimerMs));
  const end = (reason?: Error) => {
    clearInterval(timer);
    own.abort(reason ?? over);
  };
  return { signal: own.signal, end };
}

const over = new Error("the wait is over");

/** Does some work within a wait. */
export async function within<T>(outer: AbortSignal, timeoutMs: number, work: (signal: AbortSignal) => Promise<T>): Promise<T> {
  const { signal, end } = beginWait(outer, timeoutMs);
  return work(signal).finally(end);
}

/**
 * Returns a test of whether what is signed now has become stale. A refusal of it is then no verdict on the signer, since it may
 * only have expired during an outage, or while this process stood still. The wall clock runs on while a machine is suspended.
 */
export function staleness(madeAt = Date.now()): () => boolean {
  return () => Math.abs(Date.now() - madeAt) > freshMs;
}
