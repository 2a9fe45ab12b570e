package documents

import (
	"bytes"
	"context"
	"errors"
	"io"

	"filippo.io/age"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
)

// Document is one whose manifest fits its reference, and whose key the member has.
type Document struct {
	store     *Store
	reference Reference
	manifest  manifest
	key       *age.HybridIdentity
}

// Open finds a document, and its key. It asks no ledger, so take the reference from a certified record, event or draft.
func (s *Store) Open(ctx context.Context, r Reference) (*Document, error) {
	keys, err := s.ownKeys()
	if err != nil {
		return nil, err
	}
	text, err := s.objects.GetStored(ctx, r.manifestName(), smallBytes)
	if err != nil {
		return nil, ofStorage(err)
	}
	m, wellFormed := parseManifest(text)
	if r.digestOf(text) != r.digest || !wellFormed {
		return nil, damaged("what the store has is not the document %s", r)
	}
	failed := failure(client.ErrRejected, contract.Unauthorized, "the document is not for any key in %s: ask one of its readers to "+
		"share it, or copy the member's earlier document keys there", s.config.KeysFolder)
	for _, own := range keys {
		envelope, err := s.objects.GetStored(ctx, r.envelopeName(own.Recipient()), smallBytes)
		if isAbsent(err) {
			continue
		} else if err != nil {
			return nil, ofStorage(err)
		}
		secret, _ := decrypt(envelope, own) // What does not open is no key.
		if key, err := age.ParseHybridIdentity(string(secret)); err == nil && key.Recipient().String() == m.recipient {
			return &Document{s, r, m, key}, nil
		}
		failed = damaged("the member's key to %s is damaged: ask one of its readers to share it again", r)
	}
	return nil, failed
}

// Bytes is the size of the content.
func (d *Document) Bytes() int64 { return d.manifest.bytes }

// Copy writes the content. Each byte has been checked before it is written, but after an error they are not all there.
func (d *Document) Copy(ctx context.Context, to io.Writer) error {
	type fetched struct {
		plain []byte
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ahead []chan fetched
	for n, next := 0, 0; n < len(d.manifest.parts); n, ahead = n+1, ahead[1:] {
		for ; next < min(n+atOnce, len(d.manifest.parts)); next++ {
			done := make(chan fetched, 1)
			ahead = append(ahead, done)
			go func(n int) {
				plain, err := d.part(ctx, n)
				done <- fetched{plain, err}
			}(next)
		}
		part := <-ahead[0]
		if part.err != nil {
			return part.err
		}
		if _, err := to.Write(part.plain); err != nil {
			return err
		}
	}
	return nil
}

func (d *Document) part(ctx context.Context, n int) ([]byte, error) {
	sealed, err := d.store.objects.GetStored(ctx, d.reference.partName(n), partBytes+smallBytes)
	if err != nil {
		return nil, ofStorage(err)
	}
	if digestOfPart(sealed) != d.manifest.parts[n] {
		return nil, damaged("part %d of %s has been changed in the store", n, d.reference)
	}
	plain, err := decrypt(sealed, d.key)
	if err != nil || int64(len(plain)) != min(partBytes, d.manifest.bytes-int64(n)*partBytes) {
		return nil, damaged("part %d of %s was malformed when it was stored", n, d.reference)
	}
	return plain, nil
}

// Get is Open and Copy.
func (s *Store) Get(ctx context.Context, r Reference, to io.Writer) error {
	d, err := s.Open(ctx, r)
	if err != nil {
		return err
	}
	return d.Copy(ctx, to)
}

// Check fetches the whole of each document in a draft's arguments, and fails unless the member can read them all.
func (s *Store) Check(ctx context.Context, draft *client.Draft) error {
	return CheckWith(ctx, draft, func() (*Store, error) { return s, nil })
}

// CheckWith is Check for a program that may have no store. It opens one only if the draft has documents.
func CheckWith(ctx context.Context, draft *client.Draft, open func() (*Store, error)) error {
	references, err := References(draft.Call().Args)
	if err != nil || len(references) == 0 {
		return err
	}
	s, err := open()
	for _, r := range references {
		if err == nil {
			err = s.Get(ctx, r, io.Discard)
		}
		if err != nil {
			why := err.Error()
			if known, ok := errors.AsType[*client.Error](err); ok {
				why = known.Reason
			}
			return failure(client.ErrRefused, CodeUnfetched, "the draft was not signed, since %s cannot be fetched: %s", r, why)
		}
	}
	return nil
}

// Sign is Check, and then the client's Sign.
func (s *Store) Sign(ctx context.Context, signer client.Signer, draft *client.Draft) error {
	if err := s.Check(ctx, draft); err != nil {
		return err
	}
	return s.config.Client.Sign(signer, draft)
}

func decrypt(sealed []byte, key age.Identity) ([]byte, error) {
	reader, err := age.Decrypt(bytes.NewReader(sealed), key)
	if err != nil {
		return nil, err
	}
	plain := bytes.NewBuffer(make([]byte, 0, len(sealed)+bytes.MinRead))
	if _, err := plain.ReadFrom(reader); err != nil {
		return nil, err
	}
	return plain.Bytes(), nil
}
