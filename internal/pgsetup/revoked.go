package pgsetup

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
)

// list is of the older kind, since x509.RevocationList cannot hold version 1, which `openssl ca` writes by default.
type list = pkix.CertificateList

// revocations says where psql would find the lists of revoked certificates. The driver reads none.
type revocations struct {
	file, folder string
	// optional is set for the file that is read only if it happens to be there.
	optional bool
}

// heedRevocations has each connection that checks its server's certificate check the lists too. They are read afresh each time.
func heedRevocations(config *pgx.ConnConfig) {
	setting := func(name, variable string) string {
		defer delete(config.RuntimeParams, name) // The server would refuse it.
		return cmp.Or(config.RuntimeParams[name], os.Getenv(variable))
	}
	where := revocations{file: setting("sslcrl", "PGSSLCRL"), folder: setting("sslcrldir", "PGSSLCRLDIR")}
	if home, err := os.UserHomeDir(); err == nil && where == (revocations{}) {
		where = revocations{file: filepath.Join(home, ".postgresql", "root.crl"), optional: true}
	}
	all := []*tls.Config{config.TLSConfig}
	for _, fallback := range config.Fallbacks {
		all = append(all, fallback.TLSConfig)
	}
	for _, secure := range all {
		if secure != nil && (secure.RootCAs != nil || !secure.InsecureSkipVerify) {
			secure.VerifyConnection = func(state tls.ConnectionState) error { return where.check(state.PeerCertificates, secure.RootCAs) }
		}
	}
}

// check wants a list in force from each authority of a chain, as psql does once it has any.
func (r revocations) check(shown []*x509.Certificate, roots *x509.CertPool) error {
	lists, err := r.read()
	if r.optional && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("reading the revoked certificates: %w", err)
	}
	chains, err := wholeChains(shown, roots)
	for _, chain := range chains {
		err = nil
		for i, issuer := range chain[1:] {
			err = cmp.Or(err, standing(chain[i], issuer, lists))
		}
		if err == nil {
			break
		}
	}
	return err
}

// wholeChains follows a certificate as far up as it leads. Go stops at any that is in the trusted file, but that may hold
// intermediate authorities too, and the server's own certificate, which their issuers can revoke.
func wholeChains(shown []*x509.Certificate, roots *x509.CertPool) (chains [][]*x509.Certificate, err error) {
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool()}
	for _, certificate := range shown[1:] {
		options.Intermediates.AddCert(certificate)
	}
	if chains, err = shown[0].Verify(options); err != nil {
		return nil, err
	}
	unlisted := *shown[0] // Verify finds it among the trusted ones by these bytes, and checks its signature by others.
	unlisted.Raw = append(slices.Clip(unlisted.Raw), 0)
	for {
		before := options.Intermediates.Clone()
		if longer, err := unlisted.Verify(options); err == nil {
			chains = longer
		}
		for _, chain := range chains {
			options.Intermediates.AddCert(chain[len(chain)-1])
		}
		if options.Intermediates.Equal(before) {
			break
		}
	}
	return slices.DeleteFunc(slices.Clone(chains), func(chain []*x509.Certificate) bool {
		return slices.ContainsFunc(chains, func(other []*x509.Certificate) bool {
			return len(other) > len(chain) && slices.EqualFunc(chain, other[:len(chain)], (*x509.Certificate).Equal)
		})
	}), nil
}

func standing(certificate, issuer *x509.Certificate, lists []*list) error {
	names := func(entry pkix.RevokedCertificate) bool { return entry.SerialNumber.Cmp(certificate.SerialNumber) == 0 }
	inForce := false
	for _, signed := range lists {
		if issuer.CheckCRLSignature(signed) != nil { //nolint:staticcheck // See list.
			continue
		}
		said := signed.TBSCertList
		if slices.ContainsFunc(said.RevokedCertificates, names) {
			return fmt.Errorf("the certificate of %s has been revoked", certificate.Subject)
		}
		inForce = inForce || said.NextUpdate.IsZero() || time.Now().Before(said.NextUpdate)
	}
	if !inForce {
		return fmt.Errorf("the list of the certificates that %s has revoked is missing, or has expired", issuer.Subject)
	}
	return nil
}

func (r revocations) read() (lists []*list, _ error) {
	var paths []string
	if r.file != "" {
		paths = append(paths, r.file)
	}
	if r.folder != "" {
		names, _ := fs.Glob(os.DirFS(r.folder), "*.r[0-9]*") // These are the names that `openssl rehash` gives.
		for _, name := range names {
			paths = append(paths, filepath.Join(r.folder, name))
		}
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
			signed, err := x509.ParseDERCRL(block.Bytes) //nolint:staticcheck // See list.
			if err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			lists = append(lists, signed)
		}
	}
	return lists, nil
}
