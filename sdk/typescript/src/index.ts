export { UnanchoredError } from "./anchor.js";
export type { CallId } from "./barred.js";
export type { Bound, Change, Sheet } from "./books.js";
export type { ChangedBlock, Deal } from "./changed.js";
export type { ChangeOptions } from "./changes.js";
export { type Call, type CallOptions, type CallRef, Client, type ClientOptions } from "./client.js";
export type { EveryLedgerOptions, HistoryOptions, ListOptions, StatementOptions, WaitOptions } from "./client.js";
export { LostCursorError, type Moment } from "./cursor.js";
export { BeyondCutError, type Cut, UnacceptedError } from "./cut.js";
export type { Delegate, ListedDelegate } from "./delegate.js";
export type { Description } from "./description.js";
export { Draft, type Terms } from "./draft.js";
export { ProofError } from "./errors.js";
export type { SharedDraft } from "./inbox.js";
export type { Page } from "./listing.js";
export type { Timer, TimerFault, TimerPage } from "./timers.js";
export type { Value } from "./query.js";
export {
  CalltreeError,
  type ContractEvent,
  type Json,
  type Kind,
  type Order,
  type Outcome,
  type Segment,
  type Statement,
} from "./results.js";
export { createSigner, loadSigner, type Signer } from "./signer.js";
export { Trust } from "./trust.js";
