import { clone, create, toJsonString } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";
import type { Connection } from "./connection.js";
import { UnanchoredError } from "./anchor.js";
import { decode, decodeText } from "./format.js";
import { ExcerptSchema } from "./gen/calltree/v1/api_pb.js";
import { type Certificate, CertificateSchema, type Header, HeaderSchema } from "./gen/calltree/v1/block_pb.js";
import * as limits from "./limits.js";
import type { Trust } from "./trust.js";

/**
 * The latest certificate of a ledger. Every session shows it before it sends anything, so a ledger that has lost that block stops
 * instead of answering. Only sessions replace it, or else a block of a second history could, before it had been shown.
 */
export class Seen {
  #latest?: { header: Header; certificate: Certificate };

  constructor(
    readonly trust: Trust,
    readonly ledger: string,
  ) {}

  /** Takes a certificate that has been checked. */
  note(certificate: Certificate | undefined): void {
    if (!certificate) return;
    const [header, last] = [decode("header", HeaderSchema, certificate.header), this.#latest?.header];
    if (!last || header.cuts > last.cuts || (header.cuts === last.cuts && header.height > last.height)) {
      this.#latest = { header, certificate: clone(CertificateSchema, certificate) };
    }
  }

  /** Passes over a certificate that is false or lost. Validators would hang up on a client that showed a false one. */
  recall(text: string | undefined): void {
    let certificate: Certificate | undefined;
    try {
      if (text === undefined) return;
      certificate = decodeText("certificate", CertificateSchema, text);
      this.trust.openHeader(this.ledger, create(ExcerptSchema, { certificate }));
    } catch (error) {
      if (!(error instanceof UnanchoredError)) return;
    }
    this.note(certificate);
  }

  text(): string | undefined {
    return this.#latest && toJsonString(CertificateSchema, this.#latest.certificate);
  }

  /** A validator in an epoch that has ended can check nothing later, so it is also shown the handovers from there on. */
  async show({ service }: Connection, signal: AbortSignal): Promise<void> {
    const show = async (certificates: Certificate[]) => {
      const { epoch, contradiction } = await service.show({ certificates }, { signal });
      if (contradiction) throw new Error(`it says ${JSON.stringify(contradiction.slice(0, 400))}`);
      return epoch;
    };
    const latest = this.#latest?.certificate;
    if (!latest) return;
    try {
      const missed = this.trust.handoversFrom(this.ledger, await show([latest]));
      if (missed.length > 0) await show([...missed, latest].slice(0, limits.shownCertificates));
    } catch (error) {
      const ofEarlierRelease = error instanceof ConnectError && error.code === Code.Unimplemented;
      if (!ofEarlierRelease) throw error;
    }
  }
}
