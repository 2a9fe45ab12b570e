version: v2
plugins:
  - local: sdk/typescript/node_modules/.bin/protoc-gen-es
    out: sdk/typescript/src/gen
    opt: [target=ts, import_extension=js]
inputs:
  - directory: proto
    paths: [proto/calltree/v1]
