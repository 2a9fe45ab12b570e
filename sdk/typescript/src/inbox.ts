import { UnacceptedError } from "./cut.js";
import { Draft } from "./draft.js";
import { invalid, needsLaterFormat, noVerdict, ProofError, quote } from "./errors.js";
import * as limits from "./limits.js";
import { CertifiedOutcome } from "./outcome.js";
import { ask, type Asker, confirmed, type Questions, readStatus } from "./query.js";
import { CalltreeError, type Outcome } from "./results.js";
import { hasFormat } from "./statement.js";

/** A draft as its root ledger keeps it for its signers. */
export interface SharedDraft {
  /** It has all the signatures that they have sent. Once none is missing, any of them can submit it. */
  draft: Draft;
  /** The same call as a dry run, with the signatures of those who have sent or rehearsed it. */
  rehearsal: Draft;
  /** The signer who first sent it. */
  sender: string;
  sent: Date;
  /** What has become of it. Its status is unknown until it has been submitted or withdrawn. */
  outcome: Outcome;
  /** Its contract's version has been replaced, another call has taken its id, or it is from before a cut. Prepare it again. */
  outdated: boolean;
}

type Answer = Awaited<ReturnType<typeof ask>>;

/** The ledgers that are known to hide the second keys of drafts from a query that states no format. */
const fitting = new WeakSet<Asker["courier"]>();

/** States this SDK's format, but only to a ledger that has shown that it can read that. So the first query is made twice. */
async function askWhole(asker: Asker, questions: Questions): Promise<Answer> {
  if (fitting.has(asker.courier)) {
    try {
      return await ask(asker, { ...questions, format: limits.format });
    } catch (error) {
      if (!needsLaterFormat(error)) throw error;
      fitting.delete(asker.courier); // Those validators have yet to reach the switch.
    }
  }
  const answer = await ask(asker, questions);
  if (!hasFormat(answer.statement, 8)) return answer;
  fitting.add(asker.courier);
  return askWhole(asker, questions);
}

function sharedDrafts({ courier: { trust } }: Asker, { inbox, outcomes, statement }: Answer): SharedDraft[] {
  return (inbox?.drafts ?? []).map((shared, n) => {
    if (!outcomes[n]) throw new ProofError("the ledger's answer does not fit the query");
    const outcome = new CertifiedOutcome(outcomes[n], statement);
    return {
      draft: Draft.ofLedger(trust, shared.call, shared.signatures),
      rehearsal: Draft.ofLedger(trust, shared.call, []).rehearsal(shared.rehearsal),
      sender: shared.sender,
      sent: new Date(Number(shared.sentMs)),
      outcome,
      outdated: outcome.status === "unknown" && outcomes[n].fault !== undefined,
    };
  });
}

/**
 * A query that may change something never fails as rejected, which would be a verdict on a call. With no answer, it may yet be
 * ordered, and so may a copy of one that met an overload. If a cut ends the wait, it may have been ordered in a block that the cut
 * has kept.
 */
export function asChange(error: unknown): unknown {
  if (!(error instanceof CalltreeError) || error.code === "over_quota") return error;
  const details = { ledger: error.ledger, cause: error };
  if (["unavailable", "overloaded"].includes(error.code)) return new CalltreeError("unknown", "pending", error.reason, details);
  return error.cause instanceof UnacceptedError ? error.cause.failure("unknown") : noVerdict(error);
}

async function change(asker: Asker, draft: Draft, questions: () => Promise<Questions>): Promise<Answer> {
  asker.courier.checkAccepted();
  try {
    const { name } = asker.signer;
    if (!draft.isFor(asker.courier.trust)) throw invalid("the call was prepared for another consortium");
    if (!draft.signers.includes(name)) throw invalid(`${quote(name)} is not one of the call's signers`);
    if (draft.dryRun) throw invalid("a dry run cannot be sent or withdrawn: send the real call, which its signers can rehearse");
    const asked = await questions();
    return await (asked.inbox?.action?.case === "send" ? askWhole : ask)(asker, asked);
  } catch (error) {
    throw asChange(error);
  }
}

/** Sends a draft with the asker's consent to its rehearsal, and perhaps with the asker's signature. */
export async function share(asker: Asker, draft: Draft, sign: boolean): Promise<SharedDraft> {
  const { trust } = asker.courier;
  const answer = await change(asker, draft, async () => {
    const [sent, rehearsal] = [sign ? draft.clone() : Draft.ofLedger(trust, draft.parts.call, []), draft.rehearsal([])];
    await Promise.all([rehearsal.signToSend(trust, asker.signer), sign && sent.signToSend(trust, asker.signer)]);
    return { inbox: { action: { case: "send", value: { ...sent.parts, rehearsal: rehearsal.parts.signatures } } } };
  }).catch(async (error: unknown) => {
    if (!(error instanceof CalltreeError) || error.code !== "id_reused") throw error;
    throw (await clash(asker, draft).catch(() => undefined)) ?? error;
  });
  const [shared] = sharedDrafts(asker, answer);
  if (!shared) throw new ProofError("the ledger's answer holds no draft");
  return shared;
}

/** For a draft whose id is taken: an error whose outcome has the other call as the standing one, if the asker may see that. */
async function clash(asker: Asker, draft: Draft): Promise<CalltreeError | undefined> {
  const ofId = await readStatus(asker, draft.signers[0] ?? "", draft.id);
  if (ofId.status === "unknown") return undefined;
  const own = await standing(asker, draft, "lookUp");
  return own.status === "unknown" ? own.displacedBy(ofId).error : undefined;
}

export const withdraw = (asker: Asker, draft: Draft): Promise<Outcome> => standing(asker, draft, "withdraw");

/** Returns the outcome that stands for a draft after a withdrawal or a look-up. */
export async function standing(asker: Asker, draft: Draft, action: "withdraw" | "lookUp"): Promise<CertifiedOutcome> {
  const questions = () => Promise.resolve({ inbox: { action: { case: action, value: draft.parts.call } } });
  return confirmed(asker, (asker) => change(asker, draft, questions));
}

export async function readInbox(asker: Asker, ended: boolean): Promise<SharedDraft[]> {
  const drafts: SharedDraft[] = [];
  let cursor = "";
  do {
    const answer = await askWhole(asker, { inbox: { action: { case: "list", value: { cursor, ended } } } });
    drafts.push(...sharedDrafts(asker, answer));
    cursor = answer.inbox?.cursor ?? "";
  } while (cursor !== "");
  return drafts.sort((a, b) => a.sent.getTime() - b.sent.getTime());
}
