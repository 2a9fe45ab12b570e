import type { LookupAddress } from "node:dns";
import { once } from "node:events";
import * as http2 from "node:http2";
import { isIP, type Socket } from "node:net";
import * as tls from "node:tls";
import { type Client, createClient } from "@connectrpc/connect";
import { validateReadWriteMaxBytes } from "@connectrpc/connect/protocol";
import { createTransport } from "@connectrpc/connect/protocol-connect";
import { createNodeHttpClient } from "@connectrpc/connect-node";
import { dial } from "./dial.js";
import { hex, same } from "./format.js";
import { ValidatorService } from "./gen/calltree/v1/api_pb.js";
import * as limits from "./limits.js";
import { addressesOf, split } from "./names.js";
import { screened } from "./screen.js";
import { wireKey } from "./signer.js";

/** So much may be on its way from a validator. Node's 64 KiB would let a distant one send under a megabyte a second. */
const windowBytes = 4 << 20;

/** Names what a connection is good for. A validator may keep its key, and move to another address. */
export const endpointOf = ({ nodeKey, apiAddress }: { nodeKey: Uint8Array; apiAddress: string }): string =>
  `${hex(nodeKey)} ${apiAddress}`;

/** One HTTP/2 connection to a validator. It never keeps the process alive. */
export class Connection {
  readonly service: Client<typeof ValidatorService>;
  /** There is one for each address that has been tried. */
  readonly #sockets: Socket[] = [];
  #closed = false;
  #stopLookUp?: () => void;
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
    return this.#sockets.reduce((bytes, { bytesRead }) => bytes + bytesRead, 0);
  }

  /** HTTP/2 is given the socket only once the key has been checked, so a stranger is sent nothing. */
  async #open(authority: string, address: string, nodeKey: Uint8Array | null): Promise<http2.ClientHttp2Session> {
    this.#checkOpen();
    const { host, port } = split(address);
    const family = isIP(host);
    this.lookingUp = family === 0;
    const addresses = family ? [{ address: host, family }] : await this.#lookUp(host);
    this.#checkOpen();
    const socket = await dial(addresses, port, (socket) => this.#sockets.push(socket));
    this.#checkOpen();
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
    const session = http2.connect(authority, { createConnection: () => secure, settings: { initialWindowSize: windowBytes } });
    session.once("connect", () => session.destroyed || session.setLocalWindowSize(windowBytes));
    return session.on("error", () => this.close());
  }

  /** Closing the connection ends the wait for a silent name server. */
  #lookUp(host: string): Promise<LookupAddress[]> {
    return new Promise<LookupAddress[]>((resolve, reject) => {
      this.#stopLookUp = () => resolve([]);
      addressesOf(host).then(resolve, reject);
    }).finally(() => (this.lookingUp = false));
  }

  #checkOpen(): void {
    if (this.#closed) throw new Error("the connection is closed");
  }

  close(): void {
    this.#closed = true;
    this.#stopLookUp?.();
    for (const socket of this.#sockets) socket.destroy();
  }
}
