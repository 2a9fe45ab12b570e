import { toJsonString } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";
import { UnanchoredError } from "./anchor.js";
import { Connection } from "./connection.js";
import { BeyondCutError, UnacceptedError } from "./cut.js";
import { followAt } from "./discovery.js";
import { describe, invalid } from "./errors.js";
import { decodeText, hex } from "./format.js";
import { type Receipt, ReceiptSchema } from "./gen/calltree/v1/receipt_pb.js";
import { lookedUp } from "./names.js";
import { CalltreeError } from "./results.js";
import { sizeOf } from "./size.js";
import type { Trust } from "./trust.js";
import { within } from "./wait.js";

const searchMs = 3000;

/** Returns a receipt with its anchor, or as it was if it needs none. Anchors prove themselves, so anyone may give one. */
export async function renew(
  trust: Trust,
  text: string,
  seeds: Map<string, readonly string[]>,
  signal: AbortSignal,
): Promise<string> {
  let receipt: Receipt;
  try {
    receipt = decodeText("receipt", ReceiptSchema, text);
    if (verifies(trust, text) && receipt.anchor.length > 0) return text;
  } catch (error) {
    throw ofCut(error) ?? invalid(describe(error));
  }
  const { ledger, certificate } = receipt;
  const known = () => trust.validators(ledger).validators.map((validator) => validator.apiAddress);
  const connections = new Map<string, Connection>();
  const at = (address: string, nodeKey: Uint8Array | null = null) => {
    const name = nodeKey ? `${address} ${hex(nodeKey)}` : address;
    const connection = connections.get(name) ?? new Connection(address, nodeKey);
    connections.set(name, connection);
    return connection;
  };
  try {
    const addresses = [...(seeds.get(ledger) ?? []), ...known()];
    if (verifies(trust, text)) {
      const { epoch } = trust.verify(text);
      await lookedUp(addresses);
      await within(signal, searchMs, (brief) => settle(trust, ledger, epoch, seeds.get(ledger) ?? [], at, brief));
      if (verifies(trust, text)) return text;
    }
    const ask = async (address: string) => {
      await followAt(trust, ledger, at(address), signal);
      const { anchor } = await at(address).service.anchor({ header: certificate?.header }, { signal });
      return trust.verify(toJsonString(ReceiptSchema, { ...receipt, anchor })).receipt();
    };
    return await Promise.any([...new Set([...addresses, ...known()])].map(ask));
  } catch (failure) {
    const cut = overtaken(trust, text, ledger);
    if (cut) throw cut;
    const errors: unknown[] = failure instanceof AggregateError ? failure.errors : [failure];
    const denials = errors.filter((error) => error instanceof ConnectError && error.code === Code.InvalidArgument);
    if (denials.length >= sizeOf(trust.validators(ledger)).witnesses) throw invalid(describe(denials[0]).slice(0, 1024));
    throw new CalltreeError("refused", "unavailable", describe(errors[0]).slice(0, 1024), { ledger, cause: failure });
  } finally {
    for (const connection of connections.values()) connection.close();
  }
}

/**
 * Learns whether an epoch has ended, or throws. A handover proves itself, whoever has it. That there is none takes the word of a
 * quorum, with their keys pinned: f validators may have missed it, and f more may lie.
 */
async function settle(
  trust: Trust,
  ledger: string,
  epoch: bigint,
  seeds: readonly string[],
  at: (address: string, nodeKey?: Uint8Array) => Connection,
  signal: AbortSignal,
): Promise<void> {
  const ended = () => trust.validators(ledger).epoch > epoch;
  if (ended()) return;
  const follow = (connection: Connection) => followAt(trust, ledger, connection, signal);
  const failures: unknown[] = [];
  const { quorum } = sizeOf(trust.validators(ledger));
  const seats = trust.validators(ledger).validators.map(({ apiAddress, nodeKey }) =>
    follow(at(apiAddress, nodeKey)).catch((failure: unknown) => {
      failures.push(failure);
      return follow(at(apiAddress)); // A newcomer may have taken over the address.
    }),
  );
  await Promise.allSettled([...seats, ...seeds.map((address) => follow(at(address)))]);
  const heard = seats.length - failures.length;
  if (ended() || heard >= quorum) return;
  const lack = `only ${heard} of its validators have answered, and it takes ${quorum} to know that epoch ${epoch} has not ended`;
  throw new Error(`${lack}: ${describe(failures[0])}`);
}

/** Reports whether a receipt verifies as it is. It throws if anything but an anchor is lacking. */
function verifies(trust: Trust, text: string): boolean {
  try {
    trust.verify(text);
    return true;
  } catch (error) {
    if (error instanceof UnanchoredError) return false;
    throw error;
  }
}

function ofCut(cause: unknown): CalltreeError | undefined {
  if (cause instanceof BeyondCutError) return new CalltreeError("rejected", "beyond_cut", cause.message, { cause });
  return cause instanceof UnacceptedError ? cause.failure() : undefined;
}

/** Returns why a receipt could not be renewed, if that is a cut which the search has found. */
function overtaken(trust: Trust, text: string, ledger: string): CalltreeError | undefined {
  try {
    trust.verify(text);
  } catch (error) {
    if (error instanceof BeyondCutError) return ofCut(error);
  }
  return ofCut(trust.unaccepted(ledger));
}
