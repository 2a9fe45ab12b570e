package changelog

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// A piece ends once it has so many changes or bytes. That bounds both a reply, and the rules that must be asked for it.
const (
	pieceChanges = 256
	pieceBytes   = 512 << 10
)

var errDamaged = errors.New("a block's change log is damaged")

// Block is a log, joined with its block's postings, events and outcomes. It points into their bytes, and may be shared.
type Block struct {
	Pieces  []*Piece
	Streams []*wire.StreamCount
}

// Piece is some or, usually, all of what one deal did. The last pieces of a block have no deal, and only Balances or Rights.
type Piece struct {
	// Deal has none of the changes.
	Deal *wire.DealPart
	// Parties see a timer's deal as signers would.
	Parties  []string
	Records  []Record
	Postings []*wire.BalanceChange
	// Events include the copies for parties.
	Events   []*wire.Leaf
	Balances []*Balance
	// Rights are the members whose rights the block has changed, or Everybody. Only its very last piece has any.
	Rights []string

	changes, bytes int
}

// Record is one write. A value is nil where there is no record.
type Record struct {
	Key      string
	Old, New []byte
	// OldLeftOut is set if there was a record, and the log had no room for it.
	OldLeftOut, LogHead bool
}

// Balance is what a whole block did to one.
type Balance struct {
	Key              string
	Opening, Closing uint64
	Opened           bool
}

type dealName struct{ root, submitter, id string }

// reader takes a log apart. After a failure it gives zeros.
type reader struct {
	log []byte
	// text is the whole log, from which strings are cut.
	text string
	err  error

	postings []*wire.Posting
	// deals has the pieces of each.
	deals    [][]*Piece
	byName   map[dealName]int
	balances []*Balance
	byKey    map[string]*Balance
	streams  []*wire.StreamCount
	rights   []string
}

// Read returns the changes of a block, given the leaves that history keeps of it.
func Read(leaves [][]byte) (*Block, error) {
	r, decoded := newReader(leaves), make([]wire.Leaf, len(leaves))
	r.byName, r.byKey = make(map[dealName]int, len(leaves)/2), make(map[string]*Balance, len(leaves)/2)
	for i := range decoded {
		if err := decoded[i].UnmarshalVTUnsafe(leaves[i]); err != nil {
			return nil, err
		}
		if posting := decoded[i].GetPosting(); posting != nil {
			r.postings = append(r.postings, posting)
		}
	}
	for len(r.log) > 0 {
		r.entry()
	}
	for i := range decoded {
		r.join(&decoded[i])
	}
	block := &Block{Pieces: slices.Concat(r.deals...), Streams: r.streams}
	for some := range slices.Chunk(r.balances, pieceChanges) {
		block.Pieces = append(block.Pieces, &Piece{Balances: some})
	}
	if r.rights != nil {
		block.Pieces = append(block.Pieces, &Piece{Rights: r.rights})
	}
	return block, r.err
}

func (r *reader) fail() { r.log, r.err = nil, errDamaged }

func (r *reader) number() uint64 {
	n, size := binary.Uvarint(r.log)
	if size <= 0 {
		r.fail()
		return 0
	}
	r.log = r.log[size:]
	return n
}

func (r *reader) run() []byte {
	run, size := protowire.ConsumeBytes(r.log)
	if size < 0 {
		r.fail()
		return nil
	}
	r.log = r.log[size:]
	if len(run) == 0 {
		return nil
	}
	return run
}

func (r *reader) name() string {
	size := len(r.run())
	end := len(r.text) - len(r.log)
	return r.text[end-size : end]
}

func (r *reader) entry() {
	switch tag, last := r.number(), len(r.deals)-1; {
	case tag == streamTag:
		count := new(wire.StreamCount)
		err := count.UnmarshalVTUnsafe(r.run())
		r.streams, r.err = append(r.streams, count), cmp.Or(r.err, err)
	case tag == rightsTag:
		r.rights = append(r.rights, r.name())
	case tag == dealTag:
		r.deal()
	case last < 0:
		r.fail()
	case tag == ledgerTag:
		deal := r.deals[last][0].Deal
		deal.Ledgers, deal.Local = append(deal.Ledgers, r.name()), false
	case tag == partyTag:
		r.deals[last][0].Parties = append(r.deals[last][0].Parties, r.name())
	case tag == recordTag:
		record := r.record()
		piece := r.room(last, len(record.Key)+len(record.Old)+len(record.New))
		piece.Records = append(piece.Records, record)
	case tag == openedTag:
		key := r.name()
		r.balance(key, 0).Opened = true
		r.post(last, &wire.BalanceChange{Key: key})
	case tag == postingTag:
		r.movement(last, r.number())
	default:
		r.fail()
	}
}

func (r *reader) record() Record {
	flags := r.number()
	return Record{Key: r.name(), Old: r.run(), New: r.run(), OldLeftOut: flags&oldLeftOut != 0, LogHead: flags&isLogHead != 0}
}

func (r *reader) deal() {
	deal := &wire.DealPart{Root: r.name(), Id: r.name(), Batch: r.number(), Args: r.run()}
	serial, startedMs := r.number(), r.number()
	for n := r.number(); n > 0 && r.err == nil; n-- {
		deal.Signers = append(deal.Signers, r.name())
	}
	r.begin(deal, serial, startedMs)
}

// reference names a deal to those who may not know whose it is. The serial is secret, so a guess at the id cannot be checked.
// The time comes first, so that an index of deals grows at its end.
func reference(deal *wire.DealPart, serial, startedMs uint64) []byte {
	const timeBytes, hashBytes = 6, 10
	named := binary.BigEndian.AppendUint64(append(make([]byte, 0, 256), "calltree deal"...), serial)
	digest := sha256.Sum256(appendRun(appendRun(appendRun(named, deal.Root), deal.Submitter), deal.Id))
	dated := binary.BigEndian.AppendUint64(make([]byte, 0, timeBytes+hashBytes), startedMs<<(64-8*timeBytes))
	return append(dated[:timeBytes], digest[:hashBytes]...)
}

func (r *reader) begin(deal *wire.DealPart, serial, startedMs uint64) (place int) {
	place = len(r.deals)
	deal.Index, deal.Submitter, deal.Local = uint32(place), submitterOf(deal.Signers), deal.Batch == 0
	deal.Reference = reference(deal, serial, startedMs)
	r.deals, r.byName[dealName{deal.Root, deal.Submitter, deal.Id}] = append(r.deals, []*Piece{{Deal: deal}}), place
	return place
}

func submitterOf(signers []string) string {
	if len(signers) == 0 {
		return ""
	}
	return signers[0]
}

// room returns the piece of a deal that is to have one more change.
func (r *reader) room(deal, bytes int) *Piece {
	piece := r.deals[deal][len(r.deals[deal])-1]
	if piece.changes >= pieceChanges || piece.bytes >= pieceBytes {
		piece = &Piece{Deal: piece.Deal, Parties: piece.Parties}
		r.deals[deal] = append(r.deals[deal], piece)
	}
	piece.changes, piece.bytes = piece.changes+1, piece.bytes+bytes
	return piece
}

func (r *reader) balance(key string, opening uint64) *Balance {
	balance := r.byKey[key]
	if balance == nil {
		balance = &Balance{Key: key, Opening: opening}
		r.balances, r.byKey[key] = append(r.balances, balance), balance
	}
	return balance
}

// movement uses up the next one of a posting.
func (r *reader) movement(deal int, place uint64) {
	if place >= uint64(len(r.postings)) || len(r.postings[place].Movements) == 0 {
		r.fail()
		return
	}
	posting := r.postings[place]
	balance, amount := r.balance(posting.Key, posting.Opening), posting.Movements[0].Amount
	posting.Opening, posting.Movements = posting.Opening+uint64(amount), posting.Movements[1:]
	balance.Closing = posting.Opening
	r.post(deal, &wire.BalanceChange{Key: posting.Key, Amount: amount, Balance: balance.Closing})
}

// post gives a deal one change for each balance, even if it has opened that too.
func (r *reader) post(deal int, change *wire.BalanceChange) {
	earlier := r.deals[deal][len(r.deals[deal])-1].Postings
	if last := len(earlier) - 1; last >= 0 && earlier[last].Key == change.Key {
		earlier[last] = change
		return
	}
	piece := r.room(deal, len(change.Key))
	piece.Postings = append(piece.Postings, change)
}

// join gives a deal its outcome or one of its events. An event such as a split comes with no commit, and stands alone.
func (r *reader) join(leaf *wire.Leaf) {
	if event := leaf.GetEvent(); event != nil && !request.IsJournal(event) {
		place, found := r.byName[dealName{event.Root, cmp.Or(request.HiddenSubmitter(event), submitterOf(event.Signers)), event.Id}]
		if !found {
			place = r.begin(&wire.DealPart{Root: event.Root, Id: event.Id, Signers: event.Signers}, 0, 0)
		}
		piece := r.room(place, len(event.Data))
		piece.Events = append(piece.Events, leaf)
	}
	if outcome := leaf.GetOutcome(); outcome.GetStatus() == wire.Status_STATUS_COMMITTED && !outcome.Repeated {
		root, _, _ := strings.Cut(outcome.Method, "/")
		if place, found := r.byName[dealName{root, submitterOf(outcome.Signers), outcome.Id}]; found {
			deal := r.deals[place][0].Deal
			deal.Method, deal.Result = outcome.Method, outcome.Result
		}
	}
}
