package validator

import (
	"archive/tar"
	"bytes"
	"errors"
	"hash"
	"io"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

// No certificate covers a state, so a backup is somebody's word, and its signature says whose. It ends with an empty folder, and
// then a node key's signature of the tar file up to there. Both are where earlier releases pass over them.
const (
	signedDir      = orderDir + "/" + store.Replaced + "/signed/"
	signatureEntry = signedDir + "by"
	signatureBytes = 1024
)

func backupDigest(read hash.Hash) identity.Digest {
	return identity.Hash("calltree backup", read.Sum(nil))
}

// signBackup leaves a backup unsigned if the key is lost or out of reach, since the data may be all that is left.
func (cfg Config) signBackup(files *tar.Writer, written hash.Hash) error {
	if cfg.Keys.Node == nil {
		return nil
	}
	if err := files.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: signedDir, Mode: 0o700}); err != nil {
		return err
	}
	signature, _ := identity.Sign(cfg.Keys.Node, backupDigest(written))
	encoded, err := proto.Marshal(signature)
	if err != nil {
		return err
	}
	return addFile(files, signatureEntry, int64(len(encoded)), bytes.NewReader(encoded))
}

// readSigner reads what follows signedDir, and returns the key that has signed the backup, or nil.
func readSigner(files *tar.Reader, read hash.Hash) ([]byte, error) {
	claim := identity.Claim{Digest: backupDigest(read), Signature: new(wire.Signature)}
	if _, err := files.Next(); err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(io.LimitReader(files, signatureBytes))
	if err != nil {
		return nil, err
	}
	if _, err := files.Next(); err == nil {
		return nil, errors.New("it goes on after its signature")
	} else if !errors.Is(err, io.EOF) {
		return nil, err
	}
	if isSigned := proto.Unmarshal(encoded, claim.Signature) == nil && claim.Valid(); !isSigned {
		claim.Signature = nil
	}
	return claim.Signature.GetPublicKey(), nil
}
