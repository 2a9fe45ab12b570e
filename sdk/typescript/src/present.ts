import { setTimeout as sleep } from "node:timers/promises";
import type { Courier } from "./courier.js";
import { invalid, quote } from "./errors.js";
import type { Validator } from "./gen/calltree/v1/consortium_pb.js";
import { ask, type Asker } from "./query.js";
import { CalltreeError, type Statement } from "./results.js";
import { type Size, sizeOf } from "./size.js";
import { within } from "./wait.js";

const patienceMs = 10_000;
const pauseMs = 200;

/** Waits out any outage for an answer, which shows with a certificate how far the ledger has come. */
export async function awaitPresent(asker: Asker): Promise<Statement> {
  for (;;) {
    try {
      return (await within(asker.signal, patienceMs, (signal) => ask({ ...asker, signal }, {}))).statement;
    } catch (error) {
      if (asker.signal.aborted || !(error instanceof CalltreeError) || error.kind === "rejected") throw error;
      asker.courier.checkAccepted();
      await sleep(pauseMs);
    }
  }
}

/** Returns those on whose word a stretch is whole. */
export async function vouchers(courier: Courier, observerAlone: boolean): Promise<{ validators: Validator[]; size: Size }> {
  const { trust, ledger, observer } = courier;
  if (!observerAlone) return { validators: trust.validators(ledger).validators, size: sizeOf(trust.validators(ledger)) };
  if (!observer) throw invalid(`the client names no observer of ${quote(ledger)}`);
  return { validators: [await observer.listed()], size: { seats: 1, quorum: 1, witnesses: 1 } };
}
