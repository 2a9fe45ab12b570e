package documents

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"filippo.io/age"

	"harbourline.example/calltree/identity"
)

const referencePrefix = "ctdoc1:"

// Reference stands for one content for good. Its text has 71 characters, and is what a call takes as an argument.
type Reference struct {
	// id is random. The store never sees it, so a list of the store gives nobody a reference.
	id     [16]byte
	digest identity.Digest
}

// ParseReference reads what String has written.
func ParseReference(text string) (r Reference, _ error) {
	raw, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(text, referencePrefix)) // The comparison finds any fault.
	copy(r.digest[:], raw[copy(r.id[:], raw):])
	if r.String() != text {
		return Reference{}, invalid("%.100q is not a document's reference, which is %s and 64 more characters", text, referencePrefix)
	}
	return r, nil
}

func (r Reference) String() string {
	return referencePrefix + base64.RawURLEncoding.EncodeToString(slices.Concat(r.id[:], r.digest[:]))
}

// MarshalText makes a reference a string in JSON.
func (r Reference) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText is ParseReference.
func (r *Reference) UnmarshalText(text []byte) (err error) {
	*r, err = ParseReference(string(text))
	return err
}

// References returns, each once, those that are strings or names at any depth of some JSON, such as a call's arguments or a
// record. It fails if a string begins as a reference does, and is none.
func References(text []byte) (found []Reference, _ error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) || err != nil && !bytes.Contains(text, []byte(referencePrefix)) && len(found) == 0 {
			return found, nil // A contract in Go may take arguments that are not JSON.
		} else if err != nil {
			return nil, invalid("the documents cannot be found in what is not JSON: %v", err)
		}
		if word, _ := token.(string); strings.HasPrefix(word, referencePrefix) {
			reference, err := ParseReference(word)
			if err != nil {
				return nil, err
			}
			if !slices.Contains(found, reference) {
				found = append(found, reference)
			}
		}
	}
}

// Folder is the path in the store below which all of the document's objects are.
func (r Reference) Folder() string { return "documents/" + r.hiddenName("") }

func (r Reference) manifestName() string  { return r.Folder() + "/manifest" }
func (r Reference) partName(n int) string { return r.Folder() + "/part-" + strconv.Itoa(n) }

// envelopeName does not tell the store whose the envelope is.
func (r Reference) envelopeName(reader *age.HybridRecipient) string {
	return r.Folder() + "/key-" + r.hiddenName(reader.String())
}

func (r Reference) hiddenName(of string) string {
	digest := identity.Hash("calltree/v1/document-name", r.id[:], []byte(of))
	return hex.EncodeToString(digest[:16])
}

func (r Reference) digestOf(manifest []byte) identity.Digest {
	return identity.Hash("calltree/v1/document", r.id[:], manifest)
}

// manifest is stored as lines of one fixed form, so that no two programs can read it differently.
type manifest struct {
	// recipient is the public half of the document's key.
	recipient string
	bytes     int64
	// parts has the SHA-256 of each part as it is stored, in hex.
	parts []string
}

var manifestForm = regexp.MustCompile(`^calltree document 1\n(age1pq1[a-z0-9]+)\n([1-9][0-9]{0,9})\n((?:[0-9a-f]{64}\n)+)$`)

func (m manifest) encode() []byte {
	return fmt.Appendf(nil, "calltree document 1\n%s\n%d\n%s\n", m.recipient, m.bytes, strings.Join(m.parts, "\n"))
}

func parseManifest(text []byte) (m manifest, ok bool) {
	fields := manifestForm.FindStringSubmatch(string(text))
	if fields == nil {
		return m, false
	}
	m.recipient, m.parts = fields[1], strings.Fields(fields[3])
	m.bytes, _ = strconv.ParseInt(fields[2], 10, 64) // It has at most ten digits.
	return m, m.bytes <= MostBytes && int64(len(m.parts)) == (m.bytes+partBytes-1)/partBytes
}
