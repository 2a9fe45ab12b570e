package storage

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// keysInFile reads its file for each request, so that new keys need no restart. While that fails, it keeps the last ones.
type keysInFile struct {
	credentials.Static
	file string
}

func readCredentials(file string) (*credentials.Credentials, error) {
	if file == "" {
		return nil, errors.New("none is given")
	}
	keys := &keysInFile{file: file}
	return credentials.New(keys), keys.read()
}

func (k *keysInFile) read() error {
	text, err := os.ReadFile(k.file)
	if err != nil {
		return err
	}
	words := strings.Fields(withoutByteOrderMark(text))
	if len(words) != 2 {
		return fmt.Errorf("%s must hold two words, the access key and the secret key", k.file)
	}
	k.Value = credentials.Value{AccessKeyID: words[0], SecretAccessKey: words[1], SignerType: credentials.SignatureV4}
	return nil
}

// RetrieveWithCredContext implements credentials.Provider. The library calls it under a lock.
func (k *keysInFile) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	_ = k.read() // The file may be in the middle of being replaced.
	return k.Value, nil
}

// IsExpired implements credentials.Provider.
func (*keysInFile) IsExpired() bool { return true }

func withoutByteOrderMark(text []byte) string { return strings.TrimPrefix(string(text), "\ufeff") }
