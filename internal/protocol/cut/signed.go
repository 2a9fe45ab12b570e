package cut

import (
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/rule"
)

// ToSign returns what calls name while an encoded header is their root's latest cut. It is nil for anything but a cut, and for
// one from before calls named them.
func ToSign(encoded []byte) []byte {
	if header, err := anchor.Decode(encoded); err != nil || header.Cut == nil || !rule.CutsSigned.In(header.Format()) {
		return nil
	}
	digest := certify.CutDigest(encoded)
	return digest[:]
}
