// A call names the latest cut of its root that the Trust had accepted when the call was made or prepared. It is never signed again
// under a later one, since whoever accepts a cut must first say which ids it may have revived.
import type { Certified } from "./anchor.js";
import { formatOf } from "./cut.js";
import { digest } from "./digest.js";
import { hex, ledgerOf } from "./format.js";
import type { Outcome } from "./gen/calltree/v1/call_pb.js";
import { CalltreeError } from "./results.js";
import type { Trust } from "./trust.js";

/** What these checks read of a draft. */
interface Named {
  cut: string;
  method: string;
  signers: readonly string[];
  id: string;
  dryRun: boolean;
}

export const barred = "the id was rejected or withdrawn before a cut, so it is not signed again; a new order needs a new id";

const cutsOf = (trust: Trust, ledger: string) => (trust.ledgers.includes(ledger) ? trust.cuts(ledger) : []);

/** Calls name no cut from before format 7. */
const toSign = (cut?: Certified) => (cut && formatOf(cut.header) >= 7 ? digest("cut", cut.certificate.header) : new Uint8Array());

export const cutToSign = (trust: Trust, ledger: string): Uint8Array => toSign(cutsOf(trust, ledger).at(-1));

const refusal = (reason: string) => new CalltreeError("invalid", "invalid", reason);

/** Lets a draft from before the latest cut pass, since it cannot start, and sending it fetches its outcome. */
export function checkKnownCut(trust: Trust, { cut, method }: Named): void {
  if (cut === "" || cutsOf(trust, ledgerOf(method)).some((own) => hex(toSign(own)) === cut)) return;
  const remedy = "accept it first, or prepare the call again under the same id if that cut has been given up";
  throw refusal(`the draft names cut ${cut.slice(0, 16)} of ${ledgerOf(method)}, which has not been accepted here: ${remedy}`);
}

export function checkLatestCut(trust: Trust, { cut, method }: Named): void {
  const latest = hex(cutToSign(trust, ledgerOf(method)));
  if (cut === latest) return;
  const remedy = "so it cannot start: prepare it again under the same id";
  throw refusal(`the draft was not prepared under cut ${latest.slice(0, 16)} of ${ledgerOf(method)}, ${remedy}`);
}

/** A dry run uses no id. */
export const isBarred = (trust: Trust, { method, signers, id, dryRun }: Named): boolean =>
  !dryRun && trust.bars({ root: ledgerOf(method), submitter: signers[0], id });

export function checkBarred(trust: Trust, draft: Named): void {
  if (isBarred(trust, draft)) throw refusal(barred);
}

/** Reports whether an outcome refuses a call for its cut. No tree has started then, unlike with another ledger's fault. */
export const forOtherCut = ({ fault, startedMs }: Outcome): boolean =>
  fault?.cause === "other_cut" && startedMs === 0n && fault.details.length === 2;

/** Anyone can get such a refusal by sending an old signature, while the same call is being run under a new one. */
export const missesCut = (outcome: Outcome, draft: Named): boolean =>
  forOtherCut(outcome) && outcome.fault?.details[1] !== draft.cut;
