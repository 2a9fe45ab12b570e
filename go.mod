module harbourline.example/calltree

go 1.26.8

require google.golang.org/protobuf v1.36.12

require golang.org/x/net v0.65.0
