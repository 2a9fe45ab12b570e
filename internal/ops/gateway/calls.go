package gateway

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/jsonl"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

var deliveryParameters = []string{"until", "patience_ms", "receipt"}

// terms are what the signers of a call agree on.
type terms struct {
	ID              string         `json:"id"`
	Method          string         `json:"method"`
	Args            jsontext.Value `json:"args"`
	DeadlineMs      uint32         `json:"deadline_ms"`
	ContractVersion uint32         `json:"contract_version"`
}

func (t terms) call(r *request) client.Call {
	args, err := jsonl.Normalize(t.Args)
	if err != nil {
		r.fail("the arguments: %v", err)
	}
	return client.Call{
		ID: t.ID, Method: t.Method, Args: args, Deadline: time.Duration(t.DeadlineMs) * time.Millisecond,
		ContractVersion: t.ContractVersion,
	}
}

// outcome is what became of a call, with the proof if that was asked for.
type outcome struct {
	view.Outcome
	Receipt json.RawMessage `json:"receipt,omitempty"`
}

func withReceipt(shown view.Outcome, certified *client.Outcome, wanted bool) outcome {
	o := outcome{Outcome: shown}
	if wanted && certified != nil {
		o.Receipt, _ = receipt.Marshal(certified.Statement.Receipt()) // It was decoded from the same messages.
	}
	return o
}

func (g *gateway) call(r *request) (any, error) {
	var t terms
	r.decode(&t)
	if t.ID == "" {
		r.fail("the call has no id, so sending it again could pay twice: give it one of your own")
	}
	return g.deliver(r, t.call(r))
}

func (g *gateway) dryRun(r *request) (any, error) {
	var t terms
	r.decode(&t)
	call := t.call(r)
	call.DryRun = true
	return g.deliver(r, call)
}

// deliver signs a call if the member is one of its parties, and follows it.
func (g *gateway) deliver(r *request, call client.Call) (any, error) {
	call.Patience = cmp.Or(r.duration("patience_ms", client.DefaultPatience, 0), client.OneAttempt)
	booked := strings.EqualFold(r.query.Get("until"), "booked")
	saved, wantsReceipt := !booked && r.is("until", "applied", "saved"), r.flag("receipt")
	if r.err != nil {
		return nil, r.err
	}
	if call.Draft == nil || slices.Contains(call.Draft.Call().Signers, r.signer.Name) {
		call.Signers = []client.Signer{r.signer}
	}
	shown, certified, err := view.Follow(r.ctx, g.Client, call, !saved)
	if booked && err == nil {
		err = shown.AwaitBooking(r.ctx, g.Client, r.signer)
	}
	shown.ID = cmp.Or(shown.ID, call.ID)
	return withReceipt(shown, certified, wantsReceipt), err
}

func (g *gateway) status(r *request) (any, error) {
	ledger, id, wantsReceipt := r.required("ledger"), r.required("id"), r.flag("receipt")
	if r.err != nil {
		return nil, r.err
	}
	known, err := g.Client.Status(r.ctx, r.signer, ledger, cmp.Or(r.query.Get("submitter"), r.signer.Name), id)
	if err != nil {
		return nil, err
	}
	shown := view.OfOutcome(id, known, known.Err())
	if shown.Outcome == view.Split {
		err = known.Err()
	}
	return withReceipt(shown, known, wantsReceipt), err
}

func (g *gateway) prepare(r *request) (any, error) {
	var asked struct {
		terms      `json:",inline"`
		Signers    []string `json:"signers"`
		DryRun     bool     `json:"dry_run"`
		ValidForMs uint32   `json:"valid_for_ms"`
	}
	r.decode(&asked)
	call := asked.call(r)
	if r.err != nil {
		return nil, r.err
	}
	for _, name := range asked.Signers {
		call.Signers = append(call.Signers, client.Signer{Name: name})
	}
	lifetime := cmp.Or(time.Duration(asked.ValidForMs)*time.Millisecond, client.DraftLifetime)
	call.DryRun, call.Expires = asked.DryRun, time.Now().Add(lifetime)
	if call.ContractVersion == 0 {
		call.ContractVersion = view.ActiveVersion(r.ctx, g.Client, call.Method, r.signer)
	}
	d, err := g.Client.Prepare(call)
	if err != nil {
		return nil, invalid("%v", err)
	}
	if ledger, _, _ := strings.Cut(call.Method, "/"); g.Client.Trust().Validators(ledger) == nil {
		return nil, invalid("there is no ledger %s", ledger)
	}
	if !view.Readable(d.Call().Args) {
		return nil, errUnreadable
	}
	return view.OfDraft(d)
}

// draftFile is a request's draft, in the bytes of the command line's file.
type draftFile struct {
	Draft []byte `json:"draft"`
}

func (g *gateway) parseDraft(r *request, file draftFile) (*client.Draft, error) {
	if r.err != nil {
		return nil, r.err
	}
	d, err := client.ParseDraft(g.Client.Trust().Consortium(), file.Draft)
	if err != nil {
		return nil, invalid("the draft: %v", err)
	}
	return d, nil
}

var errUnreadable = invalid("the draft: its arguments are not JSON, give a name twice, nest too deeply or have too long a number")

// readDraft refuses arguments that are not shown, since a program would then sign what it may not have approved.
func (g *gateway) readDraft(r *request) (*client.Draft, error) {
	var file draftFile
	r.decode(&file)
	d, err := g.parseDraft(r, file)
	if err == nil && !view.Readable(d.Call().Args) {
		return nil, errUnreadable
	}
	return d, err
}

func (g *gateway) show(r *request) (any, error) {
	d, err := g.readDraft(r)
	if err != nil {
		return nil, err
	}
	return view.OfDraft(d)
}

func (g *gateway) sign(r *request) (any, error) {
	sign := g.Client.Sign
	if r.flag("second") {
		sign = g.Client.Countersign
	}
	d, err := g.readDraft(r)
	if err != nil {
		return nil, err
	}
	if err := sign(r.signer, d); err != nil {
		return nil, invalid("%v", err)
	}
	return view.OfDraft(d)
}

func (g *gateway) submit(r *request) (any, error) {
	d, err := g.readDraft(r)
	if err != nil {
		return nil, err
	}
	return g.deliver(r, client.Call{Draft: d})
}

type entries struct {
	Entries []view.Entry `json:"entries"`
}

func (g *gateway) verify(r *request) (any, error) {
	var text jsontext.Value
	r.decode(&text)
	if r.err != nil {
		return nil, r.err
	}
	shown, err := g.openReceipt(r, text)
	if err != nil {
		return nil, err
	}
	for _, entry := range shown {
		err = cmp.Or(err, entry.Split())
	}
	return entries{shown}, err
}

// verifyDraft answers as a call does, if the receipt is of the draft's very call.
func (g *gateway) verifyDraft(r *request) (any, error) {
	var given struct {
		draftFile `json:",inline"`
		Receipt   jsontext.Value `json:"receipt"`
	}
	r.decode(&given)
	d, err := g.parseDraft(r, given.draftFile)
	if err != nil {
		return nil, err
	}
	if d.Call().DryRun {
		return nil, invalid("%v", view.ErrDryRun)
	}
	shown, err := g.openReceipt(r, given.Receipt)
	if err != nil {
		return nil, err
	}
	mismatch := errors.New("it is of an event")
	for _, entry := range shown {
		if entry.Call == nil {
			continue
		}
		mismatch = d.Match(entry.Call.Certified)
		if mismatch == nil {
			return entry.Call, entry.Call.Certified.Err()
		}
	}
	return nil, invalid("the receipt is genuine, but is not of that call: %v", mismatch)
}

func (g *gateway) openReceipt(r *request, text []byte) ([]view.Entry, error) {
	given, err := receipt.Unmarshal(text)
	if err != nil {
		return nil, invalid("%v", err)
	}
	statement, err := g.Client.Trust().Verify(given)
	if err == nil || errors.Is(err, receipt.ErrUnanchored) {
		if err := g.lookForCut(r.ctx, given.Ledger); err != nil {
			return nil, err
		}
		statement, err = g.Client.Trust().Verify(given)
	}
	if errors.Is(err, receipt.ErrUnanchored) {
		if err := g.Client.Renew(r.ctx, given); err != nil {
			return nil, err
		}
		statement, err = g.Client.Trust().Verify(given)
	}
	if err != nil {
		return nil, unproved(given.Ledger, err)
	}
	shown := view.OfStatement(statement)
	if len(shown) == 0 {
		return nil, invalid("the receipt is genuine, but is of no outcome or event")
	}
	// A ledger whose machines were put back has had no cut, and finds out only by being shown a block that it lacks.
	var unproven []*wire.Certificate
	if !view.IsAnchored(g.Client.Trust(), statement.Header(), given) {
		unproven = append(unproven, given.Certificate)
	}
	return shown, g.Client.Show(r.ctx, given.Ledger, unproven)
}
