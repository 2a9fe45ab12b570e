const longestTimerMs = 2 ** 31 - 1;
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

/**
 * Returns a signal that ends with another, or after a time. Until then its timer keeps the process alive, which sockets do not.
 *
 * `AbortSignal.timeout` would not do. `AbortSignal.any` holds its sources weakly, so on Node 20 a timeout that nothing else
 * holds is collected as garbage, and never fires. That goes for a caller's too, so this one is held through the timer.
 *
 * @param restarts Has the time begin again after a standstill, which suits one that the caller did not choose.
 */
export function beginWait(outer: AbortSignal | undefined, timeoutMs: number, restarts = false): Wait {
  const own = new AbortController();
  const sources = outer ? [outer, own.signal] : [own.signal];
  const exhausted = restarts ? patience(timeoutMs) : () => timeoutMs <= longestTimerMs;
  const expire = () => {
    if (exhausted() && !sources.some(({ aborted }) => aborted)) own.abort(new Error(`${timeoutMs} ms have passed`));
  };
  const timer = setInterval(expire, Math.min(timeoutMs, restarts ? pulseMs : longestTimerMs));
  const end = (reason?: Error) => {
    clearInterval(timer);
    own.abort(reason ?? over);
  };
  return { signal: outer ? AbortSignal.any(sources) : own.signal, end };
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
export function staleness(): () => boolean {
  const madeAt = Date.now();
  return () => Math.abs(Date.now() - madeAt) > freshMs;
}
