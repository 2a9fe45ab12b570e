version: v2
plugins:
  - local: [go, tool, -modfile=tools/protoc/go.mod, protoc-gen-go]
    out: .
    opt: module=harbourline.example/calltree
  - local: [go, tool, -modfile=tools/protoc/go.mod, protoc-gen-connect-go]
    out: .
    opt: module=harbourline.example/calltree
