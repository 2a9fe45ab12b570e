package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/protocol/request"
)

// A signer is a member, or a delegate, which is written MEMBER/NAME. Either way its key is in members/SIGNER.key.

// MemberOf returns the member for whom a signer signs.
func MemberOf(signer string) string {
	member, _, _ := strings.Cut(signer, "/")
	return member
}

// CheckSigner refuses what is neither MEMBER nor MEMBER/NAME.
func CheckSigner(signer string) error {
	member, name, delegated := strings.Cut(signer, "/")
	if err := request.CheckName("member name", member); err != nil || !delegated {
		return err
	}
	return request.CheckName("delegate", name)
}

// AllSigners is Signers, followed by the delegates whose keys are in the folder.
func (n *Network) AllSigners() []string {
	signers := n.Signers()
	files, _ := fs.Glob(os.DirFS(filepath.Join(n.Dir, MembersFolder)), visible+"/"+visible+".key")
	for _, file := range files {
		signers = append(signers, strings.TrimSuffix(file, ".key"))
	}
	return signers
}

// NewDelegate keeps a delegate's key in a network folder.
func NewDelegate(dir, signer string, key Key) (publicKey []byte, file string, err error) {
	if MemberOf(signer) == signer {
		return nil, "", errors.New("a delegate is written MEMBER/NAME")
	}
	publicKey, err = identity.PublicKey(key.Signer)
	if err := errors.Join(err, CheckSigner(signer)); err != nil {
		return nil, "", err
	}
	file = filepath.Join(dir, MembersFolder, signer+".key")
	if err := durable.MkdirAll(filepath.Dir(file)); err != nil {
		return nil, "", err
	}
	return publicKey, file, key.write(file)
}
