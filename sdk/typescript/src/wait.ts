const longestTimerMs = 2 ** 31 - 1;
/** A permit or a query counts as just made for so long. Each expires some minutes later. */
const freshMs = 60_000;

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
 */
export function beginWait(outer: AbortSignal | undefined, timeoutMs: number): Wait {
  const own = new AbortController();
  const sources = outer ? [outer, own.signal] : [own.signal];
  const expire = () => {
    if (timeoutMs <= longestTimerMs && !sources.some(({ aborted }) => aborted))
      own.abort(new Error(`${timeoutMs} ms have passed`));
  };
  const timer = setInterval(expire, Math.min(timeoutMs, longestTimerMs));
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
