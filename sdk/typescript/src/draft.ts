import { create, toBinary } from "@bufbuild/protobuf";
import { type Sign, signAlone } from "./batch.js";
import { digest, intent, signerDigest } from "./digest.js";
import { invalid, noVerdict, ProofError, quote } from "./errors.js";
import { checkAddressed, checkName, decode, hex, ledgerOf, same } from "./format.js";
import { type Call, CallSchema, SignedCallSchema } from "./gen/calltree/v1/call_pb.js";
import { CountersignatureSchema, type Signature, SignatureSchema } from "./gen/calltree/v1/consortium_pb.js";
import { checkId, newId } from "./id.js";
import { decodeJson, encodeJson } from "./json.js";
import * as limits from "./limits.js";
import { CertifiedOutcome } from "./outcome.js";
import { CalltreeError, type Json, type Outcome } from "./results.js";
import { sealingKeys } from "./sealed.js";
import { checkBarred, checkKnownCut, checkLatestCut, cutToSign } from "./consent.js";
import { type Signer, verifies } from "./signer.js";
import type { Trust } from "./trust.js";

const draftLifetimeMs = 24 * 3600_000;
/** How far the clock of whoever prepared a call may be ahead of a signer's. */
const clockToleranceMs = 60_000;
/** Call.dry_run, set. */
const dryRunField = Uint8Array.of(9 << 3, 1);
export const defaultDeadlineMs = 10_000;

/** What the parties to a call agree on. */
export interface Terms {
  /** ledger/contract.method */
  method: string;
  /** Anything that can be written as JSON, with bigints for large integers. The default is `{}`. */
  args?: unknown;
  /** The members' names. The first is the submitter. */
  signers: readonly string[];
  /** The submitter's name for the call, which commits at most once. The default is a new UUID. */
  id?: string;
  /** How long one attempt may take. The default is 10 s. */
  deadlineMs?: number;
  /** When the ledger stops taking attempts, at most seven days ahead. */
  expires?: Date;
  /** Runs the tree and reports on it, changing and holding nothing. */
  dryRun?: boolean;
  /** The only version of the root's contract that may run the call, or 0 for any. A draft binds the present one by default. */
  contractVersion?: number;
}

/** A call that passes from party to party for signing, with no network. Its bytes are those of `calltree prepare`. */
export class Draft implements Required<Terms> {
  /** It says which cuts the signers here have accepted. */
  readonly #trust: Trust;
  readonly #call: Call;
  readonly #encoded: Uint8Array;
  readonly #digest: Uint8Array;
  /** One for each signer, empty until that one signs. The submitter's is for the first attempt. */
  readonly #signatures: Signature[];
  /** By place, for the signatures that cover a batch. Only the copy that is being sent has any. */
  readonly #paths = new Map<number, Uint8Array>();
  /** Opens what a dry run would hold on other ledgers. It goes with the draft, and never to a validator. */
  readonly openingKey: Uint8Array;

  private constructor(
    trust: Trust,
    call: Call,
    encoded: Uint8Array,
    signatures: Signature[],
    openingKey: Uint8Array = new Uint8Array(),
  ) {
    this.#trust = trust;
    this.openingKey = openingKey;
    this.#call = call;
    this.#encoded = encoded;
    this.#digest = digest("call", encoded);
    this.#signatures = signatures;
  }

  /**
   * Returns a draft that nobody has signed. It lasts 24 hours, unless the terms say otherwise. It names the root's latest cut that
   * the Trust has accepted, and does not start after any later one.
   */
  static prepare(trust: Trust, terms: Terms): Draft {
    try {
      return Draft.#build(trust, terms);
    } catch (error) {
      throw noVerdict(error);
    }
  }

  static #build(trust: Trust, terms: Terms): Draft {
    const { contractVersion } = terms;
    if (contractVersion !== undefined && contractVersion !== contractVersion >>> 0) {
      throw invalid(`the contract's version is ${contractVersion}, and must be a whole number below 2^32`);
    }
    const keys = terms.dryRun ? sealingKeys() : undefined;
    const expiresMs = terms.expires?.getTime() ?? Date.now() + draftLifetimeMs;
    if (!(expiresMs > 0 && expiresMs <= Date.now() + limits.lifetimeMs)) {
      throw invalid("the expiry must be a date at most seven days ahead");
    }
    const call = create(CallSchema, {
      version: limits.version,
      consortium: trust.consortium,
      method: terms.method,
      args: encodeJson(terms.args ?? {}),
      signers: [...terms.signers],
      id: terms.id ?? newId(expiresMs),
      expiresMs: BigInt(expiresMs),
      deadlineMs: Math.ceil(terms.deadlineMs ?? 0),
      dryRun: terms.dryRun,
      contractVersion,
      sealingKey: keys?.publicKey,
      preparedMs: contractVersion === undefined ? BigInt(Math.min(Date.now(), expiresMs)) : 0n,
    });
    check(call);
    call.cut = cutToSign(trust, ledgerOf(call.method));
    const unsigned = call.signers.map(() => create(SignatureSchema));
    return new Draft(trust, call, toBinary(CallSchema, call), unsigned, keys?.secretKey);
  }

  /** Reads a draft, and checks that its signatures are of this very call. Whose keys they are is for the ledger to say. */
  static parse(trust: Trust, file: Uint8Array): Draft {
    if (file.length > limits.signedBytes) throw new ProofError("not a prepared call: it is too large");
    const { call: encoded, signatures, openingKey } = decode("prepared call", SignedCallSchema, Uint8Array.from(file));
    const call = decode("prepared call", CallSchema, encoded);
    checkAddressed("prepared call", call, trust.consortium);
    try {
      check(call);
    } catch (error) {
      throw noVerdict(error);
    }
    if (signatures.length !== call.signers.length) {
      throw new ProofError(`the call has ${call.signers.length} signers and room for ${signatures.length} signatures`);
    }
    const draft = new Draft(trust, call, encoded, signatures, openingKey);
    const forged = signatures.findIndex((first, place) =>
      [first, first.second].some((s) => s?.signature.length && !verifies(s, signerDigest(draft.#digest, place, 1))),
    );
    if (forged >= 0) throw new ProofError(`signature ${forged + 1} does not match: the call has been changed since`);
    return draft;
  }

  /** Returns a draft that its root ledger has checked. A signature that is not given is missing. */
  static ofLedger(trust: Trust, encoded: Uint8Array, signatures: readonly Signature[]): Draft {
    const call = decode("prepared call", CallSchema, encoded);
    return new Draft(
      trust,
      call,
      encoded,
      call.signers.map((_, place) => signatures[place] ?? create(SignatureSchema)),
    );
  }

  /** Returns the same call as a dry run, in the bytes that every signer derives. */
  rehearsal(signatures: readonly Signature[]): Draft {
    return Draft.ofLedger(this.#trust, Buffer.concat([this.#encoded, dryRunField]), signatures);
  }

  /** What is sent to an inbox. */
  get parts(): { call: Uint8Array; signatures: Signature[] } {
    return { call: this.#encoded, signatures: [...this.#signatures] };
  }

  /**
   * Returns the outcome that a receipt proves of a call with this id, method, arguments and signers. That may be a rejection.
   * It throws if the receipt is false or of anything else, or does not show that a commit ran the version that the draft names.
   */
  verify(trust: Trust, receipt: string): Outcome {
    const statement = trust.verify(receipt);
    const { leaf } = statement;
    const certified = leaf.case === "outcome" ? [leaf.value] : leaf.case === "answer" ? leaf.value.outcomes : [];
    const own = certified.find((outcome) => outcome.id === this.id && hex(outcome.intent) === this.intent);
    if (!own || statement.ledger !== ledgerOf(this.method) || !this.isFor(trust)) {
      throw new ProofError("the receipt is genuine, but is not of a call with this id, method, arguments and signers");
    }
    const outcome = new CertifiedOutcome(own, statement);
    const committed = outcome.status === "committed" || outcome.status === "split";
    if (committed && this.contractVersion !== 0 && outcome.contractVersion !== this.contractVersion) {
      const old = outcome.brief && outcome.contractVersion === 0;
      const why = old ? `, since the id is old; check the receipt in the history of block ${own.height}` : "";
      throw new ProofError(`the receipt does not show that version ${this.contractVersion} of the contract ran${why}`);
    }
    return outcome;
  }

  get method(): string {
    return this.#call.method;
  }

  get args(): Json {
    return decodeJson(this.#call.args, true);
  }

  get signers(): readonly string[] {
    return this.#call.signers;
  }

  get id(): string {
    return this.#call.id;
  }

  get deadlineMs(): number {
    return this.#call.deadlineMs || defaultDeadlineMs;
  }

  get expires(): Date {
    return new Date(Number(this.#call.expiresMs));
  }

  get dryRun(): boolean {
    return this.#call.dryRun;
  }

  /** The version of the root's contract that the draft names, or 0. */
  get contractVersion(): number {
    return this.#call.contractVersion;
  }

  /** The digest of the root's cut that the draft names, in hexadecimal. It is empty if it names none. */
  get cut(): string {
    return hex(this.#call.cut);
  }

  /** It is set if the draft names no version, and so binds the contract's first. */
  get prepared(): Date | undefined {
    return this.#call.preparedMs ? new Date(Number(this.#call.preparedMs)) : undefined;
  }

  /** Identifies what is signed, so that the parties can compare drafts. */
  get digest(): string {
    return hex(this.#digest);
  }

  /** Equals the intent of this call's outcome, and so ties a receipt to these arguments. */
  get intent(): string {
    return hex(intent(this.#call));
  }

  /** The names of those who have yet to sign. In a draft from the inbox, that includes any who lack their second key. */
  get missing(): string[] {
    return this.signers.filter((_, place) => !this.#signed(place) || this.#signatures[place]?.second?.signature.length === 0);
  }

  isFor(trust: Trust): boolean {
    return same(this.#call.consortium, trust.consortium);
  }

  /**
   * Adds one party's signature. Once all have signed, whoever has the draft can submit its first attempt. It refuses a draft that
   * does not name the latest cut which its Trust has accepted, or whose id that bars.
   */
  async sign(signer: Signer): Promise<void> {
    this.#checkLatest();
    this.#checkMaySign(this.#trust);
    return this.#sign(signAlone, signer, 1, false);
  }

  /** Is `sign` beside another key of the same party, as a paired delegate needs. Either can then submit the draft, and retry it. */
  async countersign(signer: Signer): Promise<void> {
    if (colleagues(this.#signatures[this.signers.indexOf(signer.name)], signer.publicKey).length === 0) {
      throw noVerdict(invalid(`no other key has signed for ${quote(signer.name)}, so there is nothing to countersign`));
    }
    this.#checkLatest();
    this.#checkMaySign(this.#trust);
    return this.#sign(signAlone, signer, 1, true);
  }

  /** Is `sign` for a draft that goes to an inbox, where one from before the latest cut is answered with its outcome. */
  async signToSend(trust: Trust, signer: Signer): Promise<void> {
    this.#checkMaySign(trust);
    return this.#sign(signAlone, signer, 1, true);
  }

  /**
   * Sends or submits the draft, which keeps the maker of each signer's place so that the receipt names it. Only the ledger knows
   * whether that key has ended since. If it turns the draft down, the draft goes again without the makers.
   */
  async keepingMakers<T>(signers: readonly Signer[], send: (copy: Draft) => Promise<T>): Promise<T> {
    const less = this.clone();
    let hasMaker = false;
    for (const { name, publicKey } of signers) {
      const place = this.signers.indexOf(name);
      const [maker, next = create(SignatureSchema)] = colleagues(this.#signatures[place], publicKey);
      if (maker) [less.#signatures[place], hasMaker] = [next, true];
    }
    try {
      return await send(this.clone());
    } catch (error) {
      const denied = error instanceof CalltreeError && !error.outcome && ["unauthorized", "invalid"].includes(error.code);
      if (!denied || !hasMaker) throw error;
      return less.keepingMakers(signers, send);
    }
  }

  #checkLatest(): void {
    checkKnownCut(this.#trust, this);
    checkLatestCut(this.#trust, this);
  }

  #checkMaySign(trust: Trust): void {
    checkKnownCut(trust, this);
    checkBarred(trust, this);
    if (this.#call.version < limits.version) {
      const advice = `check the status of id ${this.id}, and unless it has an outcome, prepare the call again with the same id`;
      throw noVerdict(invalid(`the call is of format 1, which is no longer accepted: ${advice}`));
    }
  }

  /** Is `sign` for the copy of a draft that is being sent. */
  signBy(sign: Sign, signer: Signer, attempt = 1): Promise<void> {
    return this.#sign(sign, signer, attempt, true);
  }

  async #sign(sign: Sign, signer: Signer, attempt: number, pairs: boolean): Promise<void> {
    const place = this.signers.indexOf(signer.name);
    if (place < 0) throw noVerdict(invalid(`${quote(signer.name)} is not one of the call's signers, ${this.signers.join(", ")}`));
    if (this.#call.preparedMs > Date.now() + clockToleranceMs) {
      throw noVerdict(invalid("the call is dated in the future, so it binds no version of its contract"));
    }
    const { signature, path } = await sign(signer, signerDigest(this.#digest, place, attempt));
    this.#signatures[place] = beside(signature, this.#signatures[place], pairs);
    this.#paths.set(place, path);
  }

  clone(): Draft {
    const copy = new Draft(this.#trust, this.#call, this.#encoded, [...this.#signatures], this.openingKey);
    for (const [place, path] of this.#paths) copy.#paths.set(place, path);
    return copy;
  }

  toBytes(): Uint8Array {
    return this.#envelope(1, this.openingKey);
  }

  /** Returns what is sent for a draft that everyone has signed. */
  firstAttempt(): Uint8Array {
    return this.#envelope(1);
  }

  /** Returns a later attempt of a draft that everyone has signed. */
  async retry(attempt: number, submitter: Signer, sign = signAlone): Promise<Uint8Array> {
    const copy = this.clone();
    await copy.signBy(sign, submitter, attempt);
    return copy.#envelope(attempt);
  }

  #envelope(attempt: number, openingKey?: Uint8Array): Uint8Array {
    const signatures = this.#signatures;
    const each = signatures.map((_, place) => this.#paths.get(place) ?? new Uint8Array());
    const paths = each.some((path) => path.length > 0) ? each : [];
    return toBinary(SignedCallSchema, create(SignedCallSchema, { call: this.#encoded, attempt, signatures, paths, openingKey }));
  }

  #signed(place: number): boolean {
    return Boolean(this.#signatures[place]?.signature.length);
  }
}

/** Returns the signatures in a place that another key than one's own has made. The first is the maker's, which signed first. */
function colleagues(place: Signature | undefined, own: Uint8Array): Signature[] {
  return [place?.second, place].flatMap((s) =>
    s?.signature.length && !same(s.publicKey, own)
      ? [create(SignatureSchema, { publicKey: s.publicKey, signature: s.signature })]
      : [],
  );
}

/** Returns a fresh signature with what it keeps of the party's earlier ones. Unless it pairs, that is only a pair that it is in. */
function beside(fresh: Signature, earlier: Signature | undefined, pairs: boolean): Signature {
  if (!earlier) return fresh;
  const { second } = earlier;
  if (same(earlier.publicKey, fresh.publicKey)) return { ...fresh, second };
  const inPair = second && (!second.signature.length || same(second.publicKey, fresh.publicKey));
  const [maker] = colleagues(earlier, fresh.publicKey);
  if (!maker || !(pairs || inPair)) return fresh;
  return { ...fresh, second: create(CountersignatureSchema, { publicKey: maker.publicKey, signature: maker.signature }) };
}

function check({ method, args, signers, id, deadlineMs }: Call): void {
  if (!/^[\w-]{1,64}\/[\w-]{1,64}\.[\w-]{1,64}$/.test(method)) {
    throw invalid(`a method is written ledger/contract.method, not ${quote(method)}`);
  }
  if (args.length > limits.argsBytes)
    throw invalid(`the arguments have ${args.length} bytes, and the limit is ${limits.argsBytes}`);
  if (!(deadlineMs >= 0 && deadlineMs <= limits.deadlineMs)) {
    throw invalid(`the deadline is ${deadlineMs} ms, and must be from 0 to ${limits.deadlineMs}`);
  }
  if (signers.length === 0 || signers.length > limits.signers) {
    throw invalid(`the call has ${signers.length} signers, and must have 1 to ${limits.signers}`);
  }
  signers.forEach((signer, place) => {
    checkName("signer", signer);
    if (signers.indexOf(signer) < place) throw invalid(`signer ${signer} is named twice`);
  });
  checkId(id);
}
