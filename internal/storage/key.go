package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"filippo.io/age"
)

// encryptedPrefix begins every file of the age format.
const encryptedPrefix = "age-encryption.org/"

// ErrKey means that an object is encrypted, and that the key at hand, if there is one, does not open it.
var ErrKey = errors.New("it is encrypted, and needs the secret key that it was written for")

// ErrDamaged means that an encrypted object is not as it was written.
var ErrDamaged = errors.New("it is damaged or cut short")

// key encrypts nothing if it is the zero value.
type key struct {
	public []age.Recipient
	secret []age.Identity
}

// NewKey returns the contents of a new key file, and of one that has only its public half.
func NewKey() (secret, public string, err error) {
	made, err := age.GenerateX25519Identity()
	if err != nil {
		return "", "", err
	}
	return made.String() + "\n", made.Recipient().String() + "\n", nil
}

// readKey takes several keys too. The first secret one encrypts, so that older ones can be kept below it for reading.
func readKey(file string) (k key, err error) {
	contents, err := os.ReadFile(file)
	if err != nil {
		return k, err
	}
	text := withoutByteOrderMark(contents)
	if k.public, err = age.ParseRecipients(strings.NewReader(text)); err == nil {
		return k, nil
	}
	if k.secret, err = age.ParseIdentities(strings.NewReader(text)); err == nil {
		switch first := k.secret[0].(type) {
		case *age.X25519Identity:
			k.public = []age.Recipient{first.Recipient()}
		case *age.HybridIdentity:
			k.public = []age.Recipient{first.Recipient()}
		}
	}
	if k.public == nil { // The library's message might quote a part of the secret.
		return k, fmt.Errorf("%s holds no key of the age format, which begins with AGE-SECRET-KEY- or age1", file)
	}
	return k, nil
}

func (k key) encrypt(data []byte) ([]byte, error) {
	if k.public == nil {
		return data, nil
	}
	var stored bytes.Buffer
	stored.Grow(len(data) + len(data)/1024 + bytes.MinRead)
	plain, err := age.Encrypt(&stored, k.public...)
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
