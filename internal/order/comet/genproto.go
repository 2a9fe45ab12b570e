//go:build required

package comet

// Old releases of this module also hold googleapis/rpc, which gRPC now takes from a module of its own. CometBFT's
// dependencies ask for them, which makes that import ambiguous in a workspace. This file is never built. It only keeps
// a later release in go.mod.
import _ "google.golang.org/genproto/protobuf/field_mask"
