import { clone, create, toJsonString } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";
import type { Connection } from "./connection.js";
import { UnanchoredError } from "./anchor.js";
import { digest } from "./digest.js";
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

  /** Its height, or zero if it is from before the latest cut, which takes heights back. */
  get height(): bigint {
    const header = this.#latest?.header;
    return header?.cuts === (this.trust.latestCut(this.ledger)?.number ?? 0) ? header.height : 0n;
  }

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

  /**
   * Has a validator compare that and the known handovers with its own blocks. One in an epoch that has ended can check nothing
   * later, so it is also shown the handovers from there on. So is one that has ended an epoch otherwise.
   */
  async show({ service }: Connection, signal: AbortSignal): Promise<void> {
    const { trust, ledger } = this;
    const show = async (certificates: Certificate[], more = {}) => {
      const reply = await service.show({ certificates, ...more }, { signal });
      if (reply.contradiction) throw new Error(`it says ${JSON.stringify(reply.contradiction.slice(0, 400))}`);
      return reply;
    };
    const latest = this.#latest ? [this.#latest.certificate] : [];
    const marks = trust.handoversFrom(ledger, 0n).slice(-limits.shownCertificates).map(markOf);
    if (latest.length + marks.length === 0) return;
    try {
      const handovers = { firstEpoch: trust.validators(ledger).epoch - BigInt(marks.length), marks };
      const { epoch, partedAt } = await show(latest, { handovers, cuts: trust.latestCut(ledger)?.number });
      const missed = trust.handoversFrom(ledger, partedAt ?? epoch);
      const showMissed = async () => missed.length > 0 && show([...missed, ...latest].slice(0, limits.shownCertificates));
      if (partedAt !== undefined) {
        await showMissed().catch(() => undefined); // It is of no use, even if it runs on.
        throw new Error(`its epoch ${partedAt} has ended by another handover than the one shown`);
      }
      await showMissed();
    } catch (error) {
      const ofEarlierRelease = error instanceof ConnectError && error.code === Code.Unimplemented;
      if (!ofEarlierRelease) throw error;
    }
  }
}

const markOf = (handover: Certificate) => Buffer.from(digest("header", handover.header)).readBigUInt64BE();
