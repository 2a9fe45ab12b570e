export { type Call, type CallOptions, type CallRef, Client, type ClientOptions } from "./client.js";
export type { HistoryOptions, WaitOptions } from "./client.js";
export { Draft, type Terms } from "./draft.js";
export { CalltreeError, type Kind, ProofError } from "./errors.js";
export type { Json } from "./json.js";
export type { Outcome, Segment } from "./outcome.js";
export { createSigner, loadSigner, type Signer } from "./signer.js";
export type { ContractEvent, Statement } from "./statement.js";
export { Trust } from "./trust.js";
