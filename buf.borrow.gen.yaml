# Batches, signed calls and leaves are also decoded without copies, which saves a fiftieth of a validator's CPU time. The code for that
# is large, so it is generated only for their files, over what buf.gen.yaml has made.
version: v2
inputs:
  - directory: proto
    paths: [proto/calltree/v1, proto/calltree/ledger/v1/batch.proto]
    exclude_paths:
      - proto/calltree/v1/api.proto
      - proto/calltree/v1/fate.proto
      - proto/calltree/v1/inspect.proto
      - proto/calltree/v1/receipt.proto
plugins:
  - local: [go, tool, -modfile=tools/protoc/go.mod, protoc-gen-go-vtproto]
    out: .
    opt:
      - module=harbourline.example/calltree
      - features=marshal+size+unmarshal+unmarshal_unsafe+pool
      # This makes a call's decoder use the room that its lists already have.
      - pool=harbourline.example/calltree/internal/ledger/ledgerpb.Call
    strategy: all
