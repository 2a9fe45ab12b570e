import { once } from "node:events";
import * as http2 from "node:http2";
import { isIP, Socket } from "node:net";
import * as tls from "node:tls";
import { type Client, createClient } from "@connectrpc/connect";
import { validateReadWriteMaxBytes } from "@connectrpc/connect/protocol";
import { createTransport } from "@connectrpc/connect/protocol-connect";
import { createNodeHttpClient } from "@connectrpc/connect-node";
import { hex, same } from "./format.js";
import { ValidatorService } from "./gen/calltree/v1/api_pb.js";
import * as limits from "./limits.js";
import { lookup, split } from "./names.js";
import { screened } from "./screen.js";
import { wireKey } from "./signer.js";

/** Names what a connection is good for. A validator may keep its key, and move to another address. */
export const endpointOf = ({ nodeKey, apiAddress }: { nodeKey: Uint8Array; apiAddress: string }): string =>
  `${hex(nodeKey)} ${apiAddress}`;

/** One HTTP/2 connection to a validator. It never keeps the process alive. */
export class Connection {
  readonly service: Client<typeof ValidatorService>;
  readonly #socket = new Socket().unref();
  /** Until this is set, no request has left. */
  established = false;
  /** While this is set, it is the name server that is silent. */
  lookingUp = false;

  /** @param nodeKey The key that the server must hold, or null for answers that are public and prove themselves. */
  constructor(address: string, nodeKey: Uint8Array | null) {
    let session: Promise<http2.ClientHttp2Session> | undefined;
    const authority = "https://calltree";
    const sessions = {
      authority,
      request: async (method: string, path: string, headers: http2.OutgoingHttpHeaders) =>
        (await (session ??= this.#open(authority, address, nodeKey))).request({ ...headers, ":method": method, ":path": path }),
      notifyResponseByteRead: () => undefined,
    };
    const send = createNodeHttpClient({ httpVersion: "2", sessionProvider: () => sessions });
    const transport = createTransport({
      baseUrl: authority,
      httpClient: screened(send),
      useBinaryFormat: true,
      binaryOptions: { readUnknownFields: false },
      interceptors: [],
      acceptCompression: [],
      sendCompression: null,
      ...validateReadWriteMaxBytes(limits.replyBytes, undefined, undefined),
    });
    this.service = createClient(ValidatorService, transport);
  }

  /** Counts the bytes that have arrived, even of a TLS record that is not yet whole. */
  get received(): number {
    return this.#socket.bytesRead;
  }

  /** HTTP/2 is given the socket only once the key has been checked, so a stranger is sent nothing. */
  async #open(authority: string, address: string, nodeKey: Uint8Array | null): Promise<http2.ClientHttp2Session> {
    if (this.#socket.destroyed) throw new Error("the connection is closed");
    const { host, port } = split(address);
    this.lookingUp = !isIP(host);
    this.#socket.once("lookup", () => (this.lookingUp = false));
    const socket = this.#socket.connect({ host, port, lookup, autoSelectFamily: true, noDelay: true });
    // The pinned key takes the place of a chain and a host name.
    const secure = tls.connect({ socket, minVersion: "TLSv1.3", ALPNProtocols: ["h2"], rejectUnauthorized: false });
    secure.on("error", () => this.close());
    await once(secure, "secureConnect");
    const shown = secure.getPeerX509Certificate()?.publicKey;
    if (nodeKey && !(shown?.asymmetricKeyType === "ed25519" && same(wireKey(shown), nodeKey))) {
      this.close();
      throw new Error(`the server does not hold node key ${hex(nodeKey)}`);
    }
    this.established = true;
    return http2.connect(authority, { createConnection: () => secure }).on("error", () => this.close());
  }

  close(): void {
    this.#socket.destroy();
  }
}
