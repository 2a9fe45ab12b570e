package storage_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/storage"
)

func TestAWriteSignsTheLatestTokenAndTheEncryptionHeaders(t *testing.T) {
	seen := make(chan http.Header, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		seen <- r.Header
		w.Header().Set("ETag", `"1"`)
	}))
	defer server.Close()
	const encryption = "X-Amz-Server-Side-Encryption"
	for query, want := range map[string][2]string{
		"": {}, "?encryption=AES256": {"AES256"}, "?encryption=aws:kms&kms_key=alias/backups": {"aws:kms", "alias/backups"},
	} {
		keys := fileOf(t, "access secret expired")
		s := must(storage.Open(storage.Config{Location: server.URL + "/backups" + query, CredentialsFile: keys}))
		require.NoError(t, os.WriteFile(keys, []byte("access\nsecret\nrenewed\n"), 0o600))
		require.NoError(t, s.Put(t.Context(), "a", []byte("b")))
		header := <-seen
		require.Equal(t, want, [2]string{header.Get(encryption), header.Get(encryption + "-Aws-Kms-Key-Id")})
		require.Equal(t, "renewed", header.Get("X-Amz-Security-Token"))
		require.Contains(t, header.Get("Authorization"), "x-amz-security-token")
	}
	for _, query := range []string{"encryption=", "encryption=aes256", "kms_key=k", "encryption=AES256&kms_key=k"} {
		_, err := storage.Open(storage.Config{Location: server.URL + "/backups?" + query, CredentialsFile: fileOf(t, "a b")})
		require.ErrorContains(t, err, "may have encryption=AES256")
	}
}
