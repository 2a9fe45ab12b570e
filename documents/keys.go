package documents

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// keySuffix follows the signing key, in hex, in the name of its document key's file.
const keySuffix = ".age"

// Announce makes a document key for a member's own signing key, if that has none, and puts its card in the store. It returns the
// key's file, of which the member must keep a copy. It is safe to repeat, and is needed again for each new signing key.
func (s *Store) Announce(ctx context.Context, member client.Signer) (file string, _ error) {
	public, err := identity.PublicKey(member.Key)
	if err := errors.Join(err, request.CheckName("member", member.Name)); err != nil {
		return "", invalid("%v", err)
	}
	if s.config.KeysFolder == "" {
		return "", invalid("no folder is given for the document keys")
	}
	announced, err := s.readCard(ctx, member.Name, public)
	if err != nil {
		return "", err
	}
	file = filepath.Join(s.config.KeysFolder, hex.EncodeToString(public)+keySuffix)
	key, err := readKey(file)
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case announced != nil && (missing || err == nil && key.Recipient().String() != announced.String()):
		return "", invalid("this signing key of %s has announced a document key that is not in %s: copy it there, or replace "+
			"the signing key if that document key is lost or is not yours", member.Name, file)
	case missing:
		key, err = makeKey(file)
	}
	if err != nil {
		return "", invalid("%v", err)
	}
	recipient := key.Recipient().String()
	signature, err := identity.Sign(member.Key, s.cardDigest(member.Name, recipient))
	if err != nil {
		return "", failure(client.ErrRefused, client.CodeSigner, "%v", err)
	}
	card := fmt.Appendf(nil, "%s\n%x\n", recipient, signature.Signature)
	return file, ofStorage(s.objects.Put(ctx, cardName(member.Name, public), card))
}

func cardName(member string, signingKey []byte) string {
	return fmt.Sprintf("keys/%s/%x", member, signingKey)
}

func (s *Store) cardDigest(member, recipient string) identity.Digest {
	return identity.Hash("calltree/v1/document-key", s.config.Client.Trust().Consortium(), []byte(member), []byte(recipient))
}

// readCard returns nil unless the store has a card that this very key has signed.
func (s *Store) readCard(ctx context.Context, member string, signingKey []byte) (reader *age.HybridRecipient, _ error) {
	card, err := s.objects.GetStored(ctx, cardName(member, signingKey), smallBytes)
	if err != nil && !isAbsent(err) {
		return nil, ofStorage(err)
	}
	recipient, rest, _ := strings.Cut(string(card), "\n")
	signature, _ := hex.DecodeString(strings.TrimSpace(rest)) // A malformed one is not valid.
	signed := &wire.Signature{PublicKey: signingKey, Signature: signature}
	if (identity.Claim{Digest: s.cardDigest(member, recipient), Signature: signed}).Valid() {
		reader, _ = age.ParseHybridRecipient(recipient) // A malformed one is no key.
	}
	return reader, nil
}

// readers returns the document keys of some members, as the ledger has those now.
func (s *Store) readers(ctx context.Context, signer client.Signer, names []string) ([]*age.HybridRecipient, error) {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	members, err := s.config.Client.Members(ctx, signer, s.config.Ledger)
	if err != nil {
		return nil, err
	}
	readers := make([]*age.HybridRecipient, len(names))
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(atOnce)
	for n, name := range names {
		work.Go(func() (err error) {
			place := slices.IndexFunc(members, func(m *wire.Member) bool { return m.Name == name })
			if place < 0 {
				return invalid("%.80q is not a member of %s", name, s.config.Ledger)
			}
			readers[n], err = s.reader(ctx, members[place])
			return err
		})
	}
	return readers, work.Wait()
}

// reader prefers the newer key of a member that is changing its key.
func (s *Store) reader(ctx context.Context, member *wire.Member) (*age.HybridRecipient, error) {
	for _, signingKey := range [][]byte{member.PublicKey, member.OldKey} {
		if len(signingKey) > 0 {
			if reader, err := s.readCard(ctx, member.Name, signingKey); reader != nil || err != nil {
				return reader, err
			}
		}
	}
	return nil, failure(client.ErrRefused, CodeNoKey,
		"%s has no document key in %s that its present key has signed, so it must run 'document init'", member.Name, s.objects)
}

func checkReaders(to []string) error {
	if len(to) == 0 || len(to) > MostReaders {
		return invalid("name from 1 to %d members who may read the document, and not %d", MostReaders, len(to))
	}
	return nil
}

// ownKeys reads the folder each time, so that a key which is copied there needs no restart.
func (s *Store) ownKeys() (keys []*age.HybridIdentity, _ error) {
	entries, err := os.ReadDir(s.config.KeysFolder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, invalid("%v", err)
	}
	for _, entry := range entries {
		if name := entry.Name(); strings.HasSuffix(name, keySuffix) && !strings.HasPrefix(name, ".") {
			key, err := readKey(filepath.Join(s.config.KeysFolder, name))
			if err != nil {
				return nil, invalid("%v", err)
			}
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 {
		return nil, invalid("there is no document key in %q: run 'document init', or copy the member's there", s.config.KeysFolder)
	}
	return keys, nil
}

func readKey(file string) (*age.HybridIdentity, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	key, err := age.ParseHybridIdentity(string(bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\ufeff")))))
	if err != nil {
		return nil, fmt.Errorf("%s is not a document key, which is one line that begins with AGE-SECRET-KEY-PQ-1", file)
	}
	return key, identity.CheckPrivate(file)
}

func makeKey(file string) (*age.HybridIdentity, error) {
	key, err := age.GenerateHybridIdentity()
	if err := errors.Join(err, durable.MkdirAll(filepath.Dir(file))); err != nil {
		return nil, err
	}
	return key, durable.WriteNew(file, []byte(key.String()+"\n"), 0o600)
}
