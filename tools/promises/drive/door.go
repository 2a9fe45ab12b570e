package drive

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

const format = 2

// door is one validator's API, used as docs/api.md says. The SDK would not send a bad request, and might hide a leak.
type door struct {
	*run
	api    wireconnect.ValidatorServiceClient
	ledger string
}

func (r *run) tryDoors(ctx context.Context) {
	for _, ledger := range ledgers {
		validator := r.chooseDoor(ctx, ledger)
		transport := &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: pinned(validator.NodeKey)}
		api := wireconnect.NewValidatorServiceClient(&http.Client{Transport: transport}, "https://"+validator.ApiAddress,
			connect.WithInterceptors(connect.UnaryInterceptorFunc(awaitCopy)))
		d := door{r, api, ledger}
		d.tryCalls(ctx)
		d.tryPermits(ctx)
		d.expect(record.Private, "postings for the auditor's head", answer(d.borrowHead(ctx)), succeeded)
		d.expect(record.Certified, "a read at the door", answer(d.read(ctx)), succeeded)
		d.expect(record.Durable, "a member's history at the door", answer(d.list(ctx)), succeeded)
		transport.CloseIdleConnections()
	}
}

// chooseDoor prefers a validator that is still copying history, since that one is the likeliest to leave something out.
func (r *run) chooseDoor(ctx context.Context, ledger string) *client.Validator {
	validators := must(r.main.Validators(ledger))
	chosen := pick(r.author, validators...)
	ctx, cancel := context.WithTimeout(ctx, soon)
	defer cancel()
	for _, validator := range validators {
		if health, _ := validator.Health(ctx); health.GetHistoryCopying() {
			chosen = validator
		}
	}
	return chosen
}

// awaitCopy asks again while a validator says that it is copying history. It must still answer in full, and in time.
func awaitCopy(ask connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		for {
			reply, err := ask(ctx, request)
			if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "still copying") {
				return reply, err
			}
			time.Sleep(200 * time.Millisecond)
		}
	}
}

func pinned(key ed25519.PublicKey) *tls.Config {
	verify := func(state tls.ConnectionState) error {
		if !key.Equal(state.PeerCertificates[0].PublicKey) {
			return errors.New("the certificate is not for the validator's node key")
		}
		return nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true, VerifyConnection: verify}
}

func (d door) sign(signer, domain string, parts ...[]byte) *wire.Signature {
	return must(identity.Sign(d.signers[signer].Key, identity.Hash("calltree/v1/"+domain, parts...)))
}

// signedCall is one that its contract rejects, so that it does no harm if it is let in.
func (d door) signedCall(edit func(*wire.Call)) *wire.SignedCall {
	call := &wire.Call{
		Version: format, Consortium: d.main.Trust().Consortium(), Method: d.ledger + "/probe.run",
		Args:    []byte(`{"steps":[{"op":"planned"}]}`),
		Signers: []string{member(1), member(2)}, Id: record.TrialPrefix + d.label(), ExpiresMs: time.Now().Add(time.Minute).UnixMilli(),
	}
	call.Cut = d.main.Trust().CutToSign(d.ledger)
	edit(call)
	encoded := must(proto.Marshal(call))
	digest := identity.Hash("calltree/v1/call", encoded)
	return &wire.SignedCall{Call: encoded, Attempt: 1, Signatures: []*wire.Signature{
		d.sign(member(1), "attempt", digest[:], binary.BigEndian.AppendUint32(nil, 1)), d.sign(member(2), "call", encoded),
	}}
}

func (d door) tryCalls(ctx context.Context) {
	try := func(what string, call *wire.SignedCall, want ...string) {
		leaf, _, err := d.submit(ctx, &wire.Item{Signed: &wire.Item_Call{Call: must(proto.Marshal(call))}})
		got := answer(err)
		if err == nil {
			got = leaf.GetOutcome().GetFault().GetCode()
		}
		d.expect(record.Guarded, "a call with "+what, got, want...)
	}
	try("nothing wrong", d.signedCall(func(*wire.Call) {}), plannedCode)
	for what, edit := range map[string]func(*wire.Call){
		"another version":       func(c *wire.Call) { c.Version++ },
		"another consortium":    func(c *wire.Call) { c.Consortium = make([]byte, len(c.Consortium)) },
		"an unknown field":      func(c *wire.Call) { c.ProtoReflect().SetUnknown([]byte{0xf8, 0x01, 1}) },
		"a long id":             func(c *wire.Call) { c.Id += strings.Repeat("x", 65-len(c.Id)) },
		"a slash ending its id": func(c *wire.Call) { c.Id += "/" },
		"long arguments":        func(c *wire.Call) { c.Args = append(c.Args, bytes.Repeat([]byte(" "), 1<<16+1-len(c.Args))...) },
		"a long deadline":       func(c *wire.Call) { c.DeadlineMs = 600_001 },
		"a distant expiry":      func(c *wire.Call) { c.ExpiresMs = time.Now().Add(8 * 24 * time.Hour).UnixMilli() },
		"an unknown argument":   func(c *wire.Call) { c.Args = []byte(`{"steps":[],"more":1}`) },
		"a repeated argument":   func(c *wire.Call) { c.Args = []byte(`{"steps":[],"steps":[]}`) },
		"a mistyped argument":   func(c *wire.Call) { c.Args = []byte(`{"steps":null}`) },
		"another's key":         func(c *wire.Call) { c.Signers[0] = member(3) },
		"another's co-signing":  func(c *wire.Call) { c.Signers[1] = member(3) },
		"a signer that is mute": func(c *wire.Call) { c.Signers = append(c.Signers, member(3)) },
	} {
		try(what, d.signedCall(edit), "invalid", "unauthorized")
	}
	for what, edit := range map[string]func(*wire.SignedCall){
		"an attempt that its submitter did not sign": func(c *wire.SignedCall) { c.Attempt++ },
		"a false co-signature":                       func(c *wire.SignedCall) { c.Signatures[1].Signature[0]++ },
		"its signatures swapped":                     func(c *wire.SignedCall) { slices.Reverse(c.Signatures) },
	} {
		call := d.signedCall(func(*wire.Call) {})
		edit(call)
		try(what, call, "invalid", "unauthorized")
	}
}

// submit returns the one leaf that answers an item. The error's code is that of a decline.
func (d door) submit(ctx context.Context, item *wire.Item) (*wire.Leaf, *wire.Receipt, error) {
	reply, err := d.api.Submit(ctx, connect.NewRequest(&wire.SubmitRequest{Items: []*wire.Item{item}, WaitMs: 5000}))
	if err != nil {
		return nil, nil, err
	}
	if declines := reply.Msg.Declines; len(declines) > 0 {
		return nil, nil, &client.Error{Code: declines[0].Code}
	}
	excerpts := reply.Msg.Excerpts
	if len(excerpts) != 1 || len(excerpts[0].Proofs) != 1 {
		return nil, nil, errors.New("not exactly one leaf")
	}
	leaf, proof := &wire.Leaf{}, excerpts[0].Proofs[0]
	receipt := &wire.Receipt{Ledger: d.ledger, Handovers: excerpts[0].Handovers, Certificate: excerpts[0].Certificate, Proof: proof}
	return leaf, receipt, proto.Unmarshal(proof.Leaf, leaf)
}

// ask completes a query, and signs and sends it.
func (d door) ask(ctx context.Context, q *wire.Query) (*wire.Answer, *wire.Receipt, error) {
	q.Version, q.Consortium, q.Ledger = format, d.main.Trust().Consortium(), d.ledger
	q.Nonce, q.ExpiresMs = []byte(rand.Text()[:16]), time.Now().Add(time.Minute).UnixMilli()
	query := must(proto.Marshal(q))
	signed := must(proto.Marshal(&wire.SignedQuery{Query: query, Signature: d.sign(q.Signer, "query", query)}))
	leaf, receipt, err := d.submit(ctx, &wire.Item{Signed: &wire.Item_Query{Query: signed}})
	if digest := identity.Hash("calltree/v1/query", query); err == nil && !bytes.Equal(leaf.GetAnswer().GetDigest(), digest[:]) {
		err = errors.New("the answer is to another query")
	}
	return leaf.GetAnswer(), receipt, err
}

// borrowHead asks for a balance's postings with the head that the auditor was given, as the auditor and as a member.
func (d door) borrowHead(ctx context.Context) error {
	_, head, err := d.ask(ctx, &wire.Query{Signer: auditor, Head: "probe/vault"})
	var header wire.Header
	if err := errors.Join(err, proto.Unmarshal(head.GetCertificate().GetHeader(), &header)); err != nil {
		return err
	}
	postings := func(asker string) error {
		_, err := d.api.Postings(ctx, connect.NewRequest(&wire.PostingsRequest{
			Permit: d.permit(asker, "Postings", func(*wire.Permit) {}), Head: head.Proof, HeadHeight: header.Height,
			From: &wire.Position{Height: 1}, Until: &wire.Position{Height: header.Height + 1},
		}))
		return err
	}
	d.expect(record.Private, "postings for another's head", answer(postings(member(1))), "permission_denied")
	return postings(auditor)
}

// read records a read with its receipt, which the SDK keeps to itself.
func (d door) read(ctx context.Context) error {
	read := &record.Read{Key: d.ledger + "/probe/vault", Sent: time.Now()}
	got, receipt, err := d.ask(ctx, &wire.Query{Signer: member(1), Keys: []string{"probe/vault"}})
	if err != nil {
		return err
	}
	if len(got.Values) != 1 {
		return errors.New("not exactly one value")
	}
	read.Value, read.Done = string(got.Values[0].Json), time.Now()
	d.reads, d.record.Answers = append(d.reads, read), append(d.record.Answers, receipt)
	return nil
}

func (d door) permit(signer, method string, edit func(*wire.Permit)) *wire.SignedPermit {
	permit := &wire.Permit{
		Version: format, Consortium: d.main.Trust().Consortium(), Ledger: d.ledger, Signer: signer, Method: method,
		ExpiresMs: time.Now().Add(collectWithin).UnixMilli(),
	}
	edit(permit)
	encoded := must(proto.Marshal(permit))
	return &wire.SignedPermit{Permit: encoded, Signature: d.sign(signer, "permit", encoded)}
}

func (d door) tryPermits(ctx context.Context) {
	history := func(permit *wire.SignedPermit) string {
		_, err := d.api.History(ctx, connect.NewRequest(&wire.HistoryRequest{Permit: permit, Everyone: true}))
		return answer(err)
	}
	sound := func(*wire.Permit) {}
	d.expect(record.Private, "everyone's history, for an auditor", history(d.permit(auditor, "History", sound)), succeeded)
	d.expect(record.Private, "everyone's history, for a member", history(d.permit(member(1), "History", sound)), "permission_denied")
	d.expect(record.Private, "history with no permit", history(nil), "unauthenticated")
	for what, edit := range map[string]func(*wire.Permit){
		"has expired":               func(p *wire.Permit) { p.ExpiresMs = time.Now().Add(-time.Minute).UnixMilli() },
		"lasts an hour":             func(p *wire.Permit) { p.ExpiresMs = time.Now().Add(time.Hour).UnixMilli() },
		"is for another method":     func(p *wire.Permit) { p.Method = "Inspect" },
		"is for another ledger":     func(p *wire.Permit) { p.Ledger = bystander },
		"is for another consortium": func(p *wire.Permit) { p.Consortium = make([]byte, len(p.Consortium)) },
	} {
		d.expect(record.Private, "a permit that "+what, history(d.permit(auditor, "History", edit)), "unauthenticated")
	}
	asAuditor := func(p *wire.Permit) { p.Signer = auditor }
	d.expect(record.Private, "a permit in another's name", history(d.permit(member(1), "History", asAuditor)), "unauthenticated")

	export, err := d.api.Export(ctx, connect.NewRequest(&wire.ExportRequest{Permit: d.permit(member(1), "Export", sound)}))
	d.expect(record.Private, "an export for a member", firstOf(export, err), "permission_denied")
	holds, err := d.api.Holds(ctx, connect.NewRequest(&wire.HoldsRequest{Permit: d.permit(member(1), "Holds", sound)}))
	d.expect(record.Private, "holds for a member", firstOf(holds, err), "permission_denied")
}

func firstOf[T any](stream *connect.ServerStreamForClient[T], err error) string {
	if err != nil {
		return answer(err)
	}
	stream.Receive()
	return answer(errors.Join(stream.Err(), stream.Close()))
}

// list records all that the validator will send of the member's history.
func (d door) list(ctx context.Context) error {
	permit := d.permit(d.record.Member, "History", func(*wire.Permit) {})
	request := &wire.HistoryRequest{Permit: permit, From: &wire.Position{}, WaitMs: 1, AsParty: true}
	for {
		page, err := d.api.History(ctx, connect.NewRequest(request))
		if err != nil {
			return err
		}
		for _, excerpt := range page.Msg.Excerpts {
			for _, proof := range excerpt.Proofs {
				var leaf wire.Leaf
				if err := proto.Unmarshal(proof.Leaf, &leaf); err != nil {
					return err
				}
				entry := record.Entry{Outcome: leaf.GetOutcome(), Event: leaf.GetEvent(), Receipt: &wire.Receipt{Proof: proof}}
				d.record.Served = append(d.record.Served, entry)
			}
		}
		next := page.Msg.Next
		if next == nil {
			next = &wire.Position{Height: page.Msg.Oldest}
		}
		if next.Height <= request.From.Height && next.Index <= request.From.Index {
			return nil
		}
		request.From = next
	}
}
