package documents

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/storage/storagetest"
)

// party is a member with a document key, and no ledger.
type party struct {
	*Store
	t   *testing.T
	key *age.HybridIdentity
}

func newParty(t *testing.T, place storage.Config) party {
	objects, err := storage.Open(place)
	require.NoError(t, err)
	folder := t.TempDir()
	key, err := makeKey(filepath.Join(folder, "first"+keySuffix))
	require.NoError(t, err)
	return party{&Store{Config{KeysFolder: folder}, objects}, t, key}
}

func (p party) send(content []byte, to party) Reference {
	r, err := p.put(p.t.Context(), []*age.HybridRecipient{p.key.Recipient(), to.key.Recipient()}, bytes.NewReader(content))
	require.NoError(p.t, err)
	return r
}

// read returns what was given out, and the code of the failure.
func (p party) read(r Reference) ([]byte, string) {
	var content bytes.Buffer
	if err := p.Get(p.t.Context(), r, &content); err != nil {
		failed, _ := errors.AsType[*client.Error](err)
		return content.Bytes(), failed.Code
	}
	return content.Bytes(), ""
}

func (p party) stored() []storage.Object {
	objects, err := p.objects.List(p.t.Context(), "documents")
	require.NoError(p.t, err)
	return objects
}

func random(seed byte, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content) // It never fails.
	return content
}

func TestOnlyItsReadersGetADocument(t *testing.T) {
	for name, open := range map[string]func(testing.TB) storage.Config{
		"folder": func(t testing.TB) storage.Config { return storage.Config{Location: t.TempDir()} },
		"bucket": func(t testing.TB) storage.Config {
			place := storagetest.Seaweed(t)
			require.NoError(t, storagetest.Client(t, place).EnableVersioning(t.Context(), filepath.Base(place.Location)))
			return place
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			place := open(t)
			alice, bob, carol := newParty(t, place), newParty(t, place), newParty(t, place)
			for _, size := range []int{1, partBytes, (atOnce+1)*partBytes + 1} {
				content := random(1, size)
				r := alice.send(content, bob)
				got, code := bob.read(r)
				require.True(t, code == "" && bytes.Equal(got, content), "%d bytes: %s", size, code)
				_, code = carol.read(r)
				require.Equal(t, contract.Unauthorized, code)

				require.NoError(t, alice.objects.Put(t.Context(), r.partName(0), []byte("a second version")))
				require.NoError(t, bob.Erase(t.Context(), r))
				_, code = alice.read(r)
				require.Equal(t, contract.NotFound, code)
				left, err := alice.objects.FirstCopies(t.Context(), "documents")
				require.NoError(t, err)
				require.Empty(t, left)
			}
		})
	}
}

func TestNeitherTheReferenceNorTheStoreShowsTheContent(t *testing.T) {
	alice := newParty(t, storage.Config{Location: t.TempDir()})
	content := []byte("The price is 26,000.00")
	first, second := alice.send(content, alice), alice.send(content, alice)
	require.NotEqual(t, first.digest, second.digest)
	for _, object := range alice.stored() {
		data, err := alice.objects.GetStored(t.Context(), object.Name, smallBytes)
		require.NoError(t, err)
		for _, secret := range []string{"26,000", digestOfPart(content), fmt.Sprintf("%x", first.id), alice.key.Recipient().String()} {
			require.NotContains(t, object.Name+string(data), secret)
		}
	}
}

func TestWhoeverWritesToTheStoreCannotChangeWhatIsRead(t *testing.T) {
	folder := t.TempDir()
	alice, bob := newParty(t, storage.Config{Location: folder}), newParty(t, storage.Config{Location: folder})
	content := random(1, partBytes+100)
	r, other := alice.send(content, bob), alice.send(random(2, len(content)), bob)
	file := func(name string) []byte {
		data, err := os.ReadFile(filepath.Join(folder, name))
		require.NoError(t, err)
		return data
	}
	d, err := alice.Open(t.Context(), r)
	require.NoError(t, err)
	forged, err := encrypt(random(3, 100), d.key.Recipient()) // The author has the document's key.
	require.NoError(t, err)
	envelope := r.envelopeName(bob.key.Recipient())
	for _, change := range []struct {
		name string
		data []byte
	}{
		{r.partName(1), forged}, {r.partName(0), file(r.partName(1))}, {r.partName(1), file(other.partName(1))},
		{r.partName(1), append(file(r.partName(1)), 0)}, {r.partName(1), nil},
		{r.manifestName(), bytes.Replace(file(r.manifestName()), []byte(d.manifest.parts[1]), []byte(digestOfPart(forged)), 1)},
		{r.manifestName(), file(other.manifestName())}, {envelope, file(other.envelopeName(bob.key.Recipient()))}, {envelope, nil},
	} {
		sound := file(change.name)
		require.NoError(t, alice.objects.Put(t.Context(), change.name, change.data))
		got, code := bob.read(r)
		require.Equal(t, CodeDamaged, code, change.name)
		require.True(t, bytes.HasPrefix(content, got), "%s: unchecked bytes were given out", change.name)
		require.NoError(t, alice.objects.Put(t.Context(), change.name, sound))
	}
}

func TestAFailedPutLeavesNothing(t *testing.T) {
	alice := newParty(t, storage.Config{Location: t.TempDir()})
	for complaint, content := range map[string]io.Reader{
		"is empty":       strings.NewReader(""),
		"unexpected EOF": io.MultiReader(bytes.NewReader(random(1, partBytes+1)), iotest.ErrReader(io.ErrUnexpectedEOF)),
	} {
		_, err := alice.put(t.Context(), []*age.HybridRecipient{alice.key.Recipient()}, content)
		require.ErrorContains(t, err, complaint)
		require.Empty(t, alice.stored())
	}
}

func TestAManifestHasOneForm(t *testing.T) {
	key, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	sound := string(manifest{key.Recipient().String(), 7, []string{digestOfPart(nil)}}.encode())
	_, ok := parseManifest([]byte(sound))
	require.True(t, ok)
	for _, text := range []string{
		sound + "\n", sound + digestOfPart(nil) + "\n", strings.Replace(sound, "\n7\n", "\n07\n", 1),
		strings.Replace(sound, "\n7\n", "\n1073741825\n", 1) + strings.Repeat(digestOfPart(nil)+"\n", MostBytes/partBytes),
	} {
		_, ok := parseManifest([]byte(text))
		require.False(t, ok, "%.200q", text)
	}
}

func TestReferencesAreFoundHoweverTheyAreWritten(t *testing.T) {
	a, b := Reference{id: [16]byte{1}}, Reference{id: [16]byte{2}}
	found, err := References(fmt.Appendf(nil, `{"n": 1e999, "a": [{"b": "\u0063%s"}], %q: %[2]q}`, a.String()[1:], b))
	require.NoError(t, err)
	require.Equal(t, []Reference{a, b}, found)
	for _, text := range []string{a.String()[:70], a.String() + "A", a.String() + "\n", referencePrefix} {
		_, err := References(fmt.Appendf(nil, "[%q]", text))
		require.ErrorContains(t, err, "is not a document's reference")
	}
}
