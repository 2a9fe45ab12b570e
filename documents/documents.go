// Package documents keeps files that only their parties can read, away from the ledgers. A deal carries a short Reference.
//
// The store, a folder or an S3 bucket, is trusted only to keep what it is given:
//
//   - Each document has an age key of its own. It is cut into parts, each an age file for that key. A manifest has the key's
//     public half and the digest of each part, and the reference has the digest of the manifest. So a reference has one content
//     for all who open it, even if its author is dishonest, and each part is checked before any of it is given out.
//   - Each reader gets an envelope, which is the document's key encrypted to the reader's. Sharing adds an envelope, and changes
//     neither the parts nor the reference.
//   - A member announces its document key on a card in the store, under its own signing key. A sender believes a card only
//     while a ledger lists that signing key, so a key that is replaced or removed takes its card with it.
//   - A signing key has one document key for good. If it could have a second, whoever writes to the store could bring the
//     first one's card back.
//
// The simpler design, in which the reference is a digest of the plain file, lets any validator confirm a guess of the content,
// even after the document has been erased. Here the reference rests on random keys alone.
package documents

import (
	"errors"
	"fmt"
	"io/fs"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/storage"
)

const (
	// MostBytes is the size of the largest document.
	MostBytes = 1 << 30
	// MostReaders is how many members one Put or Share may name.
	MostReaders = 1000

	partBytes = 4 << 20
	// smallBytes bounds a manifest, a card, an envelope, and what encryption adds to a part.
	smallBytes = 32 << 10
	// atOnce is how many objects travel at one time, which bounds the memory.
	atOnce = 4
)

// Codes of a *client.Error, besides invalid, not_found, unauthorized and unavailable.
const (
	// CodeDamaged means that the store has something other than what the reference stands for.
	CodeDamaged = "damaged"
	// CodeNoKey means that a member has announced no document key under its present signing key.
	CodeNoKey = "no_document_key"
	// CodeUnfetched refuses to sign a draft, one of whose documents cannot be fetched.
	CodeUnfetched = "document"
)

// Config describes one member's use of a store.
type Config struct {
	Client *client.Client
	// Ledger is the one whose list of members says which keys are theirs.
	Ledger string
	// Location is a folder that exists, or an address such as https://s3.example/bucket/prefix?region=eu-west-1.
	Location string
	// CredentialsFile holds the access key and the secret key for an address.
	CredentialsFile string
	// KeysFolder holds the member's document keys, the earlier ones too. One who only sends documents needs none.
	KeysFolder string
}

// Store is safe for concurrent use. Its failures are of the type *client.Error, except those of the caller's readers and writers.
type Store struct {
	config  Config
	objects *storage.Storage
}

// New touches neither the store nor a ledger.
func New(config Config) (*Store, error) {
	if config.Client.Trust().Validators(config.Ledger) == nil {
		return nil, invalid("there is no ledger %.80q", config.Ledger)
	}
	objects, err := storage.Open(storage.Config{Location: config.Location, CredentialsFile: config.CredentialsFile})
	if err != nil {
		return nil, invalid("the store of documents: %v", err)
	}
	return &Store{config, objects}, nil
}

func failure(kind error, code, format string, args ...any) error {
	return &client.Error{Kind: kind, Code: code, Reason: fmt.Sprintf(format, args...)}
}

func invalid(format string, args ...any) error {
	return failure(client.ErrInvalid, contract.Invalid, format, args...)
}

func damaged(format string, args ...any) error {
	return failure(client.ErrRefused, CodeDamaged, format, args...)
}

// ofStorage gives a kind to a failure of the storage.
func ofStorage(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, storage.ErrDamaged):
		return damaged("%v", err)
	case isAbsent(err):
		return failure(client.ErrRejected, contract.NotFound, "the document has been erased, or is in another store: %v", err)
	}
	return failure(client.ErrRefused, contract.Unavailable, "%v", err)
}

func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) && !errors.Is(err, storage.ErrUnreachable)
}
