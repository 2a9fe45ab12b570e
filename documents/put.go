package documents

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/client"
)

// tidyTime is how long a Put that has failed may take to delete its parts.
const tidyTime = 10 * time.Second

// CheckSize refuses a document that is too large, for a caller that knows the size before it begins.
func CheckSize(size int64) error {
	if size > MostBytes {
		return invalid("the document is larger than the limit of %d GiB", MostBytes>>30)
	}
	return nil
}

// Put encrypts a document to some members and to the signer's own, and stores it durably. Each Put gives another reference.
func (s *Store) Put(ctx context.Context, signer client.Signer, to []string, content io.Reader) (r Reference, _ error) {
	if err := checkReaders(to); err != nil {
		return r, err
	}
	readers, err := s.readers(ctx, signer, append(slices.Clip(to), signer.Name))
	if err != nil {
		return r, err
	}
	return s.put(ctx, readers, content)
}

func (s *Store) put(ctx context.Context, readers []*age.HybridRecipient, content io.Reader) (r Reference, _ error) {
	key, err := age.GenerateHybridIdentity()
	if err != nil {
		return r, err
	}
	rand.Read(r.id[:])
	m, err := s.putParts(ctx, r, key.Recipient(), content)
	if err == nil {
		r.digest = r.digestOf(m.encode())
		err = ofStorage(s.objects.Put(ctx, r.manifestName(), m.encode()))
	}
	if err == nil {
		err = s.putEnvelopes(ctx, r, key, readers)
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), tidyTime)
		defer cancel()
		_ = s.objects.Erase(ctx, r.Folder()) // What stays behind only takes room.
		return Reference{}, err
	}
	return r, nil
}

func (s *Store) putParts(ctx context.Context, r Reference, key *age.HybridRecipient, content io.Reader) (manifest, error) {
	m, digests := manifest{recipient: key.String()}, make([]string, MostBytes/partBytes)
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(atOnce)
	var unread error
	for n, more := 0, true; more; n++ {
		part := bytes.NewBuffer(make([]byte, 0, partBytes+bytes.MinRead))
		size, err := part.ReadFrom(io.LimitReader(content, partBytes))
		if err != nil {
			err = fmt.Errorf("reading the document: %w", err)
		}
		m.bytes, more = m.bytes+size, size == partBytes
		unread = cmp.Or(err, CheckSize(m.bytes), ofStorage(ctx.Err()))
		if unread != nil || size == 0 {
			break
		}
		m.parts = digests[:n+1]
		work.Go(func() error {
			sealed, err := encrypt(part.Bytes(), key)
			if err != nil {
				return err
			}
			digests[n] = digestOfPart(sealed)
			return ofStorage(s.objects.Put(ctx, r.partName(n), sealed))
		})
	}
	if unread == nil && m.bytes == 0 {
		unread = invalid("the document is empty")
	}
	return m, cmp.Or(work.Wait(), unread)
}

func digestOfPart(sealed []byte) string {
	digest := sha256.Sum256(sealed)
	return hex.EncodeToString(digest[:])
}

// Share lets more members read a document that this member can. It also serves a reader that has lost or replaced its key.
func (s *Store) Share(ctx context.Context, signer client.Signer, r Reference, to []string) error {
	if err := checkReaders(to); err != nil {
		return err
	}
	readers, err := s.readers(ctx, signer, to)
	if err != nil {
		return err
	}
	d, err := s.Open(ctx, r)
	if err != nil {
		return err
	}
	return s.putEnvelopes(ctx, r, d.key, readers)
}

func (s *Store) putEnvelopes(ctx context.Context, r Reference, key *age.HybridIdentity, readers []*age.HybridRecipient) error {
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(atOnce)
	for _, reader := range readers {
		work.Go(func() error {
			envelope, err := encrypt([]byte(key.String()), reader)
			if err != nil {
				return invalid("a reader's document key cannot be used: %v", err)
			}
			return ofStorage(s.objects.Put(ctx, r.envelopeName(reader), envelope))
		})
	}
	return work.Wait()
}

// Erase deletes a document for all its readers, with the old versions that a bucket keeps. It is safe to repeat.
func (s *Store) Erase(ctx context.Context, r Reference) error {
	return ofStorage(s.objects.Erase(ctx, r.Folder()))
}

func encrypt(plain []byte, to age.Recipient) ([]byte, error) {
	sealed := bytes.NewBuffer(make([]byte, 0, len(plain)+smallBytes))
	writer, err := age.Encrypt(sealed, to)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(plain)
	err = errors.Join(err, writer.Close())
	return sealed.Bytes(), err
}
