version: v2
plugins:
  - local: [go, tool, -modfile=tools/protoc/go.mod, protoc-gen-go]
    out: .
    opt: module=harbourline.example/calltree
  - local: [go, tool, -modfile=tools/protoc/go.mod, protoc-gen-connect-go]
    out: .
    opt: module=harbourline.example/calltree
  # Whatever is hashed or signed is encoded by this code, which a new release of a library cannot change.
  - local: [go, tool, -modfile=tools/protoc/go.mod, protoc-gen-go-vtproto]
    out: .
    opt: [module=harbourline.example/calltree, features=marshal+size+unmarshal]
    strategy: all
    types: [calltree.v1, calltree.ledger.v1, calltree.node.v1, calltree.relay.v1, calltree.simplex.v1]
