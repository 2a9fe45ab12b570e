import type { Moment } from "./cursor.js";
import { hex } from "./format.js";
import type * as wire from "./gen/calltree/v1/changes_pb.js";
import { decodeJson } from "./json.js";
import type { Json } from "./results.js";

/** What one block did, as far as the signer may see that. It may have nothing, and only say how far the reader has come. */
export interface ChangedBlock {
  /** The end of the block. Its cursor resumes there. */
  at: Moment;
  /** In the order in which the ledger applied them. */
  deals: Deal[];
  /** Those that the signer may read, but whose statements it may not see. One with no balance is no longer readable. */
  balances: { key: string; balance?: bigint }[];
  /**
   * Why a reader that keeps a copy of the state must list the ledger again: keys may have become readable or not without being
   * written, or a rule gave no verdict on a change, which has been left out.
   */
  listAgain?: "rules_changed" | "no_verdict";
  /** Set from the block on at which the ledger stood when the reading began. */
  caughtUp: boolean;
}

/** What a committed deal did on one ledger. */
export interface Deal {
  /** Its place among all the deals of its block. */
  index: number;
  /** The same on every ledger. */
  reference: string;
  root: string;
  /** These are shown to signers, auditors, and those who see one of its postings or events here. */
  submitter?: string;
  id?: string;
  /** They are shown to themselves and to auditors. So is the call, which only the root ledger has. */
  signers: string[];
  call?: { method: string; args: Json; result: Json; ledgers: string[] };
  /** A record is gone if the signer could read it before, and it has been deleted or is no longer readable. */
  records: { key: string; value?: Json; gone: boolean }[];
  /** A balance is gone if the signer may see its statement, but a read or a listing would not show it. */
  postings: { key: string; amount: bigint; balance: bigint; gone?: true }[];
  events: { contract: string; name: string; data: Json }[];
}

/** A method may take no notice of its arguments, so those are read only when asked for, and cannot stop the reader. */
const callOf = ({ method, args, result, ledgers }: wire.DealPart): Deal["call"] => ({
  method,
  get args() {
    return decodeJson(args);
  },
  result: decodeJson(result),
  ledgers,
});

/** Adds some more of a block, which may go on with its last deal. */
export function extend(block: ChangedBlock, ledger: string, more: wire.ChangedBlock): void {
  for (const part of more.deals) {
    let deal = block.deals.at(-1);
    if (deal?.index !== part.index) {
      const { index, root, signers, method } = part;
      deal = { index, reference: hex(part.reference), root, signers, records: [], postings: [], events: [] };
      if (method) deal.call = callOf(part);
      block.deals.push(deal);
    }
    if (part.id) [deal.submitter, deal.id] = [part.submitter, part.id];
    for (const { key, json } of part.records) {
      deal.records.push({
        key: `${ledger}/${key}`,
        gone: json.length === 0,
        ...(json.length > 0 && { value: decodeJson(json) }),
      });
    }
    for (const { key, amount, balance, gone } of part.postings) {
      deal.postings.push({ key: `${ledger}/${key}`, amount, balance, ...(gone && { gone }) });
    }
    for (const { contract, name, data } of part.events) deal.events.push({ contract, name, data: decodeJson(data) });
  }
  for (const { key, balance, gone } of more.balances) block.balances.push({ key: `${ledger}/${key}`, ...(!gone && { balance }) });
  if (more.unjudged) block.listAgain ??= "no_verdict";
}
