package judge

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cloudflare/circl/ecc/bls12381"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

const x, y, mark, east, west = "a/c/register/x", "a/c/register/y", "a/c/mark/1", "a/c/east", "a/c/west"

const seats, quorum, witnesses = 7, 5, 3

// world is a small correct run on one ledger, whose validators have been replaced once. Times are in seconds.
type world struct {
	record.Record
	t                                       *testing.T
	scheme                                  wire.Scheme
	sizes                                   [2]int // of the two epochs
	signers                                 [2]int
	first, second, third, refused, rejected *record.Call
	seen                                    map[*record.Call]map[string]record.Version
	events                                  []*wire.Event
	last                                    record.State
	salt                                    func(n int) []byte
	edit                                    func(*wire.Header)
}

func at(seconds float64) time.Time { return time.UnixMilli(1_800_000_000_000 + int64(seconds*1000)) }

func newWorld(t *testing.T, scheme wire.Scheme) *world {
	w := &world{t: t, scheme: scheme, seen: map[*record.Call]map[string]record.Version{}, edit: func(*wire.Header) {}}
	w.sizes, w.signers = [2]int{seats, seats}, [2]int{quorum, quorum}
	w.salt = func(n int) []byte { return hash("salt", []byte{byte(n)}) }
	w.Member, w.First = "alice", record.State{east: "100", west: "100"}
	access := func(mode record.Mode, key, label string) record.Access {
		return record.Access{Mode: mode, Key: key, Label: label}
	}

	w.first = w.commit("1", 0, access(record.Bump, x, "x1"), access(record.Get, x, "own"))
	w.saw(w.first, "own", 1, "x1")
	w.first.Plan.Moves, w.first.Plan.Writes = map[string]int64{east: -60, west: 60}, record.State{mark: "{}"}
	w.first.Plan.Events = map[string]string{`"1"`: "a"}
	w.events = []*wire.Event{{Signers: w.first.Signers, Id: "1", Name: record.EventName, Data: []byte(`"1"`)}}

	w.second = w.commit("2", 10, access(record.Get, y, "y2"), access(record.Bump, x, "x2"))
	w.saw(w.second, "x2", 1, "x1")
	w.third = w.commit("3", 20, access(record.Get, x, "x3"), access(record.Get, y, "y3"), access(record.Peek, x, "peek"))
	w.saw(w.third, "x3", 2, "x2")
	w.saw(w.third, "peek", 2, "x2")

	w.refused = w.failure("4", record.Refused, wire.Status_STATUS_REFUSED, "conflict")
	w.rejected = w.failure("5", record.Rejected, wire.Status_STATUS_REJECTED, "insufficient")
	w.rejected.Plan.Moves = map[string]int64{east: -41, west: 41}

	w.read(x, `{"n":1,"by":"x1"}`, 5)
	w.read(east, "40", 5)
	w.read(mark, "", 0.1)
	w.Listings = []record.Listing{{Asker: "alice", Prefix: "a/c/e", Values: record.State{east: "40"}, Sent: at(5), Done: at(6)}}
	debit := []record.Change{{Root: "a", Call: "alice/1", Amount: -60, Balance: 40}}
	w.Books = []*record.Book{{Key: east, Statements: []record.Statement{
		{Closing: 100, Sent: at(-2), Done: at(-1)},
		{Opening: 100, Closing: 40, Changes: debit, Sent: at(5), Done: at(6)},
		{Opening: 40, Closing: 40, Sent: at(7), Done: at(8)},
	}}}
	w.withdraw(w.first, wire.Status_STATUS_COMMITTED)
	w.Statuses = []record.Status{{Signed: true, Status: wire.Status_STATUS_COMMITTED}}
	w.Trials = []record.Trial{{Promise: record.Governed, Got: "stranger", Want: []string{"stranger"}}}
	w.overdue(witnesses, 9)
	w.isolate()
	w.forget()
	w.last = record.State{east: "40", west: "160", mark: "{}", "a/c/mark/2": "{}", x: `{"by":"x2","n":2}`}
	return w
}

func (w *world) commit(id string, sent float64, accesses ...record.Access) *record.Call {
	call := &record.Call{ID: id, Method: "a/c.m", Signers: []string{"alice"}, Args: "{}", Deadline: time.Second}
	call.Plan.Accesses, w.seen[call] = accesses, map[string]record.Version{}
	for _, access := range accesses {
		w.saw(call, access.Label, 0, "")
	}
	call.Sends = []*record.Send{{
		Sent: at(sent), Saved: at(sent + 1), Applied: at(sent + 2), Verdict: record.Accepted,
		Outcome: &wire.Outcome{
			Status: wire.Status_STATUS_COMMITTED, Attempt: 1, StartedMs: at(sent + 0.1).UnixMilli(), DecidedMs: at(sent + 0.9).UnixMilli(),
		},
	}}
	w.Calls = append(w.Calls, call)
	return call
}

func (w *world) failure(id string, verdict record.Verdict, status wire.Status, code string) *record.Call {
	call := w.commit(id, 30)
	call.Sends[0].Verdict, call.Sends[0].Code, call.Sends[0].Outcome.Status = verdict, code, status
	return call
}

func (w *world) resend(call *record.Call, verdict record.Verdict, status wire.Status, attempt uint32) {
	call.Sends = append(call.Sends, &record.Send{
		Sent: at(40), Saved: at(41), Verdict: verdict, Outcome: &wire.Outcome{Status: status, Attempt: attempt},
	})
}

func (w *world) saw(call *record.Call, label string, n int64, by string) {
	w.seen[call][label] = record.Version{N: n, By: by}
}

func (w *world) read(key, value string, sent float64) {
	w.Reads = append(w.Reads, &record.Read{Key: key, Value: value, Sent: at(sent), Done: at(sent + 0.1)})
}

func (w *world) withdraw(call *record.Call, stands wire.Status) {
	call.Withdrawal = &record.Send{Sent: at(0.5), Saved: at(1), Outcome: &wire.Outcome{Status: stands}}
}

func (w *world) relay(call *record.Call, verdict record.Verdict) {
	call.Sends = append(call.Sends, &record.Send{Sent: at(40), Saved: at(41), Relay: "gateway", Verdict: verdict})
}

func (w *world) statement(n int) *record.Statement { return &w.Books[0].Statements[n] }

// overdue has some validators report a hold from before the run. Only the first two commits can be round trips.
func (w *world) overdue(validators int, seen float64) {
	for n := range validators {
		hold := record.Overdue{Ledger: "a", Root: "a", Validator: strconv.Itoa(n), At: at(seen), Age: time.Minute, Seats: seats}
		w.Overdue = append(w.Overdue, hold)
	}
	w.second.Plan.Writes = record.State{"a/c/mark/2": "{}"}
}

// isolate records that another ledger was missing from before the first commit until the refusal had named it.
func (w *world) isolate() {
	w.Faults = []record.Fault{{Command: "isolate b", Done: at(-5)}, {Command: "heal", Began: at(4)}}
	send := w.refused.Sends[0]
	send.Sent, send.Saved, send.Code, send.Outcome.Fault = at(-4), at(-3), "unavailable", &wire.Fault{Ledger: "b"}
}

// forget has the first call sent again, and answered with "too old to tell".
func (w *world) forget() {
	w.first.Expires = at(5)
	w.resend(w.first, record.Unknown, wire.Status_STATUS_TOO_OLD, 1)
}

func (w *world) receipt() *wire.Receipt { return w.first.Sends[0].Receipt }

// sealed certifies each outcome and event in a block of its own, and completes the record.
func (w *world) sealed() *record.Record {
	w.Genesis = w.encode(&wire.Genesis{Ledgers: []*wire.LedgerGenesis{{Validators: w.set(0)}}})
	consortium := sha256.Sum256(w.Genesis)
	end := &wire.Header{Version: format, Consortium: consortium[:], Ledger: "a", Next: w.set(1)}
	handover := w.sign(w.encode(end), 0, w.signers[0])
	list := func(leaf *wire.Leaf) *wire.Receipt {
		salt := w.salt(len(w.History))
		proof := &wire.Proof{Leaf: w.encode(leaf), Salt: salt, Index: 1, Path: make([]byte, sha256.Size)}
		node := sha256.Sum256(slices.Concat([]byte{0, byte(len(salt))}, salt, proof.Leaf))
		root := sha256.Sum256(slices.Concat([]byte{1}, proof.Path, node[:]))
		header := &wire.Header{
			Version: format, Consortium: consortium[:], Ledger: "a", Epoch: 1, Height: uint64(len(w.History) + 1), LeafRoot: root[:],
		}
		w.edit(header)
		receipt := &wire.Receipt{
			Ledger: "a", Handovers: []*wire.Certificate{handover}, Certificate: w.sign(w.encode(header), 1, w.signers[1]), Proof: proof,
		}
		w.History = append(w.History, record.Entry{Outcome: leaf.GetOutcome(), Event: leaf.GetEvent(), Receipt: receipt})
		return receipt
	}
	for _, call := range w.Calls {
		for _, send := range call.Sends {
			if outcome := send.Outcome; outcome != nil {
				outcome.Id, outcome.Method, outcome.Signers, outcome.Intent = call.ID, call.Method, call.Signers, intent(call)
				outcome.Result, _ = json.Marshal(w.seen[call])
				send.Receipt = list(&wire.Leaf{Statement: &wire.Leaf_Outcome{Outcome: outcome}})
			}
		}
	}
	for _, event := range w.events {
		list(&wire.Leaf{Statement: &wire.Leaf_Event{Event: event}})
	}
	w.MemberHistory, w.MemberFollowed, w.Followed, w.Served = w.History, w.History, slices.Clone(w.History), w.History
	w.Last = slices.Repeat([]record.State{w.last}, w.sizes[1])
	return &w.Record
}

func (w *world) encode(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		w.t.Fatal(err)
	}
	return encoded
}

func secrets(epoch, seat int) (ed25519.PrivateKey, *bls12381.Scalar) {
	seed, scalar := hash("secret", []byte{byte(epoch), byte(seat)}), new(bls12381.Scalar)
	scalar.SetBytes(seed)
	return ed25519.NewKeyFromSeed(seed), scalar
}

func (w *world) set(epoch int) *wire.ValidatorSet {
	set := &wire.ValidatorSet{Ledger: "a", Epoch: uint64(epoch), Scheme: w.scheme}
	for seat := range w.sizes[epoch] {
		node, scalar := secrets(epoch, seat)
		validator := &wire.Validator{NodeKey: node.Public().(ed25519.PublicKey)}
		if w.scheme == wire.Scheme_SCHEME_BLS {
			var key bls12381.G2
			key.ScalarMult(scalar, bls12381.G2Generator())
			validator.BlsKey = key.BytesCompressed()
		}
		set.Validators = append(set.Validators, validator)
	}
	return set
}

// sign has the first few of an epoch's validators sign a header.
func (w *world) sign(header []byte, epoch, signers int) *wire.Certificate {
	certificate, digest := &wire.Certificate{Header: header, Signers: 1<<signers - 1}, hash("calltree/v1/header", header)
	var sum bls12381.Scalar
	for seat := range signers {
		node, scalar := secrets(epoch, seat)
		certificate.Signature = append(certificate.Signature, ed25519.Sign(node, digest)...)
		sum.Add(&sum, scalar)
	}
	if w.scheme == wire.Scheme_SCHEME_BLS {
		var point bls12381.G1
		point.Hash(digest, []byte(blsSuite))
		point.ScalarMult(&sum, &point)
		certificate.Signature = point.BytesCompressed()
	}
	return certificate
}

// The world's times are fixed, so the origin must not move with the date.
func init() { origin = at(-1e6) }
