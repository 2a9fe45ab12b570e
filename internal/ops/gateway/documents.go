package gateway

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/documents"
)

const putDocumentPath = "/v1/documents/put"

type referenced struct {
	Reference documents.Reference `json:"reference"`
}

// store opens the store when it is first needed, so that it can be named while the gateway runs.
func (g *gateway) store() (*documents.Store, error) {
	if opened := g.opened.Load(); opened != nil {
		return opened, nil
	}
	if g.Documents == nil {
		return nil, invalid("this gateway has no store of documents")
	}
	opened, err := g.Documents()
	g.opened.Store(opened)
	return opened, err
}

// storeFor is store for a request whose parameters have been read.
func (g *gateway) storeFor(r *request) (*documents.Store, error) {
	if r.err != nil {
		return nil, r.err
	}
	return g.store()
}

func (r *request) reference() documents.Reference {
	reference, err := documents.ParseReference(r.required("reference"))
	if r.err == nil {
		r.err = err
	}
	return reference
}

func (g *gateway) putDocument(r *request) (any, error) {
	to := strings.Split(r.required("to"), ",")
	store, err := g.storeFor(r)
	if err != nil {
		return nil, err
	}
	if err := documents.CheckSize(r.bodyBytes); err != nil {
		return nil, err
	}
	if deadline, ok := r.ctx.Deadline(); ok { // A sender that stalls would otherwise hold the parts' memory for good.
		_ = http.NewResponseController(r.lines.ResponseWriter).SetReadDeadline(deadline) // Only a closed connection fails.
	}
	reference, err := store.Put(r.ctx, r.signer, to, r.body)
	if err != nil {
		return nil, err
	}
	return referenced{reference}, nil
}

func (g *gateway) shareDocument(r *request) (any, error) {
	reference, to := r.reference(), strings.Split(r.required("to"), ",")
	store, err := g.storeFor(r)
	if err != nil {
		return nil, err
	}
	if err := store.MayShare(r.ctx, r.signer); err != nil {
		return nil, err
	}
	if err := store.Share(r.ctx, r.signer, reference, to); err != nil {
		return nil, err
	}
	return referenced{reference}, nil
}

// getDocument asks the ledger first, since the member's document key would serve any token, whatever its key's scope or standing.
func (g *gateway) getDocument(r *request) (any, error) {
	reference := r.reference()
	store, err := g.storeFor(r)
	if err != nil {
		return nil, err
	}
	if err := store.MayGet(r.ctx, r.signer); err != nil {
		return nil, err
	}
	d, err := store.Open(r.ctx, reference)
	if err != nil {
		return nil, err
	}
	if err := d.Copy(r.ctx, download{r.lines, d.Bytes()}); err != nil && !r.lines.begun {
		return nil, err
	}
	return r.lines, nil // A body that falls short of its length ends with a broken connection.
}

// download sends its headers with the first bytes, so that a failure before those is answered as any other.
type download struct {
	*lines
	bytes int64
}

func (d download) Write(checked []byte) (int, error) {
	if !d.begun {
		d.begun = true
		d.Header().Set("Content-Type", "application/octet-stream")
		d.Header().Set("Content-Length", strconv.FormatInt(d.bytes, 10))
	}
	return d.lines.Write(checked)
}

// readDraftToSign is readDraft for a request that adds its key's signature, if that is missing.
func (g *gateway) readDraftToSign(r *request) (*client.Draft, error) {
	d, err := g.readDraft(r)
	if err != nil || d.SignedBy(r.signer) || !slices.Contains(d.Call().Signers, r.signer.Name) {
		return d, err
	}
	return d, documents.CheckWith(r.ctx, d, g.store)
}
