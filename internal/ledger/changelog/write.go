// Package changelog is the record of what a block's deals did. The ledger writes it as it commits, and certifies it in leaves
// that only validators read. They work out each member's share of it when they are asked. journal/changes.md has the reasons.
//
// Every deal passes through here on the ledger's own thread, so a log is only appended bytes: a tag, and then numbers and runs
// of bytes with their lengths. What other leaves have is not repeated.
package changelog

import (
	"encoding/binary"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/reuse"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// The tags, and what follows each. Those between a deal and the next belong to it.
const (
	dealTag    = 'd' // root, id, batch, arguments, serial, start, the number of signers, and each of those
	ledgerTag  = 'l' // another ledger that took part
	partyTag   = 'm' // a member who sees a timer's deal as a signer would
	recordTag  = 'r' // flags, key, old JSON, new JSON
	openedTag  = 'o' // the key of a new balance
	postingTag = 'p' // the place of a posting among the block's, whose next movement this is
	streamTag  = 's' // an encoded wire.StreamCount
	rightsTag  = 'g' // a member whose rights the block has changed, or Everybody
)

// A record's flags.
const (
	isLogHead = 1 << iota
	oldLeftOut
)

// leafBytes is where a log is cut into leaves, so that history can be copied in slices.
const leafBytes = 64 << 10

// Writer gathers the log of one block at a time.
type Writer struct {
	log []byte
	// replaced is the size of the old values so far. A deal pays for those only as it commits, so they need a limit of their own.
	replaced int
}

func appendRun[T string | []byte](log []byte, run T) []byte {
	return append(binary.AppendUvarint(log, uint64(len(run))), run...)
}

// Deal begins a committed deal. Only its root has arguments, and only another ledger has the batch that brought the commit.
func (w *Writer) Deal(t *ledgerpb.Tree, args []byte, batch uint64) {
	log := appendRun(appendRun(append(w.log, dealTag), t.Root), t.Id)
	log = appendRun(binary.AppendUvarint(log, batch), args)
	for _, number := range [...]uint64{t.Serial, uint64(t.StartedMs), uint64(len(t.Signers))} {
		log = binary.AppendUvarint(log, number)
	}
	for _, signer := range t.Signers {
		log = appendRun(log, signer)
	}
	for _, party := range t.Firing.GetParties() {
		log = appendRun(append(log, partyTag), party)
	}
	w.log = log
}

// Ledger names another ledger that took part in the deal.
func (w *Writer) Ledger(name string) { w.log = appendRun(append(w.log, ledgerTag), name) }

// Write notes that the deal has written or deleted a record, or has opened a balance. The ledger's own keys are left out.
func (w *Writer) Write(key string, before, after hold.Value, logHead bool) {
	if strings.HasPrefix(key, "#") {
		return
	}
	if old, next := recordOf(before), recordOf(after); old != nil || next != nil {
		var flags byte
		if logHead {
			flags = isLogHead
		}
		w.replaced += len(old)
		if old != nil && w.Full() {
			old, flags = nil, flags|oldLeftOut
		}
		w.log = appendRun(appendRun(appendRun(append(w.log, recordTag, flags), key), old), next)
	}
	if after.IsBalance() && !before.IsBalance() {
		w.log = appendRun(append(w.log, openedTag), key)
	}
}

// Full reports whether the block's log takes no more old values.
func (w *Writer) Full() bool { return w.replaced > limits.ReplacedBytes }

func recordOf(value hold.Value) []byte {
	if !value.IsRecord() {
		return nil
	}
	return value.JSON()
}

// Post notes that the deal has added a movement to one of the block's postings.
func (w *Writer) Post(posting int) {
	w.log = binary.AppendUvarint(append(w.log, postingTag), uint64(posting))
}

// Everybody stands for a member's name where a contract has changed.
const Everybody = ""

// Rights notes that the block has changed what a member may read.
func (w *Writer) Rights(member string) { w.log = appendRun(append(w.log, rightsTag), member) }

// Stream notes how far the streams with a peer have come. It follows the block's deals.
func (w *Writer) Stream(count *wire.StreamCount) {
	encoded, _ := count.MarshalVT() // It has no field that can fail.
	w.log = appendRun(append(w.log, streamTag), encoded)
}

// Close ends the block, and returns its log as encoded leaves.
func (w *Writer) Close() (leaves [][]byte) {
	for part := range slices.Chunk(w.log, leafBytes) {
		leaf := make([]byte, 0, protowire.SizeTag(request.ChangeLogField)+protowire.SizeBytes(len(part)))
		leaves = append(leaves, protowire.AppendBytes(protowire.AppendTag(leaf, request.ChangeLogField, protowire.BytesType), part))
	}
	w.log, w.replaced = reuse.Emptied(w.log), 0
	return leaves
}
