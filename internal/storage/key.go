package storage

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"filippo.io/age"
)

// encryptedPrefix begins every file of the age format.
const encryptedPrefix = "age-encryption.org/"

// ErrKey means that an object is encrypted, and that the key at hand, if there is one, does not open it.
var ErrKey = errors.New("it is encrypted, and needs the secret key that it was written for")

// ErrDamaged means that an object is not as it was written.
var ErrDamaged = errors.New("it is damaged or cut short")

// key encrypts nothing if it is the zero value.
type key struct {
	public []age.Recipient
	secret []age.Identity
	// reads says that the first secret one opens what the public ones encrypt.
	reads bool
	// forWriters is a password that is made of the public half, so that whoever can write has it. It is among the secret ones.
	forWriters *key
	// second is a writer's own (second_key.go), or nil. It is among the secret ones too.
	second age.Identity
	// retired are those below the first in the key's file, and those that a writer has been given before.
	retired []retiredKey
}

// retiredKey has the id of a key, and a secret one that opens what was written under that.
type retiredKey struct {
	id     uint64
	secret age.Identity
}

// headerBytes has room for the header of an object that is encrypted for a few keys of the largest kind.
const headerBytes = 16 << 10

// WriteOnly reports whether its key is only the public half.
func (s *Storage) WriteOnly() bool {
	k := s.key.Load()
	return k.public != nil && !k.reads
}

// KeyID tells the key with which objects are now written from any other. It is zero if they are plain.
func (s *Storage) KeyID() uint64 { return s.key.Load().id() }

func (k key) id() uint64 {
	if k.public == nil {
		return 0
	}
	return idOf(k.name())
}

func (k key) name() string { return fmt.Sprint(k.public) }

func idOf(name string) uint64 {
	hash := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(hash[:])
}

// RetiredKeyIDs returns those of the earlier keys that it knows of.
func (s *Storage) RetiredKeyIDs() (ids []uint64) {
	for _, retired := range s.key.Load().retired {
		ids = append(ids, retired.id)
	}
	return ids
}

// ReadKey takes the key that its file has now, and keeps the earlier ones for reading. If it fails, it changes nothing.
func (s *Storage) ReadKey(mustRead bool) error {
	if s.config.KeyFile == "" {
		return nil
	}
	k, err := readKey(s.config.KeyFile)
	switch old := s.key.Load(); {
	case err != nil:
	case mustRead && !k.reads:
		err = fmt.Errorf("%s has only the public half of a key, and the secret one is needed", s.config.KeyFile)
	case k.id() != old.id() || s.secondKeys != "" && old.second == nil:
		if s.secondKeys != "" {
			if err := k.addSecond(s.secondKeys); err != nil {
				return err
			}
		}
		k.secret = append(k.secret, old.secret...)
		s.key.Store(&k)
	}
	return err
}

// Seal says which key an object is under.
type Seal int

// An object is Unknown if no key at hand opens it.
const (
	Unknown Seal = iota
	Plain
	Present
	Retired
)

// SealOf reads only the start of a copy.
func (s *Storage) SealOf(ctx context.Context, c Copy) (Seal, error) {
	k := s.key.Load()
	start, err := s.startOf(ctx, c)
	opens := func(secret age.Identity) bool {
		_, refusal := age.Decrypt(bytes.NewReader(start), secret)
		return refusal == nil
	}
	switch {
	case err != nil:
		return Unknown, s.explain("reading", c.Name, err)
	case !bytes.HasPrefix(start, []byte(encryptedPrefix)):
		return Plain, nil
	case k.reads && opens(k.secret[0]), k.second != nil && opens(k.second), k.forWriters != nil && opens(k.forWriters.secret[0]):
		return Present, nil
	case slices.ContainsFunc(k.retired, func(retired retiredKey) bool { return opens(retired.secret) }):
		return Retired, nil
	}
	return Unknown, nil
}

// HasPresentKey reports whether an object is known to be encrypted as Put would now do it, or to be plain if there is no key.
func (s *Storage) HasPresentKey(ctx context.Context, name string) (bool, error) {
	seal, err := s.SealOf(ctx, Copy{Object: Object{Name: name}})
	return seal == Present || seal == Plain && s.KeyID() == 0, err
}

// NewKey returns the contents of a new key file, and of one that has only its public half.
func NewKey() (secret, public string, err error) {
	made, err := age.GenerateX25519Identity()
	if err != nil {
		return "", "", err
	}
	return made.String() + "\n", made.Recipient().String() + "\n", nil
}

// readKey takes several secret keys too. The first encrypts, so that older ones can be kept below it for reading. It refuses
// several public ones, since nothing says whether the later ones are retired or are meant to open what is written.
func readKey(file string) (k key, err error) {
	contents, err := os.ReadFile(file)
	if err != nil {
		return k, err
	}
	lines := strings.Split(withoutByteOrderMark(contents), "\n")
	for i := range lines {
		lines[i] = strings.TrimSpace(lines[i])
	}
	text := strings.Join(lines, "\n")
	if k.public, err = age.ParseRecipients(strings.NewReader(text)); err == nil {
		if slices.ContainsFunc(k.public, func(other age.Recipient) bool { return fmt.Sprint(other) != fmt.Sprint(k.public[0]) }) {
			return key{}, fmt.Errorf("%s has %d public keys, each of which would open new backups; keep only the present one",
				file, len(k.public))
		}
		return k.withWriters()
	}
	if k.secret, err = age.ParseIdentities(strings.NewReader(text)); err == nil {
		k.reads, k.public = true, publicHalf(k.secret[0])
		for _, secret := range k.secret[1:] {
			earlier := key{public: publicHalf(secret)}
			if earlier.id() == k.id() {
				continue
			}
			writers, err := keyForWriters(earlier.name())
			if err != nil {
				return k, err
			}
			k.secret, k.retired = append(k.secret, writers.secret...), append(k.retired, retiredKey{earlier.id(), secret})
		}
	}
	if k.public == nil { // The library's message might quote a part of the secret.
		return k, fmt.Errorf("%s holds no key of the age format, which begins with AGE-SECRET-KEY- or age1", file)
	}
	return k.withWriters()
}

func publicHalf(secret age.Identity) []age.Recipient {
	switch secret := secret.(type) {
	case *age.X25519Identity:
		return []age.Recipient{secret.Recipient()}
	case *age.HybridIdentity:
		return []age.Recipient{secret.Recipient()}
	}
	return nil
}

// withWriters sets forWriters.
func (k key) withWriters() (_ key, err error) {
	if k.forWriters, err = keyForWriters(k.name()); err == nil {
		k.secret = append(k.secret, k.forWriters.secret...)
	}
	return k, err
}

// keyForWriters takes a public key for a password. That cannot be guessed, so it takes no stretching.
func keyForWriters(password string) (*key, error) {
	recipient, err := age.NewScryptRecipient(password)
	identity, other := age.NewScryptIdentity(password)
	if err = errors.Join(err, other); err != nil {
		return nil, err
	}
	recipient.SetWorkFactor(1)
	identity.SetMaxWorkFactor(1)
	return &key{public: []age.Recipient{recipient}, secret: []age.Identity{identity}}, nil
}

func (k key) encrypt(data []byte) ([]byte, error) {
	if k.public == nil {
		return data, nil
	}
	var stored bytes.Buffer
	stored.Grow(len(data) + len(data)/1024 + bytes.MinRead)
	recipients := k.public
	if k.second != nil {
		recipients = slices.Concat(recipients, publicHalf(k.second))
	}
	plain, err := age.Encrypt(&stored, recipients...)
	if err != nil {
		return nil, err
	}
	_, err = plain.Write(data)
	err = errors.Join(err, plain.Close())
	return stored.Bytes(), err
}

// decrypt lets a plain object through, since it may be from before the key was set.
func (k key) decrypt(stored []byte) ([]byte, error) {
	if !bytes.HasPrefix(stored, []byte(encryptedPrefix)) {
		return stored, nil
	}
	if k.secret == nil {
		return nil, ErrKey
	}
	plain, err := age.Decrypt(bytes.NewReader(stored), k.secret...)
	if errors.As(err, new(*age.NoIdentityMatchError)) {
		return nil, ErrKey
	}
	var data []byte
	if err == nil {
		data, err = io.ReadAll(plain)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return data, nil
}
