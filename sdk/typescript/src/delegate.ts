import type { MessageInitShape } from "@bufbuild/protobuf";
import { afterCut } from "./cut.js";
import { invalid, noVerdict } from "./errors.js";
import type { DelegateQuerySchema } from "./gen/calltree/v1/delegate_pb.js";
import { asChange } from "./inbox.js";
import { ask, type Asker } from "./query.js";
import { CalltreeError, type Statement } from "./results.js";
import { askEveryLedger, checkWhole, type EveryLedger } from "./roll.js";
import { headerOf } from "./statement.js";
import { following } from "./wait.js";

/** A key that a member has given to one of its staff or its programs. Its Signer has the member's name. */
export interface Delegate {
  /** Receipts show it. */
  name: string;
  /** As in a Signer. */
  publicKey: Uint8Array;
  /** Those with which it may begin a tree: ledger/contract.method, or ledger/contract.* for all of a contract's. */
  methods?: readonly string[];
  /** Prefixes of ledger/contract/rest. It may read what its member may under those. */
  reads?: readonly string[];
  expires: Date;
  /** Each of its calls needs a second key of the member's. See `Draft.countersign`. */
  paired?: boolean;
}

export interface ListedDelegate extends Required<Delegate> {
  /** The ledger has had a cut since it was added. That may have lost its revocation, so it works only once it is added again. */
  suspended: boolean;
}

/** A grant names the start of the digest of its ledger's latest cut, or 0 before any. */
const branchOf = (cut?: Uint8Array) => (cut?.length ? Buffer.from(cut).readBigUInt64BE() : 0n);

async function change(asker: Asker, delegates: MessageInitShape<typeof DelegateQuerySchema>): Promise<Statement> {
  asker.courier.checkAccepted();
  try {
    return (await ask(asker, { delegates })).statement;
  } catch (error) {
    throw asChange(error);
  }
}

/** In the order of their bytes, as the Go SDK has them, so that either can add a key again that the other has added. */
function sorted(what: string, texts: readonly string[] = []): string[] {
  if (typeof texts === "string") throw noVerdict(invalid(`a delegate's ${what} must be an array`));
  return [...new Set(texts)].sort((a, b) => Buffer.compare(Buffer.from(a), Buffer.from(b)));
}

/** First asks every ledger whether it has revoked the key, since one may have missed that, or lost it in a cut. */
export async function addDelegate(asker: Asker, every: EveryLedger, delegate: Delegate): Promise<Statement> {
  const { name, publicKey, paired, expires } = delegate;
  if (!(expires instanceof Date && expires.getTime() > 0)) throw noVerdict(invalid("a delegate's expiry must be a date"));
  const [methods, reads] = [sorted("methods", delegate.methods), sorted("reads", delegate.reads)];
  const { trust, ledger } = asker.courier;
  asker.courier.checkAccepted();
  if (!(await clearKey(every, publicKey)).includes(ledger)) {
    throw new CalltreeError("refused", "unavailable", "it has been expelled or passed over", { ledger });
  }
  const branch = branchOf(trust.cutDigest(ledger));
  const value = { name, publicKey, methods, reads, expiresMs: BigInt(expires.getTime()), paired, branch };
  return change(asker, { action: { case: "add", value } });
}

/** Returns the ledgers that have answered. */
async function clearKey(every: EveryLedger, publicKey: Uint8Array): Promise<string[]> {
  const revokedOn: string[] = [];
  const asking = following(every.signal);
  const roll = await askEveryLedger({ ...every, signal: asking.signal }, async (asker) => {
    const { delegates, statement } = await ask(asker, { delegates: { action: { case: "find", value: { publicKey } } } });
    if (delegates?.revoked) {
      revokedOn.push(asker.courier.ledger);
      asking.abort();
    }
    return statement.height;
  });
  asking.abort();
  const [ledger] = revokedOn;
  if (ledger !== undefined) {
    const reason = `${every.signer.name} has revoked that key on ${ledger}, so it is added nowhere`;
    throw new CalltreeError("invalid", "invalid", `${reason}: revoke it again, and make a new one`, { ledger });
  }
  checkWhole(roll, "the key is added nowhere, since it may have been revoked on");
  return roll.answered;
}

export const revokeDelegate = (asker: Asker, value: Uint8Array) => change(asker, { action: { case: "revoke", value } });

export async function revokeEverywhere(every: EveryLedger, publicKey: Uint8Array): Promise<void> {
  const revoked: Statement[] = [];
  const roll = await askEveryLedger(every, async (asker) => {
    const statement = await revokeDelegate(asker, publicKey);
    revoked.push(statement);
    return statement.height;
  });
  checkWhole(roll, "the key is not known to be revoked on");
  if (revoked.length === 0) throw new CalltreeError("invalid", "invalid", "the key was revoked on no ledger");
}

export async function listDelegates(asker: Asker): Promise<ListedDelegate[]> {
  const answer = await ask(asker, { delegates: { action: { case: "list", value: true } } });
  const header = headerOf(answer.statement);
  const present = branchOf(header && afterCut(header));
  return (answer.delegates?.delegates ?? [])
    .map(({ name, publicKey, methods, reads, expiresMs, paired, branch }) => {
      return {
        name,
        publicKey,
        methods,
        reads,
        expires: new Date(Number(expiresMs)),
        paired,
        suspended: branch !== present,
      };
    })
    .sort((a, b) => (a.name < b.name ? -1 : 1));
}
