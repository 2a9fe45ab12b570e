import type { DescMessage } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";
import {
  encodeEnvelope,
  readAllBytes,
  transformSplitEnvelope,
  type UniversalClientFn,
  type UniversalClientResponse,
} from "@connectrpc/connect/protocol";
import { describe } from "./errors.js";
import { ValidatorService } from "./gen/calltree/v1/api_pb.js";
import * as limits from "./limits.js";
import { scan } from "./scan.js";

/** An error, or the end of a stream, is JSON, which is bounded by its size alone. */
const errorBytes = 64 << 10;

/** Makes an HTTP client refuse, before it is decoded, any reply that would take many times its size in memory. */
export function screened(send: UniversalClientFn): UniversalClientFn {
  return async (request) => {
    const method = ValidatorService.methods.find(({ name }) => request.url.endsWith(`/${name}`));
    if (!method) throw new Error(`${request.url} is not a validator's method`);
    const response = await send(request);
    const screen = method.methodKind === "unary" ? screenReply : screenStream;
    return { ...response, body: screen(method.output, response) };
  };
}

async function* screenReply(schema: DescMessage, { status, body }: UniversalClientResponse): AsyncIterable<Uint8Array> {
  const reply = await readAllBytes(body, limits.replyBytes);
  check(status === 200 ? schema : undefined, reply);
  yield reply;
}

async function* screenStream(schema: DescMessage, { body }: UniversalClientResponse): AsyncIterable<Uint8Array> {
  for await (const { flags, data } of transformSplitEnvelope(limits.replyBytes)(body)) {
    check(flags === 0 ? schema : undefined, data);
    yield encodeEnvelope(flags, data);
  }
}

function check(schema: DescMessage | undefined, reply: Uint8Array): void {
  try {
    if (schema) scan(schema, reply, false);
    else if (reply.length > errorBytes) throw new Error(`it is an error of ${reply.length} bytes`);
  } catch (cause) {
    throw new ConnectError(`the reply is malformed: ${describe(cause)}`, Code.Internal);
  }
}
