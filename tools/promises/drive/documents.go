package drive

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/documents"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/tools/promises/record"
)

const sameContent = "the same content"

// party is a member with its own view of the store of documents.
type party struct {
	client.Signer
	store *documents.Store
}

// storeOf is the folder of the documents whose readers a ledger lists.
func (r *run) storeOf(ledger string) string {
	return filepath.Join(r.Network, fmt.Sprintf("documents-%s-%d", ledger, r.Seed))
}

// newParty announces a document key for a signing key, which need not be a member's.
func (r *run) newParty(ctx context.Context, through *client.Client, ledger string, signer client.Signer) (party, error) {
	folder := r.storeOf(ledger)
	keys := fmt.Sprintf("%s-keys/%x", folder, must(identity.PublicKey(signer.Key)))
	store, err := documents.New(documents.Config{Client: through, Ledger: ledger, Location: folder, KeysFolder: keys})
	if err := errors.Join(err, os.MkdirAll(folder, 0o700)); err != nil {
		return party{}, err
	}
	_, err = store.Announce(ctx, signer)
	return party{signer, store}, err
}

func (p party) put(ctx context.Context, to string, content []byte) (documents.Reference, error) {
	return persist(ctx, func() (documents.Reference, error) {
		return p.store.Put(ctx, p.Signer, []string{to}, bytes.NewReader(content))
	})
}

// reads says how what the party gets compares with what was put.
func (p party) reads(ctx context.Context, reference documents.Reference, content []byte) string {
	var got bytes.Buffer
	switch err := p.store.Get(ctx, reference, &got); {
	case !bytes.HasPrefix(content, got.Bytes()), err == nil && got.Len() < len(content):
		return "another content"
	case err != nil:
		return answer(err)
	}
	return sameContent
}

// useDocuments has one member send documents to a second, which shares them with a third. Each is then spoilt and erased.
func (r *run) useDocuments(ctx context.Context, stop <-chan struct{}) error {
	const ledger, largest = "customs", 5 << 20
	author, err1 := r.newParty(ctx, r.main, ledger, r.signers[member(0)])
	reader, err2 := r.newParty(ctx, r.spare, ledger, r.signers[member(1)])
	third, err3 := r.newParty(ctx, r.main, ledger, r.signers[auditor])
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	}
	for a := newAuthor(r.Seed, "documents"); passed(2*time.Second, stop); {
		content := make([]byte, 1+a.IntN(pick(a, 100, 100_000, largest)))
		rand.Read(content)
		reference, err := author.put(ctx, reader.Name, content)
		r.expect(record.Answered, "putting a document", answer(err), succeeded)
		if err != nil {
			continue
		}
		expect := func(what string, p party, want string) {
			r.expect(record.Sealed, what+" of "+reference.String(), p.reads(ctx, reference, content), want)
		}
		expect("the author's copy", author, sameContent)
		expect("the reader's copy", reader, sameContent)
		expect("a stranger's copy", third, unauthorized)
		_, err = persist(ctx, func() (any, error) { return nil, reader.store.Share(ctx, reader.Signer, reference, []string{auditor}) })
		r.expect(record.Answered, "sharing a document", answer(err), succeeded)
		expect("a later holder's copy", third, sameContent)

		if err := flipABit(a, filepath.Join(r.storeOf(ledger), reference.Folder(), pick(a, "manifest", "part-0"))); err != nil {
			return err
		}
		expect("a spoilt copy", reader, documents.CodeDamaged)
		r.expect(record.Answered, "erasing a document", answer(author.store.Erase(ctx, reference)), succeeded)
		expect("an erased copy", third, "not_found")
	}
	return nil
}

func flipABit(a *author, file string) error {
	stored, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	stored[a.IntN(len(stored))] ^= 1 << a.IntN(8)
	return os.WriteFile(file, stored, 0o600)
}

// sendToGuest has a member send the guest a document, once all the keys that have been or will be the guest's have announced
// themselves in the store. Only the present one may open it, and with none it must be refused.
func (g *governor) sendToGuest(ctx context.Context, when string, present int, keys ...client.Signer) {
	var parties []party
	for _, signer := range append(keys, g.signers[member(0)]) {
		p, err := g.newParty(ctx, g.spare, g.ledger, signer)
		g.err, parties = errors.Join(g.err, err), append(parties, p)
	}
	if g.err != nil {
		return
	}
	content := []byte(when)
	reference, err := parties[len(keys)].put(ctx, guest, content)
	if present < 0 {
		g.expect(record.Sealed, "sending the guest a document "+when, answer(err), "invalid")
		return
	}
	g.expect(record.Answered, "sending the guest a document "+when, answer(err), succeeded)
	for n, p := range parties[:len(keys)] {
		want := map[bool]string{true: sameContent, false: unauthorized}[n == present]
		g.expect(record.Sealed, fmt.Sprintf("what the guest's key %d opens %s", n, when), p.reads(ctx, reference, content), want)
	}
}
