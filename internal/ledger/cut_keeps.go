package ledger

import (
	"bytes"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/wire"
)

// digestAfterCut is the running digest of a cut's block, given that of the last block that it keeps.
func digestAfterCut(kept []byte) identity.Digest { return identity.Hash("calltree cut", kept) }

// CutKeeps reports whether the last block that a cut keeps is the one with a running digest.
func CutKeeps(cut *wire.Header, digest []byte) bool {
	after := digestAfterCut(digest)
	return bytes.HasPrefix(cut.GetStateDigest(), after[:])
}
