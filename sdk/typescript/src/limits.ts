/** The version of every signed message. */
export const version = 2;

/** The latest format whose answers this SDK can read. */
export const format = 8;

export const fewestSeats = 4;
export const mostSeats = 31;

/** So many certificates are checked as one batch, during which the program waits. */
export const certificatesTogether = 64;

export const nonceBytes = 16;
export const signers = 16;
/** One signature covers at most so many calls. */
export const signedTogether = 64;
export const argsBytes = 64 << 10;
export const nameBytes = 64;
export const listPageKeys = 10_000;
export const keyBytes = 512;
export const signedBytes = 80 << 10;
export const deadlineMs = 10 * 60_000;
export const lifetimeMs = 7 * 24 * 3600_000;

export const requestItems = 4096;
/** It is small enough that a validator hears from the client often, even on a slow link. */
export const requestBytes = 32 << 10;
/** So many certificates may be shown in one request. */
export const shownCertificates = 32;
export const replyBytes = 8 << 20;
/** So many of the largest values fit in one answer. */
export const keysTogether = 60;
/** One member's unfinished calls to one ledger, and its unanswered queries. More wait unsent. */
export const openRequests = 2000;
export const queryItems = 1000;
