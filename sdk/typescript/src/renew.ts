import { toJsonString } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";
import { UnanchoredError } from "./anchor.js";
import { Connection } from "./connection.js";
import { followAt } from "./discovery.js";
import { describe, invalid } from "./errors.js";
import { decodeText } from "./format.js";
import { type Receipt, ReceiptSchema } from "./gen/calltree/v1/receipt_pb.js";
import * as limits from "./limits.js";
import { CalltreeError } from "./results.js";
import type { Trust } from "./trust.js";
import { within } from "./wait.js";

const searchMs = 3000;

/** Returns a receipt with its anchor, or as it was if it needs none. Handovers and anchors prove themselves, so no key is pinned. */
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
    throw invalid(describe(error));
  }
  const { ledger, certificate } = receipt;
  const known = () => trust.validators(ledger).validators.map((validator) => validator.apiAddress);
  const connections = new Map<string, Connection>();
  const at = (address: string) => {
    const connection = connections.get(address) ?? new Connection(address, null);
    connections.set(address, connection);
    return connection;
  };
  try {
    const addresses = [...(seeds.get(ledger) ?? []), ...known()];
    if (verifies(trust, text)) {
      // One liar must not hide a handover, so all are heard unless they are slow.
      await within(signal, searchMs, async (brief) => {
        const searches = addresses.map((address) => followAt(trust, ledger, at(address), brief));
        await Promise.allSettled(searches);
        await Promise.any(searches);
      });
      if (verifies(trust, text)) return text;
    }
    const ask = async (address: string) => {
      await followAt(trust, ledger, at(address), signal);
      const { anchor } = await at(address).service.anchor({ header: certificate?.header }, { signal });
      return trust.verify(toJsonString(ReceiptSchema, { ...receipt, anchor })).receipt();
    };
    return await Promise.any([...new Set([...addresses, ...known()])].map(ask));
  } catch (failure) {
    const errors: unknown[] = failure instanceof AggregateError ? failure.errors : [failure];
    const denials = errors.filter((error) => error instanceof ConnectError && error.code === Code.InvalidArgument);
    if (denials.length >= limits.witnesses) throw invalid(describe(denials[0]).slice(0, 1024));
    throw new CalltreeError("refused", "unavailable", describe(errors[0]).slice(0, 1024), { ledger, cause: failure });
  } finally {
    for (const connection of connections.values()) connection.close();
  }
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
