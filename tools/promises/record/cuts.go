package record

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/wire"
)

// Lost reports whether a receipt is of a block that a later cut did not keep.
func (r *Record) Lost(receipt *wire.Receipt) bool {
	var header wire.Header
	err := proto.Unmarshal(receipt.GetCertificate().GetHeader(), &header)
	return err == nil && slices.ContainsFunc(r.Cuts, func(cut *wire.Header) bool {
		return cut.Ledger == header.Ledger && cut.Cut.Number > header.Cuts && cut.Height <= header.Height
	})
}

// Splits returns the ledgers whose history names a call as split, by the call's Name.
func Splits(history []Entry) map[string][]string {
	named := map[string][]string{}
	for _, entry := range history {
		if e := entry.Event; e.GetName() == "split" && e.Contract == "" && len(e.Signers) > 0 {
			name := e.Signers[0] + "/" + e.Id
			named[name] = append(named[name], entry.Receipt.GetLedger())
		}
	}
	return named
}
