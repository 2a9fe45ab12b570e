import type { LookupAddress } from "node:dns";
import { Socket } from "node:net";

/** How long an attempt has to itself, before the next address is tried beside it. */
const headStartMs = 250;

/**
 * Connects to the first of some addresses that answers. The attempts overlap, since Node's own way closes each but the last
 * after a time that a distant server cannot meet. Every socket is given to `opened`, whose caller ends the attempts by closing them.
 */
export function dial(addresses: readonly LookupAddress[], port: number, opened: (socket: Socket) => void): Promise<Socket> {
  const untried = alternating(addresses);
  const trying = new Set<Socket>();
  let timer: NodeJS.Timeout | undefined;
  return new Promise<Socket>((resolve, reject) => {
    const failures: string[] = [];
    const tryNext = () => {
      clearTimeout(timer);
      const host = untried.shift()?.address;
      if (host === undefined) {
        if (trying.size === 0) reject(new Error(failures.join("; ") || "the name has no address"));
        return;
      }
      const socket = new Socket().unref();
      trying.add(socket);
      timer = setTimeout(tryNext, headStartMs).unref();
      socket.on("error", (error) => failures.push(error.message));
      socket.once("close", () => {
        if (!trying.delete(socket)) return;
        if (socket.errored) tryNext();
        else reject(new Error("the connection is closed"));
      });
      socket.connect({ host, port, noDelay: true }).once("connect", () => {
        trying.delete(socket);
        resolve(socket);
      });
      opened(socket);
    };
    tryNext();
  }).finally(() => {
    clearTimeout(timer);
    untried.length = 0;
    for (const socket of trying) socket.destroy();
  });
}

/** Takes the two families in turn, so that one which is unreachable costs only one head start. */
function alternating(addresses: readonly LookupAddress[]): LookupAddress[] {
  const first = addresses.filter(({ family }) => family === addresses[0]?.family);
  const second = addresses.filter((address) => !first.includes(address));
  return addresses.flatMap((_, n) => [...first.slice(n, n + 1), ...second.slice(n, n + 1)]);
}
