import type { Courier } from "./courier.js";
import { invalid, quote } from "./errors.js";
import type { Validator } from "./gen/calltree/v1/consortium_pb.js";
import { type Size, sizeOf } from "./size.js";

/** Those on whose word a stretch is whole, and the epoch in which they are that. */
export interface Vouchers {
  validators: Validator[];
  size: Size;
  epoch: bigint;
}

export const noVouchers = "too few validators have said who its observers are";

/** There are none while it is not known whether the ledger still lists the observer that alone is to be asked. */
export async function vouchersOf({ trust, ledger, observer }: Courier, observerAlone: boolean): Promise<Vouchers> {
  const set = trust.validators(ledger);
  if (!observerAlone) return { validators: set.validators, size: sizeOf(set), epoch: set.epoch };
  if (!observer) throw invalid(`the client names no observer of ${quote(ledger)}`);
  const listed = await observer.listed();
  return { validators: listed ? [listed] : [], size: { seats: 1, quorum: 1, witnesses: 1 }, epoch: set.epoch };
}
