package changelog

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"harbourline.example/calltree/internal/protocol/request"
)

// newReader joins the parts of the log among some leaves.
func newReader(leaves [][]byte) *reader {
	var parts [][]byte
	for _, leaf := range leaves {
		if request.IsChangeLog(leaf) {
			part, _ := protowire.ConsumeBytes(leaf[protowire.SizeTag(request.ChangeLogField):])
			parts = append(parts, part)
		}
	}
	log := slices.Concat(parts...)
	return &reader{log: log, text: string(log)}
}

// Written shows the key of each record that a block wrote, far more quickly than Read can.
func Written(leaves [][]byte, show func(key string)) error {
	r := newReader(leaves)
	for len(r.log) > 0 {
		switch r.number() {
		case dealTag:
			_, _, _, _, _, _ = r.run(), r.run(), r.number(), r.run(), r.number(), r.number()
			for signers := r.number(); signers > 0 && r.err == nil; signers-- {
				r.run()
			}
		case recordTag:
			show(r.record().Key)
		case postingTag:
			r.number()
		default:
			r.run()
		}
	}
	return r.err
}
